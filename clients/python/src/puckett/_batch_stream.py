"""Batches concurrent requests on one bidirectional stream."""

import threading
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from datetime import timedelta
from typing import Generic, TypeVar

import grpc

from ._errors import AttemptError, DeniedError
from ._scheduler import Scheduler, Waiter
from .v1 import store_pb2 as api

_MAX_BATCH_COUNT = 1024
_MAX_BATCH_BYTES = 64 << 10
# The share of a request's timeout that the server gets. The rest is for queues and the response.
_SERVER_TIMEOUT_SHARE = 0.9

Result = TypeVar("Result", api.CommitResult, api.GetBoundsResult)


class _Entry(Generic[Result]):
    __slots__ = ("index", "request", "timeout", "waiter")

    def __init__(self, request: bytes, timeout: float, waiter: Waiter[Result | None]) -> None:
        self.request = request
        self.timeout = timeout
        self.waiter: Waiter[Result | None] = waiter
        self.index: int | None = None
        """The request's index in the stream. None until it is sent."""


class BatchStream(Generic[Result]):
    """Each request has its own result and timeout, so a slow shard delays no other.

    One thread of gRPC sends the batches, and one of this class receives the results.
    """

    def __init__(
        self,
        batch_type: type[api.CommitBatchRequest | api.GetBoundsBatchRequest],
        open_stream: Callable[[Iterator[bytes]], Iterable[Iterable[Result]]],
        on_end: Callable[[], None],
    ) -> None:
        self._batch_type = batch_type
        self._on_end = on_end
        self._lock = threading.Lock()
        self._has_work = threading.Condition(self._lock)
        self._queued: OrderedDict[_Entry[Result], None] = OrderedDict()
        self._sent: dict[int, _Entry[Result]] = {}
        self._next_index = 0
        self._end_reason: str | None = None
        self._is_denied = False
        responses = open_stream(iter(self._take_batch, None))
        threading.Thread(target=self._receive_results, args=(responses,), name="puckett-receiver", daemon=True).start()

    async def send_request(self, request: bytes, timeout: float, scheduler: Scheduler) -> Result:
        """Sends `request`, an encoded batch of one. If it fails before it is sent, the AttemptError is a refusal."""
        entry: _Entry[Result] = _Entry(request, timeout, scheduler.create_waiter())
        with self._lock:
            if self._end_reason is not None:
                raise AttemptError(self._end_reason, "unavailable", is_connection_lost=True)
            if not self._queued:
                self._has_work.notify()
            self._queued[entry] = None
        result = None
        try:
            result = await entry.waiter.wait_for_value(timeout)
        finally:
            if result is None:  # Also after a cancellation.
                self._remove_entry(entry)
        if result is None:
            if self._is_denied:
                raise DeniedError(self._end_reason)
            reason = self._end_reason or f"no response in {timeout:.3f} s"
            raise AttemptError(reason, "unavailable" if entry.index is None else None, is_connection_lost=True)
        return result

    def _end_stream(self, reason: str) -> None:
        """Fails all unanswered requests."""
        self._on_end()
        with self._lock:
            self._end_reason = reason
            entries = [*self._queued, *self._sent.values()]
            self._queued.clear()
            self._sent.clear()
            self._has_work.notify()
        for entry in entries:
            entry.waiter.set_value(None)

    def _remove_entry(self, entry: _Entry[Result]) -> None:
        with self._lock:
            if entry.index is None:
                self._queued.pop(entry, None)
            else:
                self._sent.pop(entry.index, None)

    def _take_batch(self) -> bytes | None:
        """A message has one timeout, so a batch ends before a request with another."""
        requests: list[bytes] = []
        with self._lock:
            self._has_work.wait_for(lambda: self._queued or self._end_reason is not None)
            if self._end_reason is not None:
                return None
            timeout, byte_count = next(iter(self._queued)).timeout, 0
            for entry in self._queued:
                byte_count += len(entry.request)
                is_full = len(requests) == _MAX_BATCH_COUNT or byte_count > _MAX_BATCH_BYTES
                if requests and (is_full or abs(entry.timeout - timeout) > timeout / 20):
                    break
                entry.index = self._next_index
                self._sent[entry.index] = entry
                self._next_index += 1
                requests.append(entry.request)
            for _ in requests:
                self._queued.popitem(last=False)
        batch = self._batch_type()
        batch.timeout.FromTimedelta(timedelta(seconds=max(timeout * _SERVER_TIMEOUT_SHARE, 0.001)))
        return b"".join(requests) + batch.SerializeToString()

    def _receive_results(self, responses: Iterable[Iterable[Result]]) -> None:
        reason, has_responded = "the server ended the stream", False
        try:
            for results in responses:
                has_responded = True
                with self._lock:
                    answers = [(self._sent.pop(result.index, None), result) for result in results]
                for entry, result in answers:
                    if entry is not None:  # Otherwise it has timed out.
                        entry.waiter.set_value(result)
        except grpc.RpcError as error:
            # The server checks the token before it reads a request. Other codes say nothing about the unanswered ones.
            self._is_denied = not has_responded and error.code().name in ("UNAUTHENTICATED", "PERMISSION_DENIED")
            reason = error.details()
        finally:
            self._end_stream(reason)
