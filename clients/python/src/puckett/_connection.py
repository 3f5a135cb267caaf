"""One gRPC channel to a node or gateway."""

import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Protocol, TypeVar

import grpc
from google.protobuf.duration_pb2 import Duration
from google.protobuf.message import Message
from grpc_status import rpc_status

from ._batch_stream import BatchStream
from ._credentials import Credentials
from ._errors import AttemptError, convert_error
from ._results import Outcome, convert_delay, convert_final_outcome
from ._scheduler import Scheduler, Waiter
from ._validation import check_request_size
from .v1 import store_pb2 as api

Response = TypeVar("Response", bound=Message)

_SERVICE_PATH = "/puckett.v1.StoreService/"
# Limits the time until a response begins. The deadline of the request also covers its transfer.
_WORK_TIMEOUT_HEADER = "puckett-timeout-ms"
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # The trailer of a mismatch has the recorded outcome, whose selections can exceed the default of 8 KiB.
    ("grpc.max_metadata_size", 1 << 20),
    ("grpc.enable_http_proxy", 0),
    # Otherwise a new channel inherits the reconnection backoff of an earlier one to the same address.
    ("grpc.use_local_subchannel_pool", 1),
    # gRPC reports no bytes of an incomplete message, but each byte postpones its keepalive ping. So that ping detects
    # a response that has stopped. The pings that size the window would time out behind one that arrives slowly.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 16 << 20),
    ("grpc.http2.max_pings_without_data", 0),
]
_MIN_PING_TIMEOUT = 1.0
# A server allows 1,024 streams on a connection. Further ones would wait, and the client's other requests behind them.
_MAX_CHANNEL_WATCH_COUNT = 512


class ResponseStream(Protocol):
    """What gRPC returns for a call with a stream of responses."""

    def __next__(self) -> bytes: ...

    def initial_metadata(self) -> object: ...

    def cancel(self) -> bool: ...


class Connection:
    """gRPC reconnects it without a handshake. Its methods make one request, and never retry. They are thread-safe."""

    def __init__(self, url: str, credentials: Credentials, silence_timeout: float) -> None:
        """The requests fail once no byte has arrived for about `silence_timeout`."""
        self.url = url
        self.credentials = credentials
        self.created_at = time.monotonic()
        self.active_requests: set[object] = set()
        """NodePool maintains it. Unlike a counter, a set needs no lock."""
        self.is_lost = False
        """A request got no response, or a stream has ended."""
        self.cluster_id: int | None = None
        self.incomplete_watches: set[object] = set()
        """The watches whose response has begun, and whose first update has not arrived completely."""
        self._silence_timeout = silence_timeout
        self._channel = self._create_channel()
        self._watch_counts = {self._channel: 0}
        """The further channels have only watches."""
        self._token_metadata = [("authorization", f"Bearer {credentials.token}")] if credentials.token else []
        self._metadata = self._token_metadata
        self._lock = threading.Lock()
        self._is_closed = False
        self._commit_stream: BatchStream[api.CommitResult] | None = None
        self._bounds_stream: BatchStream[api.GetBoundsResult] | None = None

    def set_cluster_id(self, cluster_id: int) -> None:
        """Makes the server refuse all later requests unless it belongs to the cluster with `cluster_id`."""
        self.cluster_id = cluster_id
        self._metadata = [*self._token_metadata, ("puckett-cluster-id", f"{cluster_id:016x}")]

    async def commit(self, request: bytes, timeout: float, deadline: float, scheduler: Scheduler) -> Outcome:
        if self._commit_stream is None:
            with self._lock:
                self._commit_stream = self._commit_stream or BatchStream(
                    api.CommitBatchRequest, self._open_commit_stream, self._mark_lost
                )
        result = await self._commit_stream.send_request(request, timeout, deadline, scheduler)
        if result.HasField("error"):
            recorded = convert_final_outcome(result.outcome) if result.HasField("outcome") else None
            raise convert_error(
                result.error.code, result.error.message, convert_delay(result.error.retry_after), recorded
            )
        return convert_final_outcome(result.outcome)

    async def get_bounds(
        self, request: bytes, timeout: float, deadline: float, scheduler: Scheduler
    ) -> Iterable[api.Bounds]:
        if self._bounds_stream is None:
            with self._lock:
                self._bounds_stream = self._bounds_stream or BatchStream(
                    api.GetBoundsBatchRequest, self._open_bounds_stream, self._mark_lost
                )
        result = await self._bounds_stream.send_request(request, timeout, deadline, scheduler)
        if result.HasField("error"):
            raise convert_error(result.error.code, result.error.message, convert_delay(result.error.retry_after))
        return result.bounds

    async def call_unary(
        self,
        method: str,
        request: Message,
        response_type: type[Response],
        timeout: float,
        scheduler: Scheduler,
        deadline: float | None = None,
    ) -> Response:
        """The server gets `timeout` for the request. A response that has begun by then may take until `deadline`."""
        encoded, path = check_request_size(request.SerializeToString()), _SERVICE_PATH + method
        waiter: Waiter[bool] = scheduler.create_waiter()
        with self._lock:
            self._check_open()
            if deadline is None:
                future = self._channel.unary_unary(path).future(encoded, timeout, self._metadata)
            else:
                # With unary_unary, gRPC would report the headers only together with the whole response.
                metadata = [*self._metadata, (_WORK_TIMEOUT_HEADER, str(math.ceil(1000 * timeout)))]
                future = self._channel.stream_unary(path).future(iter([encoded]), deadline - time.monotonic(), metadata)
        future.add_done_callback(lambda _: waiter.set_value(True))
        if not await (
            waiter.wait_for_value(timeout)
            if deadline is None
            else _wait_for_transfer(future, waiter, timeout, deadline)
        ):
            future.cancel()
            raise AttemptError(f"no response in {timeout:.3f} s", is_connection_lost=True)
        if future.code() != grpc.StatusCode.OK:
            raise convert_status(future)
        return response_type.FromString(future.result())

    def open_watch(self, request: api.WatchRequest) -> tuple[ResponseStream, Callable[[], None]]:
        """Returns the stream, and a function that the caller must call once after its end."""
        with self._lock:
            self._check_open()
            counts = self._watch_counts
            channels = (channel for channel in counts if counts[channel] < _MAX_CHANNEL_WATCH_COUNT)
            channel = next(channels, None) or self._create_channel()
            counts[channel] = counts.get(channel, 0) + 1
            stream = channel.unary_stream(_SERVICE_PATH + "Watch")(request.SerializeToString(), metadata=self._metadata)

        def release_channel() -> None:
            with self._lock:
                counts[channel] -= 1

        return stream, release_channel

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        for channel in self._watch_counts:
            channel.close()

    def _create_channel(self) -> grpc.Channel:
        scheme, address = self.url.split("://")
        ping_timeout_ms = int(1000 * max(self._silence_timeout / 2, _MIN_PING_TIMEOUT))
        options = [
            *_CHANNEL_OPTIONS,
            ("grpc.keepalive_time_ms", int(1000 * self._silence_timeout / 2)),
            # Which of the two applies depends on the version of gRPC.
            ("grpc.keepalive_timeout_ms", ping_timeout_ms),
            ("grpc.http2.ping_timeout_ms", ping_timeout_ms),
        ]
        if scheme == "https":
            return grpc.secure_channel(f"dns:///{address}", grpc.ssl_channel_credentials(self.credentials.ca), options)
        return grpc.insecure_channel(f"dns:///{address}", options)

    def _open_commit_stream(self, batches: Iterator[bytes]) -> Iterator[Iterable[api.CommitResult]]:
        responses = self._open_stream("CommitStream", batches)
        return (api.CommitBatchResponse.FromString(response).results for response in responses)

    def _open_bounds_stream(self, batches: Iterator[bytes]) -> Iterator[Iterable[api.GetBoundsResult]]:
        responses = self._open_stream("GetBoundsStream", batches)
        return (api.GetBoundsBatchResponse.FromString(response).results for response in responses)

    def _open_stream(self, method: str, batches: Iterator[bytes]) -> Iterator[bytes]:
        self._check_open()
        responses: Iterator[bytes] = self._channel.stream_stream(_SERVICE_PATH + method)(
            batches, metadata=self._metadata
        )
        return responses

    def _mark_lost(self) -> None:
        self.is_lost = True

    def _check_open(self) -> None:
        if self._is_closed:
            raise AttemptError("the connection was closed", "unavailable")


async def _wait_for_transfer(call: grpc.Call, waiter: Waiter[bool], timeout: float, deadline: float) -> bool | None:
    """Waits until `deadline` if the headers of the response arrive within `timeout`."""
    if await waiter.wait_for_value(timeout / 2):
        return True
    # gRPC has only a blocking way to ask for them.
    header_receiver = threading.Thread(target=call.initial_metadata, name="puckett-headers", daemon=True)
    header_receiver.start()
    is_done = await waiter.wait_for_value(timeout / 2)
    if is_done or header_receiver.is_alive():
        return is_done
    return await waiter.wait_for_value(max(deadline - time.monotonic(), 0))


def convert_status(call: grpc.Call) -> Exception:
    if call.code() == grpc.StatusCode.UNAVAILABLE and "ping timeout" in call.details():
        return AttemptError(call.details(), is_connection_lost=True)
    status = rpc_status.from_call(call)
    recorded, retry_after = None, Duration()
    for detail in status.details if status else ():
        detail.Unpack(retry_after)
        if detail.Unpack(outcome := api.Outcome()):
            recorded = convert_final_outcome(outcome)
    return convert_error(call.code().name.lower(), call.details(), convert_delay(retry_after), recorded)
