"""A scripted server, for the responses that a cluster does not produce on demand."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc

from puckett.v1 import store_pb2 as api

COMMITTED = api.CommitResult(outcome=api.Outcome(status=api.committed))
UNKNOWN = api.CommitResult(outcome=api.Outcome(status=api.unknown))
UNREACHABLE = api.CommitResult(outcome=api.Outcome(status=api.refused, refusal=api.unreachable))
CONFLICT = api.CommitResult(outcome=api.Outcome(status=api.refused, refusal=api.conflict, retry_token=b"retry"))
OVERLOADED = api.CommitResult(
    outcome=api.Outcome(status=api.refused, refusal=api.overloaded, retry_after={"nanos": 300_000_000})
)
DENIED = api.CommitResult(error=api.Error(code="unauthenticated", message="the token has changed"))
INTERNAL = api.CommitResult(error=api.Error(code="internal", message="failure"))

# None sends no response, and a str ends the stream with that status code.
Step = api.CommitResult | str | None


class FakeNode:
    """Answers the n-th commit with `script[n]`, and repeats the last step."""

    def __init__(self) -> None:
        self.script: list[Step] = [COMMITTED]
        self.node_list = api.ListNodesResponse(cluster_id=1)
        self.resolved_status = api.aborted
        self.commits: list[api.CommitRequest] = []
        self.commit_times: list[float] = []
        self.batch_count = 0
        self.fetch_tokens: list[bytes] = []
        self.resolved_ids: list[str] = []
        unary_handlers: dict[str, Callable[[bytes], bytes]] = {
            "ListNodes": lambda _: self.node_list.SerializeToString(),
            "Fetch": self._handle_fetch,
            "Validate": lambda _: api.ValidateResponse(valid=True).SerializeToString(),
            "ResolveOutcome": self._handle_resolve,
        }
        handlers = {
            name: grpc.unary_unary_rpc_method_handler(lambda request, _, handler=handler: handler(request))
            for name, handler in unary_handlers.items()
        }
        handlers["CommitStream"] = grpc.stream_stream_rpc_method_handler(self._handle_commits)
        service = grpc.method_handlers_generic_handler("puckett.v1.StoreService", handlers)
        self._server = grpc.server(ThreadPoolExecutor(), [service])
        self.address = f"127.0.0.1:{self._server.add_insecure_port('127.0.0.1:0')}"
        self.url = f"http://{self.address}"
        self._server.start()

    def stop_server(self) -> None:
        self._server.stop(None).wait()

    def _handle_commits(self, batches: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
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

    def _handle_fetch(self, encoded: bytes) -> bytes:
        request = api.FetchRequest.FromString(encoded)
        self.fetch_tokens.append(request.token)
        rows = [api.Row(key=key) for key in request.keys]
        return api.FetchResponse(rows=rows, token=b"fetch %d" % len(self.fetch_tokens)).SerializeToString()

    def _handle_resolve(self, encoded: bytes) -> bytes:
        self.resolved_ids.append(api.OutcomeRequest.FromString(encoded).transaction_id)
        return api.Outcome(status=self.resolved_status).SerializeToString()
