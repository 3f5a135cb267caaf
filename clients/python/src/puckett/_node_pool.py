"""Discovery of the nodes, and failover between them."""

import copy
import os
import queue
import random
import threading
import time
import weakref

from ._connection import Connection
from ._credentials import CredentialSource
from ._errors import AttemptError, ClosedError, DeniedError, PuckettError
from ._scheduler import BlockingScheduler, Scheduler, Waiter, run_blocking
from .v1 import store_pb2 as api

_HANDSHAKE_TIMEOUT = 3.0
# The number of nodes that are dialed at once, so that a silent one costs no time.
_CONCURRENT_DIAL_COUNT = 3
# Limits the switching between responsive nodes while a shard is unreachable from all of them.
_MIN_CONNECTION_AGE = 1.0
# Far less than it takes to add hosts and to remove all the former ones.
_REFRESH_INTERVAL = 1.0

_Handshake = tuple[Connection, api.ListNodesResponse | Exception]


class NodePool:
    """Keeps one connection, so that all commits share batches. It is thread-safe.

    A node gets requests only after a handshake, so a failure to connect never makes an outcome unknown.
    """

    def __init__(
        self, seed_urls: list[str], credential_source: CredentialSource, scheduler: Scheduler, silence_timeout: float
    ) -> None:
        self._silence_timeout = silence_timeout
        self.scheduler = scheduler
        self._seed_urls = seed_urls
        self._credential_source = credential_source
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._connections: set[Connection] = set()
        self._current: Connection | None = None
        self._dial_waiters: set[Waiter[Exception | None]] | None = None
        """The calls that wait for the dialer thread. None unless that runs."""
        self._is_closed = False
        self._is_leader_by_url: dict[str, bool] = {}
        self._cluster_id: int | None = None
        self._lineage_ids: set[int] = set()
        """The IDs of the clusters that the client has used, and of those from which they were restored."""
        self._used_urls: set[str] = set()
        """The servers that have been current since the last return to one of them."""
        self._has_handshake_timed_out = False

    async def connect(self, timeout: float) -> None:
        """Connects to a seed, and then moves to a follower in the background, which spreads the clients."""
        await self.wait_for_connection(max(timeout, _HANDSHAKE_TIMEOUT))
        if self._is_leader_by_url:
            with self._lock:
                self._start_dialer()
        threading.Thread(
            target=_run_refresher, args=(weakref.ref(self),), name="puckett-refresher", daemon=True
        ).start()

    def close(self) -> None:
        if os.getpid() != self._process_id:
            return
        with self._lock:
            self._is_closed, self._current = True, None
            connections, self._connections = self._connections, set()
        for connection in connections:
            connection.close()

    def check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise ClosedError(f"the client belongs to process {self._process_id}; connect after the fork")

    def acquire_connection(self, request: object) -> Connection | None:
        """Returns the current connection if it is usable. The caller must release it with the same `request`."""
        self.check_process()
        connection = self._current
        if connection is None or connection.is_lost:
            return None
        # If the dialer closes the connection just now, the call retries on the new one.
        connection.active_requests.add(request)
        return connection

    def release_connection(self, connection: Connection, request: object) -> None:
        connection.active_requests.remove(request)
        if connection is not self._current and not connection.active_requests:
            self._close_if_unused(connection)

    def handle_failure(self, connection: Connection, error: Exception) -> Exception:
        """Switches to another node after a failure that this one may have caused. Returns the error to raise."""
        if isinstance(error, DeniedError) and self._has_outdated_credentials(connection):
            connection.is_lost = True
            return AttemptError(str(error), "unavailable")
        if isinstance(error, AttemptError):
            if error.is_connection_lost:
                connection.is_lost = True
            if not error.retry_after and error.refusal in (None, "unavailable", "unreachable"):
                self.leave_connection(connection)
        return error

    def leave_connection(self, connection: Connection) -> bool:
        """Starts to replace `connection` if it is current and not new, and reports whether it is.

        Its requests continue.
        """
        is_leaving = connection is self._current and time.monotonic() - connection.created_at > _MIN_CONNECTION_AGE
        if is_leaving:
            self._replace_if_current(connection)
        return is_leaving

    def is_of_current_cluster(self, connection: Connection) -> bool:
        return connection.cluster_id == self._cluster_id

    def _has_outdated_credentials(self, connection: Connection) -> bool:
        return connection.credentials != self._credential_source.reload_credentials()

    def refresh_nodes(self) -> bool:
        """Follows moves and the credentials' files, and returns whether the pool is open.

        It runs even without calls, because once all known nodes have moved, none could be asked.
        """
        if (connection := self._current) is None:
            return False
        try:
            if connection.is_lost or self._has_outdated_credentials(connection):
                self._replace_if_current(connection)
            elif self._is_leader_by_url:
                self._update_nodes(connection, _list_nodes(connection))
        except (AttemptError, PuckettError):
            self._replace_if_current(connection)
        return True

    async def wait_for_connection(self, timeout: float, previous: Connection | None = None) -> None:
        """Waits for a usable connection other than `previous`."""
        waiter: Waiter[Exception | None] = self.scheduler.create_waiter()
        with self._lock:
            self._check_open()
            if self._current is not None and self._current is not previous and not self._current.is_lost:
                return
            waiters = self._start_dialer()
            waiters.add(waiter)
        error = await waiter.wait_for_value(timeout)
        with self._lock:
            if waiters is self._dial_waiters:
                waiters.discard(waiter)
                raise AttemptError("no node responded before the deadline", "unreachable")
        if error is not None:
            raise copy.copy(error)

    def _check_open(self) -> None:
        if self._is_closed:
            raise ClosedError("the client is closed")

    def _close_if_unused(self, connection: Connection) -> None:
        with self._lock:
            if connection is self._current or connection.active_requests or connection not in self._connections:
                return
            self._connections.remove(connection)
        connection.close()

    def _replace_if_current(self, connection: Connection) -> None:
        with self._lock:
            if connection is self._current:
                self._start_dialer()

    def _start_dialer(self) -> set[Waiter[Exception | None]]:
        """Requires the lock. The current connection serves until its replacement is ready."""
        if self._dial_waiters is None:
            self._dial_waiters = set()
            threading.Thread(target=self._run_dialer, name="puckett-dialer", daemon=True).start()
        return self._dial_waiters

    def _run_dialer(self) -> None:
        failure = None
        try:
            self._dial_candidates()
        except Exception as error:
            failure = error
        with self._lock:
            for waiter in self._dial_waiters or ():
                waiter.set_value(failure)
            self._dial_waiters = None

    def _dial_candidates(self) -> None:
        errors: list[tuple[str, Exception]] = []
        credentials = self._credential_source.reload_credentials()
        for urls in self._list_candidate_groups():
            with self._lock:
                self._check_open()
                previous = [self._current] if self._current else []
                dialed = [Connection(url, credentials, self._silence_timeout) for url in urls]
                self._connections.update(dialed)
            handshakes: queue.SimpleQueue[_Handshake] = queue.SimpleQueue()
            for connection in dialed:
                threading.Thread(target=_perform_handshake, args=(connection, handshakes), daemon=True).start()
            try:
                for _ in dialed:
                    connection, response = handshakes.get()
                    try:
                        return self._adopt_connection(connection, response)
                    except (AttemptError, PuckettError) as error:
                        errors.append((connection.url, error))
            finally:
                for connection in previous + dialed:
                    self._close_if_unused(connection)
        self._check_open()
        for url, failure in errors:
            if isinstance(failure, DeniedError):
                raise DeniedError(f"{url}: {failure}")
        messages = [f"{url}: {failure}" for url, failure in errors[:_CONCURRENT_DIAL_COUNT]]
        retry_delays = [failure.retry_after for _, failure in errors if isinstance(failure, AttemptError)]
        retry_after = max(retry_delays, default=0)
        message = f"cannot connect: {'; '.join(messages)}"
        raise AttemptError(message, "overloaded" if retry_after else "unreachable", retry_after=retry_after)

    def _adopt_connection(self, connection: Connection, response: api.ListNodesResponse | Exception) -> None:
        if isinstance(response, Exception):
            self._has_handshake_timed_out |= isinstance(response, AttemptError) and response.is_connection_lost
            raise response
        self._update_nodes(connection, response)
        with self._lock:
            self._check_open()
            self._current = connection
        if connection.url in self._used_urls:
            self._used_urls.clear()
        self._used_urls.add(connection.url)

    def _check_cluster(self, connection: Connection, response: api.ListNodesResponse) -> None:
        """Any other cluster has no record of the IDs, so a retry there would commit twice.

        The exception is a restore that a seed leads to, unless it is an ancestor of the current cluster or the
        client has left it.
        """
        cluster_id, source_ids = response.cluster_id, response.source_cluster_ids
        with self._lock:
            is_new_restore = cluster_id not in self._lineage_ids and not self._lineage_ids.isdisjoint(source_ids)
            if self._cluster_id is None or (is_new_restore and connection.url in self._seed_urls):
                self._cluster_id = cluster_id
            if cluster_id != self._cluster_id:
                connection.is_lost = True
                raise AttemptError(
                    f"the cluster ID is {cluster_id:x}, expected {self._cluster_id:x}; "
                    "only a new client can use that cluster"
                )
            self._lineage_ids.update([cluster_id, *source_ids])
        connection.set_cluster_id(cluster_id)

    def _update_nodes(self, connection: Connection, response: api.ListNodesResponse) -> None:
        self._check_cluster(connection, response)
        scheme, _ = connection.url.split("://")
        nodes = () if response.from_gateway else response.nodes
        self._is_leader_by_url = {f"{scheme}://{node.address}": node.preferred_leader for node in nodes}

    def _list_candidate_groups(self) -> list[list[str]]:
        """Followers have the most CPU time, so they come first.

        A partitioned server can win a handshake, so the used ones come after the others, and the current one last
        and alone. But a client behind a proxy has no route to the nodes, so no seed waits for more than one
        group of them.
        """
        current, is_leader_by_url = self._current, self._is_leader_by_url
        current_urls = [current.url] if current else []
        node_urls = sorted(is_leader_by_url, key=lambda url: is_leader_by_url[url] + random.random())
        unused_node_urls = [url for url in node_urls if url not in self._used_urls]
        unused_seed_urls = [url for url in self._seed_urls if url not in self._used_urls]
        proxy_urls = [url for url in current_urls if url in self._seed_urls and node_urls and url not in node_urls]
        # Calls wait for this search, and the nodes would probably time out again.
        urgent_urls = proxy_urls if self._has_handshake_timed_out and current and current.is_lost else []
        return _group_candidates(
            urgent_urls + unused_node_urls[:_CONCURRENT_DIAL_COUNT] + unused_seed_urls,
            [url for url in self._seed_urls if url not in current_urls],
            proxy_urls,
            unused_node_urls,
            [url for url in node_urls if url not in current_urls],
            current_urls,
        )


def _group_candidates(*tiers: list[str]) -> list[list[str]]:
    """Splits each tier into the groups that are dialed at once. A URL belongs to the first tier that has it."""
    groups: list[list[str]] = []
    for tier in tiers:
        earlier_urls = {url for group in groups for url in group}
        urls = [url for url in dict.fromkeys(tier) if url not in earlier_urls]
        groups += [
            urls[start : start + _CONCURRENT_DIAL_COUNT] for start in range(0, len(urls), _CONCURRENT_DIAL_COUNT)
        ]
    return groups


def _list_nodes(connection: Connection) -> api.ListNodesResponse:
    request, scheduler = api.ListNodesRequest(), BlockingScheduler()
    call = connection.call_unary("ListNodes", request, api.ListNodesResponse, _HANDSHAKE_TIMEOUT, scheduler)
    return run_blocking(call)


def _perform_handshake(connection: Connection, handshakes: queue.SimpleQueue[_Handshake]) -> None:
    try:
        handshakes.put((connection, _list_nodes(connection)))
    except Exception as error:
        handshakes.put((connection, error))


def _run_refresher(pool_reference: weakref.ref[NodePool]) -> None:
    """The weak reference lets the garbage collector take a client that was never closed."""
    time.sleep(_REFRESH_INTERVAL)
    while (pool := pool_reference()) is not None and pool.refresh_nodes():
        del pool
        time.sleep(_REFRESH_INTERVAL)
