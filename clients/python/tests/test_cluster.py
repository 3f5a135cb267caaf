"""The whole API, against real clusters."""

import asyncio
import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import puckett
from puckett import (
    AsyncClient,
    AsyncTransaction,
    Bounds,
    Client,
    Failure,
    InvalidRequestError,
    Operation,
    Transaction,
    add,
    put,
    put_counter,
)

MAX_INT64 = 2**63 - 1


def commit_all(client: Client, transaction_id: str, *operations: Operation) -> None:
    assert client.commit(transaction_id, operations).status == "committed"


def test_rows_are_exact(client: Client, prefix: str) -> None:
    high, low, text, binary, deleted = keys = [prefix + name for name in ("high", "low", "é🚆", "binary", "deleted")]
    commit_all(
        client,
        prefix,
        put_counter(high, MAX_INT64 - 2, max=MAX_INT64 - 1),
        add(high, 1),
        add(low, -(2**63), create=True, min=-(2**63)),
        put(text, "\ufeffZürich"),
        put(binary, b"\xff\x00"),
        put(deleted, ""),
        puckett.delete_row(deleted),
    )
    rows = client.read(keys)
    assert [(row.value, row.min, row.max) for row in rows] == [
        (MAX_INT64 - 1, 0, MAX_INT64 - 1),
        (-(2**63), -(2**63), None),
        ("\ufeffZürich", None, None),
        (b"\xff\x00", None, None),
        (None, None, None),
    ]
    assert rows[2].get_bytes() == rows[2].get_text().encode()
    with pytest.raises(TypeError, match="is absent, expected a counter"):
        rows[4].get_counter()
    assert client.read([]) == []


def test_guards_reject(client: Client, prefix: str) -> None:
    key = prefix + "seats"
    commit_all(client, prefix + "create", put_counter(key, 1))
    [row] = client.read([key])
    assert row.version is not None
    check_version = puckett.check_version(key, row.version)
    commit_all(
        client, prefix + "limit", check_version, puckett.set_bounds(key, max=5), put_counter(key, 2, keep_max=True)
    )
    guards: list[tuple[Operation, Failure]] = [
        (add(key, -3), Failure(key, "below_minimum", 1)),
        (add(key, 4), Failure(key, "above_maximum", 1)),
        (check_version, Failure(key, "version_mismatch", 1)),
        (puckett.check_absent(key), Failure(key, "row_exists", 1)),
        (puckett.check_exists(prefix), Failure(prefix, "row_absent", 1)),
    ]
    for guard, expected in guards:
        outcome = client.commit(prefix + expected.reason, [put(prefix + "order", ""), guard])
        assert (outcome.status, outcome.failure) == ("rejected", expected)
    assert client.get_bounds([key, prefix]) == [Bounds(key, 2, 2, False), Bounds(prefix, None, None, True)]


def test_outcomes(client: Client, prefix: str) -> None:
    operations = [add(prefix, 1, create=True)]
    assert [client.commit(prefix, operations).duplicate for _ in range(2)] == [False, True]
    with pytest.raises(puckett.MismatchError) as mismatch:
        client.commit(prefix, [add(prefix, 2)])
    assert pickle.loads(pickle.dumps(mismatch.value)).outcome.status == "committed"
    assert client.get_outcome(prefix).status == client.resolve_outcome(prefix).status == "committed"
    assert client.get_outcome(prefix + "late").status == "not_found"
    assert client.resolve_outcome(prefix + "late").status == "aborted"
    assert client.commit(prefix + "late", operations).status == "aborted"
    with pytest.raises(TypeError, match="no truth value"):
        bool(client.get_outcome(prefix))


def test_scan_returns_all_pages(client: Client, prefix: str) -> None:
    keys = [f"{prefix}{index:02}" for index in range(25)]
    commit_all(client, prefix, *(put(key, key) for key in keys))
    assert [row.get_text() for row in client.scan(prefix, page_size=4)] == keys


def test_snapshot_keeps_the_rows_that_delete_prefix_removes(client: Client, prefix: str) -> None:
    keys = [f"{prefix}{index:04}" for index in range(1500)]
    commit_all(client, prefix, *(put(key, key) for key in keys))
    snapshot = client.open_snapshot()
    assert client.delete_prefix(prefix) == len(keys)
    assert list(client.scan(prefix)) == []
    assert [row.get_text() for row in client.scan(prefix, snapshot=snapshot)] == keys
    assert client.read(keys[:1], snapshot=snapshot)[0].get_text() == keys[0]

    def read_after_close() -> None:
        for _ in range(100):
            client.close_snapshot(snapshot)
            client.read(keys[:1], snapshot=snapshot)

    with pytest.raises(puckett.SnapshotExpiredError):
        read_after_close()


def test_snapshot_lists_the_active_holds(client: Client, prefix: str) -> None:
    client.commit(prefix, [add(prefix, 2, create=True), puckett.hold(timeout=600)])
    snapshot = client.open_snapshot()
    assert [hold.reversal for hold in client.scan_holds(snapshot) if hold.transaction_id == prefix] == [{prefix: -2}]
    client.close_snapshot(snapshot)


def test_large_commits_and_reads(client: Client, prefix: str) -> None:
    value = b"\xff" * (256 << 10)
    groups = [[f"{prefix}{group}/{index}" for index in range(7)] for group in range(5)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda keys: commit_all(client, keys[0], *(put(key, value) for key in keys)), groups))
    assert [row.value == value for row in client.read(groups[0] + groups[1] + groups[2][:3])] == [True] * 17


class SoldOutError(Exception):
    pass


def test_error_before_first_read_is_raised_only_without_outcome(client: Client, prefix: str) -> None:
    def fail_before_read(_: Transaction) -> list[Operation]:
        raise SoldOutError

    with pytest.raises(SoldOutError):
        client.transact(prefix, fail_before_read)
    assert client.transact(prefix, lambda _: [put(prefix, "")]).status == "committed"
    with pytest.raises(puckett.MismatchError) as mismatch:
        client.transact(prefix, fail_before_read)
    assert mismatch.value.outcome.status == "committed"


def test_only_equal_operations_repeat_a_transaction_without_a_fingerprint(client: Client, prefix: str) -> None:
    def debit_wallet(amount: int) -> puckett.Outcome:
        return client.transact(
            f"{prefix}order", lambda transaction: [add(row.key, -amount) for row in transaction.read([prefix])]
        )

    commit_all(client, prefix, put_counter(prefix, 1000))
    assert debit_wallet(10) == puckett.Outcome("committed")
    assert debit_wallet(10) == puckett.Outcome("committed", duplicate=True, rerun=True)
    with pytest.raises(puckett.MismatchError):
        debit_wallet(500)


def test_fingerprint_applies_without_a_read(client: Client, prefix: str) -> None:
    def fail_before_read(_: Transaction) -> list[Operation]:
        raise SoldOutError

    with pytest.raises(SoldOutError):
        client.transact(prefix, fail_before_read, fingerprint="refund 100")
    assert client.transact(prefix, lambda _: [put(prefix, "09:00")], fingerprint="refund 100").status == "committed"
    for function in (fail_before_read, lambda _: [put(prefix, "09:01")], lambda _: []):
        outcome = client.transact(prefix, function, fingerprint="refund 100")
        assert outcome == puckett.Outcome("committed", duplicate=True, rerun=True)
        with pytest.raises(puckett.MismatchError):
            client.transact(prefix, function, fingerprint="refund 900")


@pytest.mark.parametrize("invalid_key", ["", "\ud800"], ids=["empty", "surrogate"])
def test_invalid_first_read_matches_no_recorded_transaction(client: Client, prefix: str, invalid_key: str) -> None:
    def read_and_put(key: str) -> puckett.Outcome:
        return client.transact(prefix, lambda transaction: [put(row.key, "") for row in transaction.read([key])])

    assert read_and_put(prefix).status == "committed"
    with pytest.raises(puckett.MismatchError):
        read_and_put(invalid_key)


def test_transactions_from_threads_sell_each_seat_once(client: Client, prefix: str) -> None:
    commit_all(client, prefix, put_counter(prefix, 20))

    def take_seat(transaction: Transaction) -> list[Operation]:
        [seats] = transaction.read([prefix])
        if seats.get_counter() == 0:
            raise SoldOutError
        return [put_counter(prefix, seats.get_counter() - 1)]

    def buy_seat(index: int) -> str:
        try:
            return client.transact(f"{prefix}{index}", take_seat, fingerprint="1 seat", timeout=60).status
        except SoldOutError:
            return "sold out"

    with ThreadPoolExecutor(30) as executor:
        statuses = list(executor.map(buy_seat, range(30)))
    assert sorted(statuses) == ["committed"] * 20 + ["sold out"] * 10
    # The function now raises, but the ID has committed.
    winner = statuses.index("committed")
    assert buy_seat(winner) == "committed"
    with pytest.raises(puckett.MismatchError) as mismatch:
        client.transact(f"{prefix}{winner}", take_seat, fingerprint="another request")
    assert mismatch.value.outcome.status == "committed"


@pytest.mark.parametrize("stale_result", ["operations", "exception", "no operations"])
def test_stale_first_read_causes_rerun(client: Client, prefix: str, stale_result: str) -> None:
    commit_all(client, prefix, put_counter(prefix, 1))

    def double_counter(transaction: Transaction) -> list[Operation]:
        value = transaction.read([prefix])[0].get_counter()
        transaction.read([prefix + "other"])
        if value == 1:
            commit_all(client, prefix + "interference", put_counter(prefix, 5))
            if stale_result == "exception":
                raise SoldOutError
            if stale_result == "no operations":
                return []
        return [put_counter(prefix, 2 * value)]

    assert client.transact(prefix + "double", double_counter).status == "committed"
    assert client.read([prefix])[0].value == 10


def test_asyncio_client(prefix: str) -> None:
    async def increment_counter(transaction: AsyncTransaction) -> list[Operation]:
        [row] = await transaction.read([prefix])
        return [put_counter(prefix, row.get_counter() + 1)]

    async def read_concurrently(transaction: AsyncTransaction) -> list[Operation]:
        await asyncio.gather(transaction.read([prefix + "a"]), transaction.read([prefix + "b"]))
        return [add(prefix, 1)]

    async def run_calls() -> None:
        async with await AsyncClient.connect(os.environ["PUCKETT_URL"], timeout=60) as client:
            operations = [add(prefix, 1, create=True)]
            await asyncio.gather(*(client.commit(f"{prefix}add-{index}", operations) for index in range(3000)))
            await asyncio.gather(*(client.transact(f"{prefix}put-{index}", increment_counter) for index in range(20)))
            with pytest.raises(InvalidRequestError, match="one read at a time"):
                await client.transact(prefix + "concurrent", read_concurrently)
            assert [row.value async for row in client.scan(prefix)] == [3020]

    asyncio.run(run_calls())


# The calls violate the type annotations on purpose.
INVALID_CALLS: list[tuple[Callable[[Client], object], str]] = [
    (lambda _: add("key", 1.5), "delta is 1.5"),  # type: ignore[arg-type]
    (lambda _: add("key", True), "delta is True"),
    (lambda _: add("key", 2**63), "delta is 9223372036854775808"),
    (lambda _: put("key", 5), "value is 5"),  # type: ignore[arg-type]
    (lambda _: put("\ud800", ""), "surrogates"),
    (lambda _: puckett.check_version("key", None), "version is None"),  # type: ignore[arg-type]
    (lambda client: client.read("key"), "keys is 'key'"),
    (lambda client: client.read([""]), "key"),
    (lambda client: client.read(["k" * 100_000]), "100000"),
    (lambda client: client.get_bounds([""]), "key"),
    (lambda client: client.get_bounds(["k" * (9 << 20)]), "2 MiB"),
    (lambda client: list(client.scan("", page_size=0)), "page_size is 0"),
    (lambda client: client.commit(17, []), "transaction_id is 17"),  # type: ignore[arg-type]
    (lambda client: client.commit("id", []), "0 operations"),
    (lambda client: client.commit("id", add("key", 1)), "operations is"),  # type: ignore[arg-type]
    (lambda client: client.commit("id", ["add"]), r"operations\[0\] is 'add'"),  # type: ignore[list-item]
    (lambda client: client.commit("id ", [add("key", 1)]), "whitespace"),
    (lambda client: client.commit("id", [put("key", b"x" * 300_000)]), "300000"),
    (lambda client: client.commit("id", [put("key", b"x" * (9 << 20))]), "2 MiB"),
    (lambda client: client.commit("id", [add("key", 1)], timeout=float("nan")), "timeout is nan"),
    (lambda client: client.transact("id", lambda _: []), "0 operations"),
    (lambda client: client.transact("id", lambda t: [put(row.key, "") for row in t.read([""])]), "key"),
    (lambda client: client.transact("id", lambda _: iter([add("key", 1)])), "expected a list"),  # type: ignore[arg-type, return-value]
    (lambda client: client.resolve_outcome(""), "transaction_id is empty"),
    (lambda _: Client.connect("127.0.0.1:7400"), "http://HOST:PORT"),
    (lambda _: Client.connect(os.environ["PUCKETT_TLS_URL"], ca_file=__file__), "PEM certificate"),
    (lambda _: Client.connect(os.environ["PUCKETT_URL"], token_file="missing"), "cannot read token_file: .*missing"),
    (lambda _: Client.connect(os.environ["PUCKETT_TLS_URL"], ca_file="missing"), "cannot read ca_file: .*missing"),
    (lambda _: Client.connect([]), "at least one URL"),
    (lambda _: Client.connect(os.environ["PUCKETT_URL"], token="a\nb"), "token has whitespace"),
    (lambda _: Client.connect(os.environ["PUCKETT_URL"], token_file=os.devnull), "a file with a token"),
    (lambda _: Client.connect(os.environ["PUCKETT_URL"], ca_file="ca.pem"), "because ca_file is set"),
]


@pytest.mark.parametrize(("call", "expected_message"), INVALID_CALLS)
def test_invalid_call(client: Client, prefix: str, call: Callable[[Client], object], expected_message: str) -> None:
    with pytest.raises(InvalidRequestError, match=expected_message):
        call(client)
    commit_all(client, prefix, put(prefix, ""))


def test_forked_process_gets_error_and_exit_needs_no_close() -> None:
    program = """
import os, puckett
client = puckett.Client.connect(os.environ["PUCKETT_URL"])
client.get_bounds(["key"])
if os.fork() == 0:
    try:
        client.read(["key"])
    except puckett.ClosedError as error:
        print(error, flush=True)
    os._exit(0)
os.wait()
"""
    assert "connect after the fork" in subprocess.check_output([sys.executable, "-c", program], text=True, timeout=30)


def test_tls_and_tokens(prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    url, credentials = os.environ["PUCKETT_TLS_URL"], Path(os.environ["PUCKETT_TLS_CREDENTIALS"])
    ca_file = credentials / "ca.pem"
    with pytest.raises(puckett.DeniedError, match="invalid token"):
        Client.connect(url, ca_file=ca_file, token="wrong")
    monkeypatch.setenv("PUCKETT_TOKEN", (credentials / "write.token").read_text())
    with pytest.raises(puckett.UnavailableError, match=r"(?i)certificate"):
        Client.connect(url)
    with Client.connect(url, ca_file=ca_file) as writer:
        commit_all(writer, prefix, put_counter(prefix, 7))
    with Client.connect(url, ca_file=ca_file, token=(credentials / "read.token").read_text()) as reader:
        assert reader.read([prefix])[0].value == reader.get_bounds([prefix])[0].highest == 7
        with pytest.raises(puckett.DeniedError, match="requires the write role"):
            reader.commit(prefix + "denied", [add(prefix, 1)])


def test_hold_is_confirmed_released_or_expired(client: Client, prefix: str) -> None:
    def get_hold(hold_id: str) -> puckett.HoldStatus:
        hold = client.get_outcome(hold_id).hold
        assert hold
        return hold

    key, deleted, paid, returned, forgotten = (prefix + name for name in "abcde")
    commit_all(client, prefix, put_counter(key, 3), put_counter(deleted, 1))
    for hold_id in (paid, returned):
        commit_all(client, hold_id, add(key, -1), puckett.hold(600))
    assert get_hold(paid).state == "active"
    first_deadline = get_hold(paid).deadline
    commit_all(client, prefix + "extension", puckett.extend_hold(paid, 3600))
    second_deadline = get_hold(paid).deadline
    assert first_deadline
    assert second_deadline
    assert (second_deadline - first_deadline).total_seconds() > 2900
    commit_all(client, prefix + "end", puckett.confirm_hold(paid), puckett.release_hold(returned))
    assert (get_hold(paid).state, get_hold(returned).state) == ("confirmed", "released")

    commit_all(client, forgotten, add(key, -2), add(deleted, -1), puckett.delete_row(deleted), puckett.hold(0.001))
    while get_hold(forgotten).state != "expired":
        pass
    assert get_hold(forgotten).failed_reversals == (puckett.FailedReversal(deleted, 1, "row_absent"),)
    late = client.commit(prefix + "late", [puckett.confirm_hold(forgotten)])
    assert late.failure == Failure(forgotten, "hold_expired", 0)
    assert client.read([key])[0].value == 2
    with pytest.raises(InvalidRequestError, match="timeout"):
        puckett.hold(float("nan"))
