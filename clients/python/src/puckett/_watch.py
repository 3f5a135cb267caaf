"""The updates of a watch, and the stream that delivers them."""

import threading
from dataclasses import dataclass

import grpc

from ._connection import Connection, ResponseStream, convert_status
from ._errors import AttemptError
from ._results import Row, convert_delay, convert_row
from ._scheduler import Scheduler, Waiter
from .v1 import store_pb2 as api

# The longest time between two updates of a healthy server.
_HEARTBEAT_INTERVAL = 1.0


@dataclass(frozen=True, slots=True)
class WatchUpdate:
    """One step of a watch. A heartbeat, which follows each second without a change, has no rows."""

    reset: bool
    """If true, `rows` replaces all of the reader's. So does the first update, and one after a delay or a failure."""
    rows: list[Row]
    """In key order. Unless `reset`, these are the rows that have changed, and a deleted one does not exist."""
    staleness: float
    """The seconds since a replica that has a leader last confirmed the rows. It grows during an outage."""


class WatchReader:
    """Reads the updates of one prefix through changing connections, and never goes back."""

    def __init__(self, prefix: str, scheduler: Scheduler) -> None:
        self._request = api.WatchRequest(prefix=prefix)
        self._scheduler = scheduler
        self._connection: Connection | None = None
        self._stream: ResponseStream | None = None

    async def read_update(self, connection: Connection, timeout: float) -> WatchUpdate:
        was_open = connection is self._connection
        if self._stream is None or not was_open:
            self.close_stream()
            self._stream, self._connection = connection.open_watch(self._request), connection
        waiter: Waiter[bytes | Exception] = self._scheduler.create_waiter()
        # gRPC has only a blocking way to read. Nothing is read ahead, so a slow caller gets a reset from the server.
        threading.Thread(
            target=_receive_message, args=(self._stream, waiter), name="puckett-watch", daemon=True
        ).start()
        encoded = await waiter.wait_for_value(timeout + _HEARTBEAT_INTERVAL)
        if not isinstance(encoded, bytes):
            self.close_stream()
            # Only the first update waits for the shard, so only a later one proves that the server is silent.
            raise encoded or AttemptError(f"no update in {timeout:.3f} s", "unavailable", is_connection_lost=was_open)
        message = api.WatchUpdate.FromString(encoded)
        self._request.min_position = message.position
        return WatchUpdate(message.reset, [convert_row(row) for row in message.rows], convert_delay(message.staleness))

    def close_stream(self) -> None:
        if self._stream is not None:
            self._stream.cancel()
        self._stream = self._connection = None


def _receive_message(stream: ResponseStream, waiter: Waiter[bytes | Exception]) -> None:
    try:
        waiter.set_value(next(stream))
    except grpc.RpcError as error:
        waiter.set_value(convert_status(error))
    except StopIteration:
        waiter.set_value(AttemptError("the watch has ended"))
