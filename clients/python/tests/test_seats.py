"""Operations with a selection, ranges and watches, against a real cluster."""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from datetime import UTC, datetime

import pytest

import puckett
from puckett import AsyncClient, Client, FeedOperation, InvalidRequestError, Operation, Outcome, put


def commit_all(client: Client, transaction_id: str, *operations: Operation) -> Outcome:
    outcome = client.commit(transaction_id, operations)
    assert outcome.status == "committed"
    return outcome


def test_page_token_continues_a_reverse_scan_of_a_range(client: Client, prefix: str) -> None:
    commit_all(client, prefix, *(put(prefix + name, name) for name in "abcde"))
    first = client.scan_page(prefix, end_before=prefix + "e", reverse=True, page_size=1)
    rest = client.scan(prefix, start_after=prefix + "a", reverse=True, page_size=1, page_token=first.next_page_token)
    assert [row.value for row in [*first.rows, *rest]] == ["d", "c", "b"]
    assert client.scan_page(prefix).next_page_token is None
    with pytest.raises(InvalidRequestError, match="reverse = true"):
        client.scan_page(prefix, page_token=first.next_page_token)


def test_watch_follows_its_prefix(client: Client, prefix: str) -> None:
    tag = f"{{{prefix}}}"
    commit_all(client, prefix + "1", put(tag + "a", "1"))
    rows: dict[str, object] = {}
    for update in client.watch(tag):
        rows = ({} if update.reset else rows) | {row.key: row.value for row in update.rows}
        if tag + "b" in rows:
            break
        if tag + "a" in rows:
            commit_all(client, prefix + "2", puckett.delete_row(tag + "a"), puckett.put_counter(tag + "b", 2))
    assert (rows.get(tag + "a"), rows[tag + "b"]) == (None, 2)
    with pytest.raises(InvalidRequestError, match="no complete hash tag"):
        next(client.watch("untagged/"))


def test_async_watch_does_not_block_its_event_loop(prefix: str) -> None:
    async def wait_for_row(client: AsyncClient) -> str:
        async with contextlib.aclosing(client.watch(f"{{{prefix}}}")) as updates:
            return await anext(update.rows[0].get_text() async for update in updates if update.rows)

    async def run_tasks() -> list[str]:
        async with await AsyncClient.connect(os.environ["PUCKETT_URL"]) as client:
            watches = asyncio.gather(*(wait_for_row(client) for _ in range(20)))
            await client.commit(prefix, [put(f"{{{prefix}}}", "seen")])
            return await watches

    assert asyncio.run(run_tasks()) == 20 * ["seen"]


@pytest.mark.parametrize(
    ("build", "message"),
    [
        (lambda: puckett.claim_bits(["k"], unit_bits=8, mask=-1, count=1), "mask is -1"),
        (lambda: puckett.claim_bits("k", unit_bits=8, mask=1, count=1), "keys is 'k'"),
        (lambda: puckett.claim_bits(["k"], unit_bits=12, mask=1, count=1), "unit_bits is 12"),
        (lambda: puckett.claim_bits(["k"], unit_bits=8, mask=1, count=0), "count 0"),
        (lambda: puckett.claim_units("k", unit_bits=8, mask=1, units=[]), r"units is \[\]"),
        (lambda: puckett.release_bits("k", unit_bits=8, mask=1, units=[1, 1]), "listed twice"),
        (lambda: puckett.add_first(["a", "b"], 1), "hash tag"),
        (lambda: puckett.add_first({"{t}a", "{t}b"}, 1), "in order of preference"),
    ],
)
def test_malformed_operation(client: Client, prefix: str, build: Callable[[], Operation], message: str) -> None:
    with pytest.raises(InvalidRequestError, match=message):
        client.commit(prefix, [build()])


def test_store_chooses_seats_and_every_answer_repeats_the_choice(client: Client, prefix: str) -> None:
    full, coach, cheap, normal, cart = (f"{{{prefix}}}{name}" for name in ("full", "coach", "cheap", "normal", "cart"))
    bits = {"unit_bits": 64, "mask": 1 << 63}
    commit_all(
        client,
        prefix + "1",
        put(full, bytes(8)),
        put(coach, bytes(64)),
        puckett.put_counter(cheap, 1),
        puckett.put_counter(normal, 9),
    )
    commit_all(client, prefix + "2", puckett.claim_units(coach, units=[2], **bits))
    feed_name = prefix.rstrip("/")
    client.create_feed(feed_name, prefixes=[f"{{{prefix}}}"])
    operations = [
        puckett.claim_bits([full, coach], count=3, group_size=4, **bits),
        puckett.add_first([cheap, normal], -3),
        put(cart, "held", held=True, with_selections=True),
        puckett.hold(600),
    ]
    outcome = commit_all(client, prefix, *operations)
    assert outcome.selections == (puckett.Selection(0, coach, (4, 5, 6)), puckett.Selection(1, normal, ()))
    assert outcome.commit_time is not None
    assert abs(datetime.now(UTC) - outcome.commit_time).total_seconds() < 600
    (transaction,) = [
        item for batch in client.subscribe(feed_name, stop_at_present=True) for item in batch.transactions
    ]
    client.delete_feed(feed_name)
    for answer in (client.commit(prefix, operations), client.get_outcome(prefix), transaction):
        assert (answer.selections, answer.commit_time) == (outcome.selections, outcome.commit_time)
    assert transaction.operations[0] == FeedOperation("claim_bits", coach, unit_bits=64, mask=1 << 63, units=(4, 5, 6))
    stored_value = f'held\n[{{"key":"{coach}","units":[4,5,6]}},{{"key":"{normal}"}}]'
    assert transaction.operations[2] == FeedOperation("put", cart, stored_value, held=True)

    snapshot = client.open_snapshot()
    (hold,) = [hold for hold in client.scan_holds(snapshot) if hold.transaction_id == prefix]
    client.close_snapshot(snapshot)
    assert (hold.reversal, [operation.kind for operation in hold.other_reversals]) == (
        {normal: 3},
        ["release_bits", "delete"],
    )

    for reason, operation in {
        "no_candidate": puckett.claim_bits([full, coach], count=3, **bits),
        "bits_not_set": puckett.release_bits(coach, units=[0], **bits),
        "below_minimum": puckett.add(normal, -1, result_min=6),
        "above_maximum": puckett.add(normal, 1, result_max=6),
    }.items():
        failure = client.commit(prefix + reason, [operation]).failure
        assert failure is not None
        assert failure.reason == reason
    commit_all(client, prefix + "3", puckett.release_hold(prefix), puckett.release_bits(coach, units=[2], **bits))
    assert client.read([coach])[0].get_bytes() == bytes(64)


def test_commit_is_explained_on_request(client: Client, prefix: str) -> None:
    traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
    start_time = time.monotonic()
    outcomes = [
        client.commit(prefix + "1", [put(prefix, "")], explain=True, traceparent=traceparent),
        client.transact(prefix + "2", lambda _: [puckett.check_absent(prefix)], explain=True, traceparent=traceparent),
    ]
    duration = time.monotonic() - start_time
    assert [outcome.status for outcome in outcomes] == ["committed", "rejected"]
    for outcome in outcomes:
        stages = outcome.explanation
        assert stages is not None
        assert 0 < stages.client + stages.admission + stages.lock + stages.vote + stages.decision <= duration
    assert commit_all(client, prefix + "3", put(prefix, "")).explanation is None


def test_slow_reader_of_a_watch_skips_to_the_current_rows(client: Client, prefix: str) -> None:
    key = f"{{{prefix}}}"
    updates = client.watch(key)
    next(updates)
    for value in range(10):
        commit_all(client, f"{prefix}{value}", put(key, str(value)))
        time.sleep(0.25)
    assert next(updates).reset


def test_mismatch_has_an_outcome_with_large_selections(client: Client, prefix: str) -> None:
    coaches = [f"{prefix}{index}/{'x' * 500}" for index in range(32)]
    commit_all(client, prefix + "load", *(put(coach, bytes(256)) for coach in coaches))
    claims = [puckett.claim_bits([coach], unit_bits=8, mask=1, count=256) for coach in coaches]
    outcome = commit_all(client, prefix, *claims)

    def refuse_sale(_: puckett.Transaction) -> list[Operation]:
        raise KeyError("sold out")

    with pytest.raises(puckett.MismatchError) as raised:
        client.transact(prefix, refuse_sale)
    assert raised.value.outcome.selections == outcome.selections
