"""Retries and failover, against scripted servers."""

import asyncio
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from queue import Queue
from types import FrameType, SimpleNamespace

import pytest
from fake_node import COMMITTED, OVERLOADED, UNREACHABLE, FakeNode, Step

import puckett
from puckett import AsyncClient, Client, _node_pool, add
from puckett._batch_stream import BatchStream
from puckett._connection import Connection
from puckett._credentials import Credentials
from puckett._errors import AttemptError
from puckett._scheduler import BlockingScheduler, _BlockingWaiter, run_blocking
from puckett.v1 import store_pb2 as api

OPERATIONS = [add("seats", -1)]
# For a call that must succeed, however slow the machine is.
LONG_TIMEOUT = 60
StartNode = Callable[[], FakeNode]


def wait_until(is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 10
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def record_timer_delays(monkeypatch: pytest.MonkeyPatch, ignored_threads: set[threading.Thread]) -> list[float]:
    """Collects the argument of each sleep and expired timeout, in any thread. A busy machine does not add to them."""
    delays: list[float] = []
    sleep, wait_for_notification = time.sleep, threading.Condition.wait
    wait_for_value = _BlockingWaiter[object].wait_for_value

    def record_delay(seconds: float) -> None:
        # These two modules poll for conditions, so their number of waits depends on the machine's load.
        is_polling = sys._getframe(2).f_globals["__name__"] in (__name__, "grpc._common")
        if not is_polling and threading.current_thread() not in ignored_threads:
            delays.append(seconds)

    def record_sleep(seconds: float) -> None:
        record_delay(seconds)
        sleep(seconds)

    def record_condition_timeout(condition: threading.Condition, timeout: float | None = None) -> bool:
        is_notified = wait_for_notification(condition, timeout)
        if timeout and not is_notified:
            record_delay(timeout)
        return is_notified

    async def record_waiter_timeout(waiter: _BlockingWaiter[object], timeout: float) -> object:
        deadline = time.monotonic() + timeout
        value = await wait_for_value(waiter, timeout)
        if value is None and time.monotonic() >= deadline:
            record_delay(timeout)
        return value

    monkeypatch.setattr(time, "sleep", record_sleep)
    # Event, Timer, Future and Queue wait on a Condition, but SimpleQueue does not.
    monkeypatch.setattr(threading.Condition, "wait", record_condition_timeout)
    monkeypatch.setattr(_node_pool, "queue", SimpleNamespace(SimpleQueue=Queue))
    monkeypatch.setattr(_BlockingWaiter, "wait_for_value", record_waiter_timeout)
    return delays


@pytest.fixture
def native_waits(monkeypatch: pytest.MonkeyPatch) -> Iterator[set[str]]:
    """Collects the callers of the C functions that can block without the knowledge of `record_timer_delays`."""
    blocking_functions = ("lock.acquire", "RLock.acquire", "SimpleQueue.get", "sleep", "select", "poll.poll")
    callers: set[str] = set()

    def record_call(frame: FrameType, event: str, function: object) -> None:
        if event != "c_call":
            return
        module, caller = frame.f_globals.get("__name__") or "", frame.f_code.co_qualname
        is_blocking = module.startswith("puckett.") and getattr(function, "__qualname__", "") in blocking_functions
        if is_blocking or (module == "socket" and caller in ("create_connection", "getaddrinfo")):
            callers.add(caller)

    record_timer_delays(monkeypatch, set())
    sys.setprofile(record_call)
    threading.setprofile(record_call)
    yield callers
    threading.setprofile(None)
    sys.setprofile(None)


def record_dialed_urls(monkeypatch: pytest.MonkeyPatch, ignored_threads: set[threading.Thread]) -> list[str]:
    urls: list[str] = []

    def create_connection(url: str, credentials: Credentials, silence_timeout: float) -> Connection:
        if threading.current_thread() not in ignored_threads:
            urls.append(url)
        return Connection(url, credentials, silence_timeout)

    monkeypatch.setattr(_node_pool, "Connection", create_connection)
    return urls


def wait_for_dialer(client: Client) -> None:
    """Waits for the end of the search for a follower that `connect` starts, which can replace the connection."""
    wait_until(lambda: client._client._pool._dial_waiters is None)


def is_connected_to(client: Client, node: FakeNode) -> bool:
    connection = client._client._pool._current
    return connection is not None and connection.url == node.url and not connection.is_lost


def test_refusal_with_checked_id_has_restore_point(start_node: StartNode) -> None:
    node = start_node()
    refusal = api.Outcome(status=api.refused, refusal=api.unreachable, id_checked=True)
    refusal.retry_after.seconds, refusal.restore_point.seconds = 3600, 60
    node.script = [api.CommitResult(outcome=refusal)]
    with Client.connect(node.url) as client:
        outcome = client.commit("lost", OPERATIONS, timeout=LONG_TIMEOUT)
    assert outcome.id_checked
    assert outcome.restore_point is not None
    assert outcome.restore_point.timestamp() == 60


def test_retry_delay_is_honored(start_node: StartNode) -> None:
    node = start_node()
    node.script = [OVERLOADED, COMMITTED, OVERLOADED]
    with Client.connect(node.url) as client:
        assert client.commit("first", OPERATIONS).status == "committed"
        assert node.commit_times[1] - node.commit_times[0] >= 0.3
        outcome = client.commit("second", OPERATIONS, timeout=0.3)
    assert (outcome.status, outcome.refusal, outcome.retry_after) == ("refused", "overloaded", 0.3)
    assert len(node.commits) == 3


def test_silent_request_ends_at_deadline_and_delays_no_other(start_node: StartNode) -> None:
    node = start_node()
    node.script = [None, COMMITTED]

    async def run_calls() -> None:
        async with await AsyncClient.connect(node.url) as client:
            silent = asyncio.create_task(client.commit("silent", OPERATIONS, timeout=1))
            other = asyncio.create_task(client.commit("other", OPERATIONS, timeout=1))
            assert (await other).status == "committed"
            assert not silent.done()
            assert (await asyncio.wait_for(silent, 5)).status == "unknown"

    asyncio.run(run_calls())


def test_request_waits_beyond_timeout_while_stream_delivers_other_results(start_node: StartNode) -> None:
    node = start_node()
    node.script = [None, COMMITTED]

    async def run_calls() -> None:
        async with await AsyncClient.connect(node.url) as client:
            slow = asyncio.create_task(client.commit("slow", OPERATIONS, timeout=2))
            while not slow.done():
                await asyncio.create_task(client.commit("other", OPERATIONS))
            assert slow.result().status == "unknown"

    asyncio.run(run_calls())
    assert [request.transaction_id for request in node.commits].count("slow") == 1


def test_concurrent_commits_share_batches(start_node: StartNode) -> None:
    node = start_node()

    async def run_calls() -> None:
        async with await AsyncClient.connect(node.url) as client:
            await asyncio.gather(*(client.commit(f"order-{index}", OPERATIONS) for index in range(2000)))

    asyncio.run(run_calls())
    assert len(node.commits) == 2000
    assert node.batch_count < 1000


@pytest.mark.parametrize("step", [None, UNREACHABLE, "UNAVAILABLE"])
def test_failover_from_faulty_node(start_node: StartNode, step: Step) -> None:
    faulty, healthy = start_node(), start_node()
    faulty.script = [step]
    healthy.node_list.cluster_id = 2  # The client cannot move to it yet.
    faulty.node_list.nodes.add(address=healthy.address)
    with Client.connect(faulty.url, timeout=4) as client, ThreadPoolExecutor() as executor:
        wait_for_dialer(client)
        outcome = executor.submit(client.commit, "order", OPERATIONS)
        wait_until(lambda: faulty.commits)
        healthy.node_list.cluster_id = 1
        assert outcome.result().status == "committed"
    assert healthy.commits == faulty.commits[:1]


@pytest.mark.parametrize(
    ("from_gateway", "cluster_id", "expected_status"),
    [(False, 1, "committed"), (True, 1, "refused"), (False, 2, "refused")],
)
def test_discovered_node_replaces_dead_seed(
    start_node: StartNode, monkeypatch: pytest.MonkeyPatch, from_gateway: bool, cluster_id: int, expected_status: str
) -> None:
    seed, other = start_node(), start_node()
    seed.node_list.nodes.add(address=other.address)
    seed.node_list.from_gateway = from_gateway
    other.node_list.cluster_id = 2  # The client cannot move to it yet.
    earlier_threads = set(threading.enumerate()) - {threading.current_thread()}
    # The call itself must start the dial, without waiting for the next refresh.
    monkeypatch.setattr(_node_pool, "_run_refresher", lambda _: None)
    with Client.connect(seed.url) as client:
        wait_for_dialer(client)
        assert client.commit("first", OPERATIONS).status == "committed"
        other.node_list.cluster_id = cluster_id
        delays = record_timer_delays(monkeypatch, earlier_threads)
        dialed_urls = record_dialed_urls(monkeypatch, earlier_threads)
        seed.stop_server()
        wait_until(lambda: not is_connected_to(client, seed))
        timeout = LONG_TIMEOUT if expected_status == "committed" else 0.5
        assert client.commit("second", OPERATIONS, timeout=timeout).status == expected_status
        if expected_status == "committed":
            assert sum(delays) < 0.5
            # A dial of the dead seed, or a repeated one, could wait inside gRPC.
            assert (dialed_urls.count(seed.url), dialed_urls.count(other.url)) == (0, 1)


def test_failover_blocks_only_in_measured_waits(start_node: StartNode, native_waits: set[str]) -> None:
    seed, other = start_node(), start_node()
    seed.node_list.nodes.add(address=other.address)
    other.node_list.cluster_id = 2  # The client cannot move to it yet.
    with Client.connect(seed.url, timeout=LONG_TIMEOUT) as client:
        wait_for_dialer(client)
        assert client.commit("first", OPERATIONS).status == "committed"
        other.node_list.cluster_id = 1
        seed.stop_server()
        assert client.commit("second", OPERATIONS).status == "committed"
    assert native_waits == {"_BlockingWaiter.__init__", "_BlockingWaiter.wait_for_value"}


def test_connect_skips_dead_seed(start_node: StartNode) -> None:
    dead, live = start_node(), start_node()
    dead.stop_server()
    with pytest.raises(puckett.UnavailableError, match=dead.address):
        Client.connect(dead.url)
    with Client.connect([dead.url, live.url]) as client:
        assert client.commit("order", OPERATIONS).status == "committed"


def test_close_leaves_sent_commit_unknown(start_node: StartNode) -> None:
    node = start_node()
    node.script = [None]
    with ThreadPoolExecutor() as executor, Client.connect(node.url) as client:
        outcome = executor.submit(client.commit, "order", OPERATIONS)
        wait_until(lambda: node.commits)
    assert (outcome.result().status, outcome.result().detail) == ("unknown", "the client is closed")
    with pytest.raises(puckett.ClosedError):
        client.commit("late", OPERATIONS)


def test_read_fails_over_from_silent_node(start_node: StartNode) -> None:
    node = start_node()
    node.silent_fetch_count = 1
    with Client.connect(node.url) as client:
        outcome = client.transact("order", lambda transaction: OPERATIONS * len(transaction.read(["seats"])), timeout=6)
    assert (outcome.status, node.work_timeouts) == ("committed", ["2000", "2000"])


def test_request_has_a_timeout_of_about_60_seconds_at_most(start_node: StartNode) -> None:
    node = start_node()
    with Client.connect(node.url) as client:
        assert client.resolve_outcome("order", timeout=1e6).status == "aborted"
    assert max(node.resolve_timeouts) < 62  # gRPC rounds a timeout up.


def test_stream_that_never_connects_loses_its_connection() -> None:
    """gRPC takes one message and then blocks. The first request times out before that."""
    streams: list[Iterator[bytes]] = []
    end_event = threading.Event()

    def open_stream(batches: Iterator[bytes]) -> Iterator[list[api.CommitResult]]:
        streams.append(batches)
        end_event.wait()
        yield []

    def send_request(timeout: float) -> AttemptError:
        with pytest.raises(AttemptError) as raised:
            run_blocking(stream.send_request(b"", timeout, time.monotonic() + timeout, BlockingScheduler()))
        return raised.value

    stream = BatchStream[api.CommitResult](api.CommitBatchRequest, open_stream, lambda: None)
    send_request(0.01)
    wait_until(lambda: streams)
    threading.Thread(target=next, args=(streams[0], None), daemon=True).start()
    wait_until(stream._queue.empty)
    wait_until(lambda: send_request(0.5).is_connection_lost)
    end_event.set()


def test_no_request_reaches_another_cluster_at_the_same_address(start_node: StartNode) -> None:
    node = start_node()
    node.node_list.from_gateway = True
    with Client.connect(node.url) as committer, Client.connect(node.url) as resolver, ThreadPoolExecutor() as executor:
        node.node_list.cluster_id = 2
        outcome = executor.submit(committer.commit, "order", OPERATIONS, timeout=3)
        assert resolver.resolve_outcome("order", timeout=3).status == "unknown"
        assert outcome.result().status == "refused"
    assert (node.commits, node.resolved_ids) == ([], [])


def test_client_follows_each_new_restore_and_returns_to_no_earlier_cluster(start_node: StartNode) -> None:
    node = start_node()
    steps = [(2, [1], "aborted"), (3, [1], "aborted"), (2, [1], "unknown"), (1, [], "unknown")]
    with Client.connect(node.url) as client:
        for cluster_id, source_ids, expected_status in steps:
            node.node_list = api.ListNodesResponse(cluster_id=cluster_id, source_cluster_ids=source_ids)
            timeout = LONG_TIMEOUT if expected_status == "aborted" else 0.5
            assert client.resolve_outcome("order", timeout=timeout).status == expected_status


def test_commit_reaches_the_only_healthy_gateway_although_it_answers_handshakes_last(start_node: StartNode) -> None:
    gateways = [start_node() for _ in range(3)]
    for gateway in gateways:
        gateway.node_list.from_gateway = True
    gateways[0].script = gateways[1].script = [UNREACHABLE]
    gateways[2].handshake_delay = 0.3
    with Client.connect([gateway.url for gateway in gateways]) as client:
        assert client.commit("order", OPERATIONS, timeout=30).status == "committed"


def test_proxy_is_dialed_again_before_most_of_the_silent_nodes(start_node: StartNode) -> None:
    proxy = start_node()
    proxy.script = ["UNAVAILABLE", "UNAVAILABLE", COMMITTED]
    for node in [start_node() for _ in range(60)]:
        node.handshake_delay = 10 * LONG_TIMEOUT
        proxy.node_list.nodes.add(address=node.address)
    with Client.connect(proxy.url) as client:
        assert client.commit("order", OPERATIONS, timeout=30).status == "committed"


def test_connect_retries_an_overloaded_handshake_also_if_another_seed_fails(start_node: StartNode) -> None:
    failing, overloaded = start_node(), start_node()
    failing.handshake_retry_delays = [0] * 4
    overloaded.handshake_retry_delays = [0.001] * 3
    Client.connect([failing.url, overloaded.url], timeout=LONG_TIMEOUT).close()
    assert overloaded.handshake_retry_delays == []


@pytest.mark.parametrize(("retry_after", "refusal"), [(2 * LONG_TIMEOUT, "overloaded"), (0, "unreachable")])
def test_connect_fails_after_one_handshake(start_node: StartNode, retry_after: float, refusal: str) -> None:
    node = start_node()
    # A second handshake would succeed.
    node.handshake_retry_delays = [retry_after]
    with pytest.raises(puckett.UnavailableError) as raised:
        Client.connect(node.url, timeout=LONG_TIMEOUT)
    assert (raised.value.refusal, raised.value.retry_after) == (refusal, retry_after)


def test_watch_continues_from_its_position_at_another_node(start_node: StartNode) -> None:
    nodes = [start_node(), start_node()]
    with Client.connect([node.url for node in nodes]) as client:
        updates = client.watch("{train}", timeout=LONG_TIMEOUT)
        assert next(updates).reset
        first, second = sorted(nodes, key=lambda node: -len(node.watch_positions))
        first.stop_server()
        assert next(updates).reset
    assert (first.watch_positions, second.watch_positions) == ([""], [first.address])


@pytest.mark.parametrize("does_raise", [False, True])
def test_run_without_a_read_continues_the_token_of_a_request_that_may_have_committed(
    start_node: StartNode, does_raise: bool
) -> None:
    node = start_node()
    conflict = api.Outcome(status=api.refused, refusal=api.conflict, retry_token=b"retry")
    node.script = [api.CommitResult(outcome=outcome) for outcome in (api.Outcome(status=api.unknown), conflict)]
    node.script.append(COMMITTED)
    node.resolved_ids, node.resolved_status = ["order"], api.committed

    def buy_seat(transaction: puckett.Transaction) -> list[puckett.Operation]:
        if not node.commits:
            transaction.read(["seats"])
        elif does_raise:
            raise ValueError("the offer has expired")
        return OPERATIONS

    with Client.connect(node.url) as client:
        outcome = client.transact("order", buy_seat, timeout=LONG_TIMEOUT)
    assert (outcome.status, node.fetch_tokens) == ("committed", [b"", b"retry"])


def test_retry_aborts_its_id_before_it_reports_the_expired_id_of_a_hold(start_node: StartNode) -> None:
    node = start_node()
    message = 'transaction ID expired: hold "cart" is not active'
    node.script = [api.CommitResult(error=api.Error(code="failed_precondition", message=message))]
    with Client.connect(node.url) as client, pytest.raises(puckett.IdExpiredError):
        client.transact("order", lambda _: OPERATIONS, timeout=LONG_TIMEOUT, was_unknown=True, fingerprint="1 seat")
    assert node.resolved_ids == ["order"]


def test_no_run_continues_the_token_of_one_that_failed_before_a_read(start_node: StartNode) -> None:
    node = start_node()
    node.refused_validation_count = 1

    def buy_seat(transaction: puckett.Transaction) -> list[puckett.Operation]:
        if not node.fetch_tokens:
            raise ValueError("the price service has failed")
        transaction.read(["seats"])
        return OPERATIONS

    with Client.connect(node.url) as client:
        outcome = client.transact("order", buy_seat, timeout=LONG_TIMEOUT)
    assert (outcome.status, node.fetch_tokens) == ("committed", [b"", b""])


def test_transaction_whose_function_returns_just_before_the_deadline_sends_no_commit(start_node: StartNode) -> None:
    node = start_node()

    def buy_seat(_: puckett.Transaction) -> list[puckett.Operation]:
        time.sleep(0.965)
        return OPERATIONS

    with Client.connect(node.url) as client:
        outcome = client.transact("order", buy_seat, timeout=1)
    assert (outcome.status, outcome.refusal, node.commits) == ("refused", "timeout", [])
