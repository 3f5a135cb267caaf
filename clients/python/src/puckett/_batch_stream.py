"""Batches concurrent requests on one bidirectional stream."""

import itertools
import math
import queue
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Generic, TypeVar

import grpc

from ._errors import AttemptError, convert_error, is_cluster_mismatch
from ._results import Refusal
from ._scheduler import Scheduler, Waiter
from .v1 import store_pb2 as api

_MAX_BATCH_COUNT = 1024
_MAX_BATCH_BYTES = 64 << 10
# A message costs gRPC as much CPU time as 15 commits, so the sender pauses after emptying its
# queue, for this long for each unanswered request.
_DELAY_PER_REQUEST = 50e-6
_MAX_BATCH_DELAY = 0.01
# The share of a request's timeout that the server gets. The rest is for queues and the response.
_SERVER_TIMEOUT_SHARE = 0.9

Result = TypeVar("Result", api.CommitResult, api.GetBoundsResult)


class _Entry(Generic[Result]):
    __slots__ = ("deadline", "request", "timeout", "waiter")

    def __init__(self, request: bytes, timeout: float, deadline: float, waiter: Waiter[Result | None]) -> None:
        self.request = request
        self.timeout = timeout
        self.deadline = deadline
        self.waiter: Waiter[Result | None] = waiter


class BatchStream(Generic[Result]):
    """Each request has its own result and timeout, so a slow shard delays no other.

    One thread of gRPC sends the batches, and one of this class receives the results. Callers take no
    lock, because a thread that loses the GIL while it holds one blocks all others.
    """

    def __init__(
        self,
        batch_type: type[api.CommitBatchRequest | api.GetBoundsBatchRequest],
        open_stream: Callable[[Iterator[bytes]], Iterable[Iterable[Result]]],
        on_end: Callable[[], None],
    ) -> None:
        self._batch_type = batch_type
        self._on_end = on_end
        self._queue: queue.SimpleQueue[_Entry[Result] | None] = queue.SimpleQueue()
        self._unsent: dict[_Entry[Result], bool] = {}
        """The sender and a caller that gives up both pop the entry. The first decides whether it is sent."""
        self._sent: dict[int, _Entry[Result]] = {}
        self._silence_start = 0.0
        """The time of the last response, or of the first request after all were answered."""
        self._indexes = itertools.count()
        self._end_lock = threading.Lock()
        """Keeps the sender from moving entries while the stream ends."""
        self._end_reason: str | None = None
        self._refusal_code: str | None = None
        """The status code with which the server ended the stream before it read a request."""
        responses = open_stream(self._generate_batches())
        threading.Thread(target=self._receive_results, args=(responses,), name="puckett-receiver", daemon=True).start()

    async def send_request(self, request: bytes, timeout: float, deadline: float, scheduler: Scheduler) -> Result:
        """Sends `request`, an encoded batch of one. If it fails before it is sent, the AttemptError is a refusal.

        The server gets `timeout` for it. A backlog can delay the result further, so the request waits
        until `deadline` unless the stream is silent for `timeout`.
        """
        entry: _Entry[Result] = _Entry(request, timeout, deadline, scheduler.create_waiter())
        self._unsent[entry] = True
        self._queue.put(entry)
        delay, silence = timeout, 0.0
        try:
            while self._end_reason is None and delay > 0:
                if (result := await entry.waiter.wait_for_value(delay)) is not None:
                    return result
                now = time.monotonic()
                silence = now - self._silence_start if self._sent else 0
                delay = min(deadline - now, timeout - silence)
        finally:
            is_unsent = self._unsent.pop(entry, False)
        if self._refusal_code is not None and self._end_reason is not None:
            raise convert_error(self._refusal_code, self._end_reason, 0)
        is_lost = self._end_reason is not None or silence > timeout * _SERVER_TIMEOUT_SHARE
        refusal: Refusal = "unavailable" if is_lost else "timeout"
        reason = self._end_reason or "the request timed out"
        raise AttemptError(reason, refusal if is_unsent else None, is_connection_lost=is_lost)

    def _generate_batches(self) -> Iterator[bytes]:
        """A message has one timeout, so a batch ends before a request with another."""
        entries: list[_Entry[Result]] = []
        byte_count, batch_timeout = 0, 0.0
        for entry in iter(self._queue.get, None):
            timeout = max(min(entry.timeout, entry.deadline - time.monotonic()), 0.001)
            is_full = len(entries) == _MAX_BATCH_COUNT or byte_count + len(entry.request) > _MAX_BATCH_BYTES
            if entries and (is_full or abs(timeout - batch_timeout) > timeout / 20):
                yield from self._encode_batch(entries, batch_timeout)
                entries = []
            if not entries:
                byte_count, batch_timeout = 0, timeout
            entries.append(entry)
            byte_count += len(entry.request)
            if self._queue.empty():
                yield from self._encode_batch(entries, batch_timeout)
                entries = []
                time.sleep(min(len(self._sent) * _DELAY_PER_REQUEST, _MAX_BATCH_DELAY))

    def _encode_batch(self, entries: list[_Entry[Result]], timeout: float) -> list[bytes]:
        """Returns no message if all entries have timed out. gRPC could block on it, with no request to time out."""
        batch = self._batch_type()
        batch.timeout.FromMilliseconds(math.ceil(1000 * timeout * _SERVER_TIMEOUT_SHARE))
        parts = [batch.SerializeToString()]
        if not self._sent:
            self._silence_start = time.monotonic()
        with self._end_lock:
            for entry in entries:
                if self._end_reason is None and self._unsent.pop(entry, False):
                    self._sent[next(self._indexes)] = entry
                    parts.append(entry.request)
        return [b"".join(parts)] if len(parts) > 1 else []

    def _end_stream(self, reason: str) -> None:
        """Fails all unanswered requests."""
        self._on_end()
        with self._end_lock:
            self._end_reason = reason
        self._queue.put(None)
        for entry in [*self._unsent.copy(), *self._sent.values()]:
            entry.waiter.set_value(None)

    def _receive_results(self, responses: Iterable[Iterable[Result]]) -> None:
        reason, has_responded = "the server ended the stream", False
        try:
            for results in responses:
                has_responded, self._silence_start = True, time.monotonic()
                for result in results:
                    self._sent.pop(result.index).waiter.set_value(result)
        except grpc.RpcError as error:
            # The server checks the token and the cluster ID before it reads a request. Other errors say nothing
            # about the unanswered ones.
            code, reason = error.code().name.lower(), error.details()
            is_denied = code in ("unauthenticated", "permission_denied")
            if not has_responded and (is_denied or is_cluster_mismatch(code, reason)):
                self._refusal_code = code
        finally:
            self._end_stream(reason)
