"""The blocking client. It runs the coroutines of AsyncClient in the caller's thread, without an event loop."""

from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from typing import Self

from ._async_client import DEFAULT_FEED_MAX_BYTES, DEFAULT_PAGE_SIZE, DEFAULT_TIMEOUT, AsyncClient, connect_pool
from ._credentials import FilePath
from ._feed import FeedBatch, FeedStatus
from ._operations import Operation
from ._results import Bounds, Outcome, Row, ScanPage
from ._scheduler import BlockingScheduler, run_blocking
from ._snapshot import ActiveHold, Snapshot
from ._transaction import AsyncTransaction
from ._watch import WatchUpdate


class Transaction:
    """One run of a transaction function."""

    def __init__(self, transaction: AsyncTransaction) -> None:
        self._transaction = transaction

    def read(self, keys: Iterable[str]) -> list[Row]:
        """Reads keys in parallel. The rows are provisional: the transaction commits only if they are still current."""
        return run_blocking(self._transaction.read(keys))


class Client:
    """A client of one cluster. Share it among the threads of a process: it batches concurrent calls.

    AsyncClient documents the methods in full.
    """

    def __init__(self, client: AsyncClient) -> None:
        if not isinstance(client, AsyncClient):
            raise TypeError("create a client with Client.connect(url)")
        self._client = client

    @classmethod
    def connect(
        cls,
        seeds: str | Iterable[str],
        *,
        token: str | None = None,
        token_file: FilePath | None = None,
        ca_file: FilePath | None = None,
        timeout: float = DEFAULT_TIMEOUT,
    ) -> Self:
        """Connects to one of the seed URLs, and discovers the other nodes."""
        pool = run_blocking(connect_pool(seeds, token, token_file, ca_file, BlockingScheduler(), timeout))
        return cls(AsyncClient(pool, timeout))

    def close(self) -> None:
        """Closes the connections. Writes in progress end as unknown."""
        self._client.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def commit(
        self,
        transaction_id: str,
        operations: Sequence[Operation],
        *,
        timeout: float | None = None,
        was_unknown: bool = False,
        explain: bool = False,
        traceparent: str = "",
    ) -> Outcome:
        """Applies `operations` atomically and in order, at most once for `transaction_id`. Always check the status."""
        return run_blocking(
            self._client.commit(
                transaction_id,
                operations,
                timeout=timeout,
                was_unknown=was_unknown,
                explain=explain,
                traceparent=traceparent,
            )
        )

    def transact(
        self,
        transaction_id: str,
        function: Callable[[Transaction], Sequence[Operation]],
        *,
        fingerprint: str = "",
        timeout: float | None = None,
        was_unknown: bool = False,
        explain: bool = False,
        traceparent: str = "",
    ) -> Outcome:
        """Commits the operations that `function` returns if the rows that it read are unchanged, or else reruns it."""

        async def run_function(transaction: AsyncTransaction) -> Sequence[Operation]:
            return function(Transaction(transaction))

        return run_blocking(
            self._client.transact(
                transaction_id,
                run_function,
                fingerprint=fingerprint,
                timeout=timeout,
                was_unknown=was_unknown,
                explain=explain,
                traceparent=traceparent,
            )
        )

    def read(self, keys: Iterable[str], *, snapshot: Snapshot | None = None, timeout: float | None = None) -> list[Row]:
        """Returns one row for each key, strictly serializably or from `snapshot`."""
        return run_blocking(self._client.read(keys, snapshot=snapshot, timeout=timeout))

    def get_bounds(self, keys: Iterable[str], *, timeout: float | None = None) -> list[Bounds]:
        """Returns the lowest and highest possible value of counters. It never waits for a lock."""
        return run_blocking(self._client.get_bounds(keys, timeout=timeout))

    def scan(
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
    ) -> Iterator[Row]:
        """Yields the rows with `prefix` in key order. Only `snapshot` makes them consistent."""
        rows = self._client.scan(
            prefix,
            start_after=start_after,
            end_before=end_before,
            reverse=reverse,
            page_size=page_size,
            page_token=page_token,
            snapshot=snapshot,
            timeout=timeout,
        )
        while (row := run_blocking(anext(rows, None))) is not None:
            yield row

    def scan_page(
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
        """Returns one page of `scan`, with the token that continues it."""
        return run_blocking(
            self._client.scan_page(
                prefix,
                start_after=start_after,
                end_before=end_before,
                reverse=reverse,
                page_size=page_size,
                page_token=page_token,
                snapshot=snapshot,
                timeout=timeout,
            )
        )

    def watch(self, prefix: str, *, timeout: float | None = None) -> Generator[WatchUpdate, None, None]:
        """Yields the rows with `prefix`, which must contain a complete {tag}, and then their changes."""
        updates = self._client.watch(prefix, timeout=timeout)
        try:
            while True:
                yield run_blocking(anext(updates))
        finally:
            run_blocking(updates.aclose())

    def open_snapshot(self, *, timeout: float | None = None) -> Snapshot:
        """Opens a snapshot for `read` and `scan`. It expires a minute after its last use, or after an hour."""
        return run_blocking(self._client.open_snapshot(timeout=timeout))

    def scan_holds(self, snapshot: Snapshot, *, timeout: float | None = None) -> Iterator[ActiveHold]:
        """Yields the holds that are active in a snapshot."""
        holds = self._client.scan_holds(snapshot, timeout=timeout)
        while (hold := run_blocking(anext(holds, None))) is not None:
            yield hold

    def close_snapshot(self, snapshot: Snapshot, *, timeout: float | None = None) -> None:
        """Closes a snapshot for all its readers."""
        run_blocking(self._client.close_snapshot(snapshot, timeout=timeout))

    def delete_prefix(self, prefix: str, *, timeout: float | None = None) -> int:
        """Deletes the rows with `prefix`, in transactions of up to 1,000 rows, and returns their number."""
        return run_blocking(self._client.delete_prefix(prefix, timeout=timeout))

    def get_outcome(self, transaction_id: str, *, timeout: float | None = None) -> Outcome:
        """Returns the recorded outcome of an ID, or the non-final not_found or pending. It has no side effect."""
        return run_blocking(self._client.get_outcome(transaction_id, timeout=timeout))

    def resolve_outcome(self, transaction_id: str, *, timeout: float | None = None) -> Outcome:
        """Returns the final outcome of an ID, and aborts it if it has none."""
        return run_blocking(self._client.resolve_outcome(transaction_id, timeout=timeout))

    def create_feed(
        self,
        name: str,
        *,
        prefixes: Iterable[str] = (),
        partition_count: int = 1,
        max_bytes: int = DEFAULT_FEED_MAX_BYTES,
        timeout: float | None = None,
    ) -> None:
        """Creates a change feed of the transactions that begin afterwards. A repeated call changes nothing."""
        run_blocking(
            self._client.create_feed(
                name, prefixes=prefixes, partition_count=partition_count, max_bytes=max_bytes, timeout=timeout
            )
        )

    def delete_feed(self, name: str, *, timeout: float | None = None) -> None:
        """Deletes a feed, if it exists, and the transactions that it retains."""
        run_blocking(self._client.delete_feed(name, timeout=timeout))

    def list_feeds(self, *, timeout: float | None = None) -> list[FeedStatus]:
        """Returns the feeds in order of their names."""
        return run_blocking(self._client.list_feeds(timeout=timeout))

    def subscribe(
        self,
        name: str,
        *,
        partition: int | None = None,
        cursor: str = "",
        snapshot: Snapshot | None = None,
        stop_at_present: bool = False,
        timeout: float | None = None,
    ) -> Iterator[FeedBatch]:
        """Yields the batches of one partition of a feed after `cursor`, or after the acknowledged one."""
        batches = self._client.subscribe(
            name,
            partition=partition,
            cursor=cursor,
            snapshot=snapshot,
            stop_at_present=stop_at_present,
            timeout=timeout,
        )
        while (batch := run_blocking(anext(batches, None))) is not None:
            yield batch

    def acknowledge_feed(self, cursor: str, *, timeout: float | None = None) -> None:
        """Declares that the cursor's partition is processed up to `cursor`, so that the cluster discards that."""
        run_blocking(self._client.acknowledge_feed(cursor, timeout=timeout))
