"""A scripted server, for the responses that a cluster does not produce on demand."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import grpc
from google.protobuf.duration_pb2 import Duration
from google.rpc import status_pb2  # type: ignore[import-untyped]
from grpc_status import rpc_status

from puckett.v1 import store_pb2 as api

COMMITTED = api.CommitResult(outcome=api.Outcome(status=api.committed))
UNREACHABLE = api.CommitResult(outcome=api.Outcome(status=api.refused, refusal=api.unreachable))
OVERLOADED = api.CommitResult(
    outcome=api.Outcome(status=api.refused, refusal=api.overloaded, retry_after={"nanos": 300_000_000})
)

# None sends no response, and a str ends the stream with that status code.
Step = api.CommitResult | str | None


class FakeNode:
    """Answers the n-th commit with `script[n]`, and repeats the last step."""

    def __init__(self) -> None:
        self.script: list[Step] = [COMMITTED]
        self.node_list = api.ListNodesResponse(cluster_id=1)
        self.handshake_delay = 0.0
        self.handshake_retry_delays: list[float] = []
        """Each ListNodes removes the first delay, and fails as unavailable with it. 0 omits the delay."""
        self.resolved_status = api.aborted
        self.is_resolved_id_reused = False
        """Validate answers already_exists for a resolved ID."""
        self.refused_validation_count = 0
        """The number of further Validate calls that are refused."""
        self.resolve_timeouts: list[float] = []
        self._stop_event = threading.Event()
        self.commits: list[api.CommitRequest] = []
        self.commit_times: list[float] = []
        self.batch_count = 0
        self.fetch_tokens: list[bytes] = []
        self.silent_fetch_count = 0
        """The number of further Fetch calls that get no response."""
        self.work_timeouts: list[str] = []
        """The header puckett-timeout-ms of each Fetch."""
        self.resolved_ids: list[str] = []
        self.watch_positions: list[str] = []
        """The min_position of each Watch. It gets one update, whose position is the node's address."""
        self.watch_peers: list[str] = []
        """The client's address of each Watch."""
        self.watch_staleness: int | None = None
        """If it is set, each update has this staleness in seconds, and heartbeats follow the first."""
        self.watch_failure: Literal["silence", "overloaded"] | None = None
        """A Watch that begins now gets no update, as in an outage of its shard, or is refused."""
        unary_handlers: dict[str, Callable[[bytes, grpc.ServicerContext], bytes]] = {
            "ListNodes": self._handle_list_nodes,
            "Fetch": self._handle_fetch,
            "Validate": self._handle_validate,
            "ResolveOutcome": self._handle_resolve,
        }
        handlers = {name: grpc.unary_unary_rpc_method_handler(handler) for name, handler in unary_handlers.items()}
        handlers["CommitStream"] = grpc.stream_stream_rpc_method_handler(self._handle_commits)
        handlers["Watch"] = grpc.unary_stream_rpc_method_handler(self._handle_watch)
        service = grpc.method_handlers_generic_handler("puckett.v1.StoreService", handlers)
        self._server = grpc.server(ThreadPoolExecutor(32), [service], options=[("grpc.http2.max_ping_strikes", 0)])
        self.address = f"127.0.0.1:{self._server.add_insecure_port('127.0.0.1:0')}"
        self.url = f"http://{self.address}"
        self._server.start()

    def stop_server(self) -> None:
        self._stop_event.set()
        self._server.stop(None).wait()

    def _check_cluster_id(self, context: grpc.ServicerContext) -> None:
        cluster_id = dict(context.invocation_metadata()).get("puckett-cluster-id")
        if cluster_id is not None and int(cluster_id, 16) != self.node_list.cluster_id:
            context.abort(grpc.StatusCode.FAILED_PRECONDITION, "cluster ID mismatch")

    def _handle_list_nodes(self, _encoded: bytes, context: grpc.ServicerContext) -> bytes:
        self._stop_event.wait(self.handshake_delay)
        if self.handshake_retry_delays:
            status = status_pb2.Status(code=grpc.StatusCode.UNAVAILABLE.value[0], message="the handshake is refused")
            if delay := self.handshake_retry_delays.pop(0):
                status.details.add().Pack(Duration(seconds=int(delay), nanos=int(delay % 1 * 1e9)))
            context.abort_with_status(rpc_status.to_status(status))
        return self.node_list.SerializeToString()

    def _handle_validate(self, encoded: bytes, context: grpc.ServicerContext) -> bytes:
        self.refused_validation_count -= 1
        if self.refused_validation_count >= 0:
            refusal = api.Outcome(status=api.refused, refusal=api.unavailable, retry_token=b"retry")
            return api.ValidateResponse(outcome=refusal).SerializeToString()
        if api.ValidateRequest.FromString(encoded).transaction_id not in self.resolved_ids:
            return api.ValidateResponse(valid=True).SerializeToString()
        outcome = api.Outcome(status=self.resolved_status)
        if self.is_resolved_id_reused:
            status = status_pb2.Status(code=grpc.StatusCode.ALREADY_EXISTS.value[0], message="another fingerprint")
            status.details.add().Pack(outcome)
            context.abort_with_status(rpc_status.to_status(status))
        return api.ValidateResponse(outcome=outcome).SerializeToString()

    def _handle_commits(self, batches: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
        self._check_cluster_id(context)
        index = 0
        for batch in batches:
            self.batch_count += 1
            response = api.CommitBatchResponse()
            for request in api.CommitBatchRequest.FromString(batch).requests:
                step = self.script[min(len(self.commits), len(self.script) - 1)]
                self.commits.append(request)
                self.commit_times.append(time.monotonic())
                if isinstance(step, str):
                    context.abort(grpc.StatusCode[step], "the stream has ended")
                elif step is not None:
                    response.results.add(index=index).MergeFrom(step)
                index += 1
            if response.results:
                yield response.SerializeToString()

    def _handle_watch(self, encoded: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        self.watch_positions.append(api.WatchRequest.FromString(encoded).min_position)
        self.watch_peers.append(context.peer())
        if self.watch_failure == "overloaded":
            status = status_pb2.Status(code=grpc.StatusCode.UNAVAILABLE.value[0], message="overloaded")
            status.details.add().Pack(Duration(nanos=100_000_000))
            context.abort_with_status(rpc_status.to_status(status))
        if self.watch_failure is None:
            update = api.WatchUpdate(reset=True, position=self.address, staleness={"seconds": self.watch_staleness})
            yield update.SerializeToString()
            update.reset = False
            while self.watch_staleness is not None and not self._stop_event.wait(0.05):
                yield update.SerializeToString()
        self._stop_event.wait()

    def _handle_fetch(self, encoded: bytes, context: grpc.ServicerContext) -> bytes:
        self.work_timeouts.append(dict(context.invocation_metadata())["puckett-timeout-ms"])
        self.silent_fetch_count -= 1
        if self.silent_fetch_count >= 0:
            self._stop_event.wait()
        request = api.FetchRequest.FromString(encoded)
        self.fetch_tokens.append(request.token)
        rows = [api.Row(key=key) for key in request.keys]
        return api.FetchResponse(rows=rows, token=b"fetch %d" % len(self.fetch_tokens)).SerializeToString()

    def _handle_resolve(self, encoded: bytes, context: grpc.ServicerContext) -> bytes:
        self._check_cluster_id(context)
        self.resolve_timeouts.append(context.time_remaining())
        self.resolved_ids.append(api.OutcomeRequest.FromString(encoded).transaction_id)
        return api.Outcome(status=self.resolved_status).SerializeToString()
