"""When a watch keeps its stream and when it moves, against scripted servers."""

import time
from collections import Counter
from collections.abc import Callable, Iterator

import pytest
from fake_node import UNREACHABLE, FakeNode

from puckett import Client, InvalidRequestError, _connection, add

OUTAGE_STALENESS = 3600
Gateways = tuple[Client, FakeNode, FakeNode]


@pytest.fixture
def gateways(start_node: Callable[[], FakeNode]) -> Iterator[Gateways]:
    """A client, the gateway to which it is connected, and another one."""
    first, second = start_node(), start_node()
    first.node_list.from_gateway = second.node_list.from_gateway = True
    second.handshake_delay = 60
    with Client.connect([first.url, second.url], timeout=30) as client:
        second.handshake_delay = 0
        yield client, first, second


def test_watch_of_a_prefix_above_the_limit_is_invalid(gateways: Gateways) -> None:
    with pytest.raises(InvalidRequestError, match="at most 1024 bytes"):
        next(gateways[0].watch("{train}".ljust(9000, "x")))


def test_stale_watch_moves_to_a_gateway_that_has_fresh_rows(gateways: Gateways) -> None:
    client, first, second = gateways
    first.watch_staleness = OUTAGE_STALENESS
    deadline, updates = time.monotonic() + 30, client.watch("{train}")
    while (update := next(updates)).staleness >= OUTAGE_STALENESS:
        assert time.monotonic() < deadline
    assert (update.reset, second.watch_positions) == (True, [first.address])


def test_watch_keeps_its_stream_in_an_outage_while_commits_move_and_its_reader_pauses(gateways: Gateways) -> None:
    client, first, second = gateways
    first.watch_staleness = OUTAGE_STALENESS
    updates = client.watch("{train}")
    next(updates)
    first.watch_failure = second.watch_failure = "silence"
    first.script = [UNREACHABLE]
    assert client.commit("order", [add("seats", -1)]).status == "committed"
    time.sleep(1.2)
    deadline = time.monotonic() + 30
    while not second.watch_positions:
        assert not next(updates).reset
        assert time.monotonic() < deadline
    assert not next(updates).reset


def test_watch_leaves_a_gateway_that_has_its_limit_of_watches(gateways: Gateways) -> None:
    client, first, second = gateways
    first.watch_failure = "overloaded"
    next(client.watch("{train}"))
    assert second.watch_positions == [""]


def test_watch_with_a_short_timeout_leaves_a_silent_gateway(gateways: Gateways) -> None:
    client, first, second = gateways
    updates = client.watch("{train}", timeout=2)
    next(updates)
    assert next(updates).reset
    assert second.watch_positions == [first.address]


def test_watches_above_the_limit_of_a_channel_use_another(gateways: Gateways, monkeypatch: pytest.MonkeyPatch) -> None:
    client, first, _ = gateways
    monkeypatch.setattr(_connection, "_MAX_CHANNEL_WATCH_COUNT", 2)
    watches = [client.watch("{train}") for _ in range(5)]
    for updates in watches:
        next(updates)
    assert list(Counter(first.watch_peers).values()) == [2, 2, 1]
