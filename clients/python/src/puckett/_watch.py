"""The updates of a watch, and the stream that delivers them."""

import contextlib
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import grpc

from ._call import Call
from ._connection import Connection, convert_status
from ._errors import AttemptError, PuckettError, UnavailableError
from ._node_pool import NodePool
from ._results import Row, convert_delay, convert_row
from ._scheduler import Waiter
from .v1 import store_pb2 as api

# The longest time between two updates of a healthy server.
_HEARTBEAT_INTERVAL = 1.0
# The longest time for which an update waits for its reader. The reader then gets a reset instead.
_MAX_UNREAD_TIME = 1.0
# How long a watch waits for the pool's next connection, before it retries at the same server.
_REPLACEMENT_WAIT_TIME = 0.25
# How often a silent watch looks for the pool's next connection.
_SILENT_POLL_INTERVAL = 0.1
# A wait that ends later than this after its timeout shows that the program was blocked.
_MAX_WAKE_DELAY = 0.1


@dataclass(frozen=True, slots=True)
class WatchUpdate:
    """One step of a watch. A heartbeat, which follows each second without a change, has no rows."""

    reset: bool
    """If true, `rows` replaces all of the reader's. So does the first update, and one after a delay or a failure."""
    rows: list[Row]
    """In key order. Unless `reset`, these are the rows that have changed, and a deleted one does not exist."""
    staleness: float
    """The seconds since a replica that has a leader last confirmed the rows. It grows during an outage."""


class _StreamClosedError(Exception):
    """The client itself has ended the stream, so the server has not failed."""


def _is_heartbeat(message: api.WatchUpdate) -> bool:
    return not message.reset and not message.rows


class _UpdateStream:
    """Receives one stream ahead of its reader. Updates that waited in gRPC's buffers would have an unknown age.

    It counts as a request, so its connection stays open after the pool has left it.
    """

    def __init__(
        self, pool: NodePool, connection: Connection, request: api.WatchRequest, on_arrival: Callable[[], None]
    ) -> None:
        self.connection = connection
        self.error: Exception | None = None
        """It follows the unread updates."""
        self.start_time = self._activity_time = time.monotonic()
        self._pool = pool
        self._on_arrival = on_arrival
        self._stream, self._release_channel = connection.open_watch(request)
        self._lock = threading.Lock()
        self._unread: deque[tuple[api.WatchUpdate, float]] = deque()
        """The messages with their arrival times."""
        self._is_closed = False
        self._pause_time: float | None = None
        """The start of a pause of the program, while updates from that pause may remain in gRPC's buffers."""
        self._previous_arrival_time = math.inf
        connection.active_requests.add(self)
        # gRPC has only a blocking way to read.
        threading.Thread(target=self._run_receiver, name="puckett-watch", daemon=True).start()

    def has_result(self) -> bool:
        return self.peek_update() is not None or self.error is not None

    def is_reader_behind(self) -> bool:
        first = self.peek_update()
        return first is not None and not _is_heartbeat(first[0]) and time.monotonic() - first[1] > _MAX_UNREAD_TIME

    def get_silence_time(self) -> float:
        """Returns 0 while a first update is arriving on the connection, whose keepalive then detects silence."""
        if self.connection.incomplete_watches:
            self._activity_time = time.monotonic()
        return time.monotonic() - self._activity_time

    def peek_update(self) -> tuple[api.WatchUpdate, float] | None:
        with self._lock:
            return self._unread[0] if self._unread else None

    def record_pause(self, start_time: float) -> None:
        self._pause_time, self._previous_arrival_time = self._pause_time or start_time, math.inf

    def take_update(self) -> tuple[api.WatchUpdate, float] | None:
        """After a pause, dates buffered heartbeats to its start, and returns None for rows, which need a new stream."""
        with self._lock:
            update = self._unread.popleft() if self._unread else None
        if update is None or self._pause_time is None:
            return update
        message, arrival_time = update
        if not _is_heartbeat(message):
            return None
        # Buffered heartbeats arrive together, so a gap shows that the buffers were empty.
        if arrival_time - self._previous_arrival_time > _HEARTBEAT_INTERVAL / 2:
            self._pause_time = None
        self._previous_arrival_time = arrival_time
        return message, self._pause_time or arrival_time

    def close(self) -> None:
        self._is_closed = True
        self._stream.cancel()

    def _run_receiver(self) -> None:
        failure: Exception = _StreamClosedError()
        try:
            self._receive_updates()
        except grpc.RpcError as error:
            if not self._is_closed:
                failure = convert_status(error)
        except StopIteration:
            failure = AttemptError("the watch has ended")
        except Exception as error:
            failure = error
        self.close()
        self.connection.incomplete_watches.discard(self)
        self._release_channel()
        self.error = self._pool.handle_failure(self.connection, failure)
        self._on_arrival()
        self._pool.release_connection(self.connection, self)

    def _receive_updates(self) -> None:
        self._stream.initial_metadata()
        self.connection.incomplete_watches.add(self)
        while not self.is_reader_behind():
            message = api.WatchUpdate.FromString(next(self._stream))
            self._activity_time = time.monotonic()
            self.connection.incomplete_watches.discard(self)
            with self._lock:
                if self._unread and _is_heartbeat(self._unread[-1][0]):
                    self._unread.pop()
                self._unread.append((message, self._activity_time))
            self._on_arrival()


class WatchReader:
    """Reads the updates of one prefix through changing connections, and never goes back.

    A new stream sends nothing during an outage of its shard. So the reader keeps a stream that has delivered, even if
    the pool moves. While that stream is silent or stale, it opens a candidate at another server, and switches once
    that has delivered.
    """

    def __init__(self, pool: NodePool, prefix: str, timeout: float) -> None:
        self._pool = pool
        self._request = api.WatchRequest(prefix=prefix)
        self._timeout = timeout
        self._stream: _UpdateStream | None = None
        self._candidate: _UpdateStream | None = None
        self._candidate_connection: Connection | None = None
        self._waiters: list[Waiter[bool]] = []
        """It has at most one. A receiver pops it, so only one sets its value."""

    async def read_update(self) -> WatchUpdate:
        self._pool.check_process()
        stream = self._stream
        if stream and (stream.is_reader_behind() or not self._pool.is_of_current_cluster(stream.connection)):
            self.close_streams()
        call = Call(self._pool, self._timeout, _HEARTBEAT_INTERVAL if self._stream else 0)
        has_paused = False
        while True:
            if self._stream:
                stream = await self._wait_for_result(call, self._stream)
            else:
                stream = await call.retry_request(partial(self._start_stream, deadline=call.deadline))
            if stream is None:
                if not has_paused:
                    has_paused, call = True, Call(self._pool, self._timeout, _HEARTBEAT_INTERVAL)
                continue
            if update := stream.take_update():
                return self._accept_update(call, *update)
            self.close_streams()
            if isinstance(stream.error, AttemptError):
                await call.wait_before_retry(stream.error)
            elif stream.error and not isinstance(stream.error, _StreamClosedError):
                raise stream.error

    def close_streams(self) -> None:
        if self._stream is not None:
            self._stream.close()
        self._stream = None
        self._close_candidate()

    def _open_stream(self, connection: Connection) -> _UpdateStream:
        return _UpdateStream(self._pool, connection, self._request, self._wake_reader)

    async def _start_stream(self, connection: Connection, timeout: float, deadline: float) -> _UpdateStream:
        """Returns a stream with its first update. After any refusal the pool moves: servers have their own limits."""
        self._stream = stream = self._open_stream(connection)
        while not stream.has_result():
            if (delay := min(timeout - stream.get_silence_time(), deadline - time.monotonic())) <= 0:
                break
            await self._wait_for_arrival(delay, stream)
        if stream.peek_update():
            return stream
        # The first update waits for the shard, so its absence does not prove that the connection is lost.
        error = stream.error or AttemptError(f"no update in {timeout:.3f} s", "unavailable")
        self.close_streams()
        if isinstance(error, AttemptError) and self._pool.leave_connection(connection):
            wait_time = max(min(_REPLACEMENT_WAIT_TIME, deadline - time.monotonic()), 0)
            with contextlib.suppress(AttemptError, PuckettError):
                await self._pool.wait_for_connection(wait_time, connection)
        raise error

    async def _wait_for_result(self, call: Call, stream: _UpdateStream) -> _UpdateStream | None:
        """Returns `stream`, or the candidate that has replaced it, once that has an update or an error.

        Returns None if the program was blocked past the deadline, or for longer than _MAX_UNREAD_TIME.
        """
        while True:
            silence_delay = _HEARTBEAT_INTERVAL + call.request_timeout - stream.get_silence_time()
            is_silent = silence_delay <= 0
            if replacement := self._take_candidate(call, is_silent and not stream.has_result()):
                stream.close()
                self._stream = replacement
                return replacement
            if stream.has_result():
                return stream
            if (remaining := call.deadline - time.monotonic()) <= 0:
                raise UnavailableError(f"no update in {call.timeout:.3f} s", "unavailable")
            if is_silent:
                self._seek_candidate()
            # Only a late wake shows a pause, so no wait is long.
            delay = min(_SILENT_POLL_INTERVAL if is_silent else silence_delay, remaining, _HEARTBEAT_INTERVAL)
            start_time = time.monotonic()
            await self._wait_for_arrival(delay, stream)
            wake_time = time.monotonic()
            if wake_time - start_time - delay > (_MAX_WAKE_DELAY if wake_time > call.deadline else _MAX_UNREAD_TIME):
                stream.record_pause(start_time)
                self._close_candidate()
                # The stream counts as silent until its receiver has run.
                await self._wait_for_arrival(_SILENT_POLL_INTERVAL, stream)
                return None

    def _accept_update(self, call: Call, message: api.WatchUpdate, arrival_time: float) -> WatchUpdate:
        staleness = convert_delay(message.staleness)
        is_stale = staleness > call.request_timeout
        # A candidate that was opened with an earlier position could go back.
        if not is_stale or message.position != self._request.min_position:
            self._close_candidate()
        self._request.min_position = message.position
        if is_stale:
            self._seek_candidate()
        rows = [convert_row(row) for row in message.rows]
        return WatchUpdate(message.reset, rows, staleness + time.monotonic() - arrival_time)

    def _seek_candidate(self) -> None:
        """Opens a candidate on the pool's connection, or makes the pool move if the watch has tried that."""
        if self._candidate or not self._stream or (connection := self._pool.acquire_connection(self)) is None:
            return
        try:
            if connection in (self._stream.connection, self._candidate_connection):
                self._pool.leave_connection(connection)
            else:
                with contextlib.suppress(AttemptError):  # The pool has just closed the connection.
                    self._candidate, self._candidate_connection = self._open_stream(connection), connection
        finally:
            self._pool.release_connection(connection, self)

    def _take_candidate(self, call: Call, is_stream_silent: bool) -> _UpdateStream | None:
        """Returns the candidate if its first update is fresh, or the stream is silent. Closes one that has failed."""
        if (candidate := self._candidate) is None:
            return None
        first = candidate.peek_update()
        if first and (is_stream_silent or convert_delay(first[0].staleness) <= call.request_timeout):
            self._candidate = None
            return candidate
        # Behind a proxy, a response can stop on a connection that answers pings.
        is_overdue = time.monotonic() - candidate.start_time > max(call.timeout, call.request_timeout)
        if first or candidate.error or is_overdue or candidate.get_silence_time() > call.request_timeout:
            self._close_candidate()
        return None

    def _close_candidate(self) -> None:
        if self._candidate is not None:
            self._candidate.close()
        self._candidate = None

    async def _wait_for_arrival(self, timeout: float, stream: _UpdateStream) -> None:
        waiter: Waiter[bool] = self._pool.scheduler.create_waiter()
        self._waiters[:] = [waiter]
        if not stream.has_result() and not (self._candidate and self._candidate.has_result()):
            await waiter.wait_for_value(timeout)

    def _wake_reader(self) -> None:
        with contextlib.suppress(IndexError):
            self._waiters.pop().set_value(True)
