"""The updates of a watch, and the stream that delivers them."""

import threading
import time
from collections import deque
from dataclasses import dataclass

import grpc

from ._connection import Connection, ResponseStream, convert_status
from ._errors import AttemptError
from ._results import Row, convert_delay, convert_row
from ._scheduler import Scheduler, Waiter
from .v1 import store_pb2 as api

# The longest time between two updates of a healthy server.
_HEARTBEAT_INTERVAL = 1.0
# The longest time for which an update waits for its reader. The reader then gets a reset instead.
_MAX_UNREAD_TIME = 1.0


@dataclass(frozen=True, slots=True)
class WatchUpdate:
    """One step of a watch. A heartbeat, which follows each second without a change, has no rows."""

    reset: bool
    """If true, `rows` replaces all of the reader's. So does the first update, and one after a delay or a failure."""
    rows: list[Row]
    """In key order. Unless `reset`, these are the rows that have changed, and a deleted one does not exist."""
    staleness: float
    """The seconds since a replica that has a leader last confirmed the rows. It grows during an outage."""


class _UpdateStream:
    """Receives one stream ahead of its reader. Updates that waited in gRPC's buffers would have an unknown age."""

    def __init__(self, connection: Connection, request: api.WatchRequest) -> None:
        self.connection = connection
        self._stream: ResponseStream = connection.open_watch(request)
        self._lock = threading.Lock()
        self._unread: deque[tuple[bytes | Exception, float]] = deque()
        """The messages with their arrival times. An exception ends the stream."""
        self._waiter: Waiter[bool] | None = None
        # gRPC has only a blocking way to read.
        threading.Thread(target=self._receive_updates, name="puckett-watch", daemon=True).start()

    def is_reader_behind(self) -> bool:
        with self._lock:
            return bool(self._unread) and time.monotonic() - self._unread[0][1] > _MAX_UNREAD_TIME

    async def take_update(self, timeout: float, scheduler: Scheduler) -> tuple[bytes | Exception | None, float]:
        """Returns the next message with the time for which it has waited, or None after `timeout`."""
        with self._lock:
            waiter: Waiter[bool] | None = None if self._unread else scheduler.create_waiter()
            self._waiter = waiter
        if waiter is not None and not await waiter.wait_for_value(timeout):
            return None, 0.0
        with self._lock:
            encoded, arrival_time = self._unread.popleft()
        return encoded, time.monotonic() - arrival_time

    def close(self) -> None:
        self._stream.cancel()

    def _receive_updates(self) -> None:
        try:
            while not self.is_reader_behind():
                self._add_message(next(self._stream))
        except grpc.RpcError as error:
            self._add_message(convert_status(error))
        except StopIteration:
            pass
        self._add_message(AttemptError("the watch has ended"))
        self.close()

    def _add_message(self, message: bytes | Exception) -> None:
        with self._lock:
            self._unread.append((message, time.monotonic()))
            waiter, self._waiter = self._waiter, None
        if waiter is not None:
            waiter.set_value(True)


class WatchReader:
    """Reads the updates of one prefix through changing connections, and never goes back."""

    def __init__(self, prefix: str, scheduler: Scheduler) -> None:
        self._request = api.WatchRequest(prefix=prefix)
        self._scheduler = scheduler
        self._stream: _UpdateStream | None = None

    async def read_update(self, connection: Connection, timeout: float) -> WatchUpdate:
        stream = self._stream
        was_open = stream is not None and stream.connection is connection and not stream.is_reader_behind()
        if stream is None or not was_open:
            self.close_stream()
            self._stream = stream = _UpdateStream(connection, self._request)
        encoded, unread_time = await stream.take_update(timeout + _HEARTBEAT_INTERVAL, self._scheduler)
        if not isinstance(encoded, bytes):
            self.close_stream()
            # Only the first update waits for the shard, so only a later one proves that the server is silent.
            raise encoded or AttemptError(f"no update in {timeout:.3f} s", "unavailable", is_connection_lost=was_open)
        message = api.WatchUpdate.FromString(encoded)
        self._request.min_position = message.position
        rows = [convert_row(row) for row in message.rows]
        return WatchUpdate(message.reset, rows, convert_delay(message.staleness) + unread_time)

    def close_stream(self) -> None:
        if self._stream is not None:
            self._stream.close()
        self._stream = None
