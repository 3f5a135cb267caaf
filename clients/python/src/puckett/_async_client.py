"""The client for asyncio, which also holds the logic of the blocking one."""

import re
from collections.abc import AsyncGenerator, Iterable, Sequence
from typing import Self

from ._call import Call, WriteCall, compute_request_timeout
from ._credentials import CredentialSource, FilePath
from ._errors import AttemptError, PuckettError, UnavailableError
from ._feed import FeedBatch, FeedStatus, convert_feed_batch, convert_feed_status
from ._green_threads import adapt_to_green_threads
from ._node_pool import NodePool
from ._operations import Operation, encode_commit
from ._results import Bounds, Outcome, Row, ScanPage, convert_bounds, convert_recorded_outcome, convert_row
from ._scheduler import AsyncioScheduler, Scheduler
from ._snapshot import ActiveHold, Snapshot, convert_active_hold, get_optional_snapshot_id, get_snapshot_id
from ._transaction import AsyncTransactionFunction, run_transaction
from ._unknown_ids import UnknownIdSet
from ._validation import (
    check_int64,
    check_keys,
    check_request_size,
    check_string,
    check_timeout,
    check_watch_prefix,
    raise_invalid,
)
from ._watch import WatchReader, WatchUpdate
from .v1 import store_pb2 as api

DEFAULT_TIMEOUT = 10.0
DEFAULT_PAGE_SIZE = 1000
DEFAULT_FEED_MAX_BYTES = 1 << 30
_CONNECT_HINT = "is the cluster up? With TLS it needs an https URL and its ca.pem as ca_file"


class AsyncClient:
    """A client of one cluster. Share it among the tasks of an event loop: it batches concurrent calls.

    A `timeout` is in seconds, and limits a call with all its retries. A cancelled write is unknown.
    """

    def __init__(self, pool: NodePool, timeout: float = DEFAULT_TIMEOUT) -> None:
        if not isinstance(pool, NodePool):
            raise TypeError("create a client with await AsyncClient.connect(url)")
        self._pool = pool
        self._timeout = timeout
        self._unknown_ids = UnknownIdSet()

    @classmethod
    async def connect(
        cls,
        seeds: str | Iterable[str],
        *,
        token: str | None = None,
        token_file: FilePath | None = None,
        ca_file: FilePath | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Self:
        """Connects to one of the seed URLs, which are nodes or gateways, and discovers the other nodes.

        The token is the first of `token`, `token_file` and the environment variables PUCKETT_TOKEN and
        PUCKETT_TOKEN_FILE. `ca_file` is the cluster's ca.pem. The client follows the changes of both files.
        """
        return cls(await connect_pool(seeds, token, token_file, ca_file, AsyncioScheduler(), timeout), timeout)

    def close(self) -> None:
        """Closes the connections. Writes in progress end as unknown."""
        self._pool.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def commit(
        self,
        transaction_id: str,
        operations: Sequence[Operation],
        *,
        timeout: float | None = None,
        was_unknown: bool = False,
        explain: bool = False,
        traceparent: str = "",
    ) -> Outcome:
        """Applies `operations` atomically and in order, at most once for `transaction_id`. Always check the status.

        Set `was_unknown` if a call of another client with the ID was unknown, or its result was lost.
        This call then never ends as refused. `explain` gives a committed or rejected outcome an `explanation`.
        The server logs `traceparent`, a W3C trace context, if the transaction is slow.
        """
        request = encode_commit(check_string("transaction_id", transaction_id), operations, explain, traceparent)
        call = self._start_write(transaction_id, timeout, was_unknown)
        try:
            return await call.commit_request(request)
        except PuckettError as error:
            return call.convert_to_outcome(error)

    async def transact(
        self,
        transaction_id: str,
        function: AsyncTransactionFunction,
        *,
        fingerprint: str = "",
        timeout: float | None = None,
        was_unknown: bool = False,
        explain: bool = False,
        traceparent: str = "",
    ) -> Outcome:
        """Commits the operations that `function` returns if the rows that it read are unchanged, or else reruns it.

        Its exception is raised only if those rows were current and `transaction_id` has not committed.
        `fingerprint` describes the request, such as its parameters. Without one, the outcome of an
        earlier call is a MismatchError unless its operations were equal.
        """
        check_string("transaction_id", transaction_id)
        check_string("fingerprint", fingerprint)
        check_string("traceparent", traceparent)
        call = self._start_write(transaction_id, timeout, was_unknown)
        return await run_transaction(call, fingerprint, function, explain, traceparent)

    async def read(
        self, keys: Iterable[str], *, snapshot: Snapshot | None = None, timeout: float | None = None
    ) -> list[Row]:
        """Returns one row for each key, strictly serializably or from `snapshot`."""
        request = api.ReadRequest(keys=check_keys(keys), snapshot=get_optional_snapshot_id(snapshot))
        if not request.keys:
            return []
        rows = await self._start_call(timeout).call_unary(
            "Read", request, api.ReadResponse, lambda response: response.rows
        )
        return [convert_row(row) for row in rows]

    async def get_bounds(self, keys: Iterable[str], *, timeout: float | None = None) -> list[Bounds]:
        """Returns the lowest and highest possible value of counters. It never waits for a lock."""
        batch = api.GetBoundsBatchRequest()
        if not batch.requests.add(keys=check_keys(keys)).keys:
            return []
        messages = await self._start_call(timeout).get_bounds(check_request_size(batch.SerializeToString()))
        return [convert_bounds(message) for message in messages]

    async def scan(
        self,
        prefix: str,
        *,
        start_after: str = "",
        end_before: str = "",
        reverse: bool = False,
        page_size: int = DEFAULT_PAGE_SIZE,
        page_token: str | None = None,
        snapshot: Snapshot | None = None,
        timeout: float | None = None,
    ) -> AsyncGenerator[Row, None]:
        """Yields the rows with `prefix` in key order, including all that were committed before.

        `start_after` and `end_before` are the exclusive lower and upper bound of the keys, also with `reverse`.
        Only `snapshot` makes the rows consistent. `timeout` applies to each page.
        """
        while True:
            page = await self.scan_page(
                prefix,
                start_after=start_after,
                end_before=end_before,
                reverse=reverse,
                page_size=page_size,
                page_token=page_token,
                snapshot=snapshot,
                timeout=timeout,
            )
            for row in page.rows:
                yield row
            if (page_token := page.next_page_token) is None:
                return

    async def scan_page(
        self,
        prefix: str,
        *,
        start_after: str = "",
        end_before: str = "",
        reverse: bool = False,
        page_size: int = DEFAULT_PAGE_SIZE,
        page_token: str | None = None,
        snapshot: Snapshot | None = None,
        timeout: float | None = None,
    ) -> ScanPage:
        """Returns one page of `scan`. It can be short or empty before the end.

        `page_token` is the `next_page_token` of a page with the same prefix, direction and snapshot, from any client.
        """
        if not 0 < check_int64("page_size", page_size) <= 10_000:
            raise_invalid("page_size", page_size, "1 to 10000")
        request = api.ScanRequest(
            prefix=check_string("prefix", prefix),
            start_after=check_string("start_after", start_after),
            end_before=check_string("end_before", end_before),
            reverse=bool(reverse),
            limit=page_size,
            page_token="" if page_token is None else check_string("page_token", page_token),
            snapshot=get_optional_snapshot_id(snapshot),
        )
        page = await self._start_call(timeout).call_unary("Scan", request, api.ScanResponse, lambda page: page)
        return ScanPage([convert_row(row) for row in page.rows], page.next_page_token or None)

    async def watch(self, prefix: str, *, timeout: float | None = None) -> AsyncGenerator[WatchUpdate, None]:
        """Yields the rows with `prefix`, which must contain a complete {tag}, and then their changes.

        It yields at most ten times a second, lags behind commits, never goes back, and continues through failures.
        `timeout` applies to each update, from when it is due. Each watch occupies a thread.
        """
        reader = WatchReader(self._pool, check_watch_prefix(prefix), self._get_timeout(timeout))
        try:
            while True:
                yield await reader.read_update()
        finally:
            reader.close_streams()

    async def open_snapshot(self, *, timeout: float | None = None) -> Snapshot:
        """Opens a snapshot for `read` and `scan`. It expires a minute after its last use, or after an hour."""
        return await self._start_call(timeout).call_unary(
            "OpenSnapshot",
            api.OpenSnapshotRequest(),
            api.OpenSnapshotResponse,
            lambda response: Snapshot(response.snapshot, response.timestamp),
        )

    async def scan_holds(self, snapshot: Snapshot, *, timeout: float | None = None) -> AsyncGenerator[ActiveHold, None]:
        """Yields the holds that are active in a snapshot. A reconciliation adds their reversals to the rows."""
        request = api.ScanHoldsRequest(snapshot=get_snapshot_id(snapshot))
        while True:
            call = self._start_call(timeout)
            page = await call.call_unary("ScanHolds", request, api.ScanHoldsResponse, lambda page: page)
            for hold in page.holds:
                yield convert_active_hold(hold)
            if not page.next_page_token:
                return
            request.page_token = page.next_page_token

    async def close_snapshot(self, snapshot: Snapshot, *, timeout: float | None = None) -> None:
        """Closes a snapshot for all its readers."""
        request = api.CloseSnapshotRequest(snapshot=get_snapshot_id(snapshot))
        await self._start_call(timeout).call_unary("CloseSnapshot", request, api.CloseSnapshotResponse, lambda _: None)

    async def delete_prefix(self, prefix: str, *, timeout: float | None = None) -> int:
        """Deletes the rows with `prefix`, and returns their number, which omits a page whose response was lost.

        Atomicity and `timeout` apply to each page of up to 1,000 rows. After an exception, call it again.
        """
        request = api.DeletePrefixRequest(prefix=check_string("prefix", prefix))
        deleted_count = 0
        while True:
            page = await self._start_call(timeout).call_unary(
                "DeletePrefix", request, api.DeletePrefixResponse, lambda page: page
            )
            deleted_count += page.deleted_count
            if not page.next_page_token:
                return deleted_count
            request.page_token = page.next_page_token

    async def get_outcome(self, transaction_id: str, *, timeout: float | None = None) -> Outcome:
        """Returns the recorded outcome of an ID, or the non-final not_found or pending. It has no side effect."""
        request = api.OutcomeRequest(transaction_id=check_string("transaction_id", transaction_id))
        return await self._start_call(timeout).call_unary("GetOutcome", request, api.Outcome, convert_recorded_outcome)

    async def resolve_outcome(self, transaction_id: str, *, timeout: float | None = None) -> Outcome:
        """Returns the final outcome of an ID, and aborts it if it has none. At the deadline it is unknown."""
        call = self._start_write(check_string("transaction_id", transaction_id), timeout, was_unknown=False)
        try:
            return await call.resolve_outcome()
        except UnavailableError as error:
            return call.report_unknown(error)

    async def create_feed(
        self,
        name: str,
        *,
        prefixes: Iterable[str] = (),
        partition_count: int = 1,
        max_bytes: int = DEFAULT_FEED_MAX_BYTES,
        timeout: float | None = None,
    ) -> None:
        """Creates a change feed of the transactions that begin afterwards. A repeated call changes nothing.

        With `prefixes` it has only those that write a key with one of them. `partition_count` consumers
        divide it. It expires when the unacknowledged records of one shard exceed `max_bytes`.
        """
        request = api.Feed(
            name=check_string("name", name),
            prefixes=check_keys(prefixes),
            partition_count=_check_partition("partition_count", partition_count),
            max_bytes=check_int64("max_bytes", max_bytes),
        )
        await self._start_call(timeout).call_unary("CreateFeed", request, api.CreateFeedResponse, lambda _: None)

    async def delete_feed(self, name: str, *, timeout: float | None = None) -> None:
        """Deletes a feed, if it exists, and the transactions that it retains."""
        request = api.DeleteFeedRequest(name=check_string("name", name))
        call = self._start_call(timeout)
        feeds = await call.call_unary("ListFeeds", api.ListFeedsRequest(), api.ListFeedsResponse, lambda it: it.feeds)
        # With the ID, an attempt that arrives late cannot delete a later feed.
        request.id = next((status.id for status in feeds if status.feed.name == name), 0)
        if request.id:
            await call.call_unary("DeleteFeed", request, api.DeleteFeedResponse, lambda _: None)

    async def list_feeds(self, *, timeout: float | None = None) -> list[FeedStatus]:
        """Returns the feeds in order of their names."""
        call = self._start_call(timeout)
        feeds = await call.call_unary("ListFeeds", api.ListFeedsRequest(), api.ListFeedsResponse, lambda it: it.feeds)
        return [convert_feed_status(feed) for feed in feeds]

    async def subscribe(
        self,
        name: str,
        *,
        partition: int | None = None,
        cursor: str = "",
        snapshot: Snapshot | None = None,
        stop_at_present: bool = False,
        timeout: float | None = None,
    ) -> AsyncGenerator[FeedBatch, None]:
        """Yields the batches of a feed after `cursor`, or after the acknowledged one, and continues through failures.

        `partition` counts from 1, and is required if the feed has several. With `stop_at_present` it ends
        once every earlier commit has been delivered. `timeout` applies to each request. Without `cursor`,
        `snapshot` starts with exactly the transactions that it lacks. It must be younger than the feed.
        """
        request = api.ReadFeedRequest(name=check_string("name", name), cursor=check_string("cursor", cursor))
        request.snapshot = get_optional_snapshot_id(snapshot)
        if partition is not None:
            request.partition = _check_partition("partition", partition)
        while True:
            batch = await self._start_call(timeout).call_unary("ReadFeed", request, api.FeedBatch, lambda batch: batch)
            if batch.cursor != request.cursor:
                yield convert_feed_batch(batch)
            if stop_at_present and batch.reached_present:
                return
            request.cursor, request.continuation = batch.cursor, batch.continuation

    async def acknowledge_feed(self, cursor: str, *, timeout: float | None = None) -> None:
        """Declares that the cursor's partition is processed up to `cursor`, so that the cluster discards that."""
        request, call = api.AcknowledgeFeedRequest(cursor=check_string("cursor", cursor)), self._start_call(timeout)
        await call.call_unary("AcknowledgeFeed", request, api.AcknowledgeFeedResponse, lambda _: None)

    def _start_call(self, timeout: float | None) -> Call:
        return Call(self._pool, self._get_timeout(timeout))

    def _start_write(self, transaction_id: str, timeout: float | None, was_unknown: bool) -> WriteCall:
        return WriteCall(self._pool, self._get_timeout(timeout), transaction_id, self._unknown_ids, was_unknown)

    def _get_timeout(self, timeout: float | None) -> float:
        return self._timeout if timeout is None else check_timeout(timeout)


async def connect_pool(
    seeds: str | Iterable[str],
    token: str | None,
    token_file: FilePath | None,
    ca_file: FilePath | None,
    scheduler: Scheduler,
    timeout: float,
) -> NodePool:
    urls = [_parse_seed(seed, ca_file is not None) for seed in ([seeds] if isinstance(seeds, str) else seeds)]
    if not urls:
        raise_invalid("seeds", seeds, "at least one URL")
    adapt_to_green_threads()
    timeout = check_timeout(timeout)
    pool = NodePool(urls, CredentialSource(token, token_file, ca_file), scheduler, compute_request_timeout(timeout))
    try:
        await Call(pool, timeout).connect_pool()
    except BaseException as error:
        pool.close()
        if isinstance(error, AttemptError):
            raise UnavailableError(f"{error} ({_CONNECT_HINT})", "unreachable") from None
        raise
    return pool


def _check_partition(name: str, value: int) -> int:
    return value if 0 < check_int64(name, value) < 2**31 else raise_invalid(name, value, "1 to 2^31-1")


def _parse_seed(seed: str, has_ca_file: bool) -> str:
    if not re.fullmatch(r"https?://[^/?#@\s]+:\d+/?", check_string("seed", seed)):
        raise_invalid("seed", seed, "http://HOST:PORT or https://HOST:PORT")
    if has_ca_file and seed.startswith("http:"):
        raise_invalid("seed", seed, "https://HOST:PORT, because ca_file is set")
    return seed.rstrip("/")
