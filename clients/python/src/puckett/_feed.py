"""The types of change feeds, and their conversion from protobuf messages."""

from dataclasses import dataclass
from datetime import datetime
from typing import Literal, cast

from ._feed_operation import FeedOperation, convert_operation
from ._results import Selection, convert_commit_time, convert_selections
from .v1 import store_pb2 as api

FeedState = Literal["active", "expired", "incomplete"]


@dataclass(frozen=True, slots=True)
class FeedStatus:
    name: str
    prefixes: list[str]
    partition_count: int
    max_bytes: int
    state: FeedState
    unacknowledged_bytes: int
    """The highest among the shards."""


@dataclass(frozen=True, slots=True)
class FeedTransaction:
    transaction_id: str
    timestamp: int
    operations: list[FeedOperation]
    selections: tuple[Selection, ...] = ()
    commit_time: datetime | None = None
    """These are as in its Outcome."""


@dataclass(frozen=True, slots=True)
class FeedBatch:
    """Exactly the transactions of one partition between two checkpoints, in timestamp order. There may be none."""

    transactions: list[FeedTransaction]
    cursor: str
    """Resumes the feed after this batch."""


def convert_feed_status(message: api.FeedStatus) -> FeedStatus:
    feed, state = message.feed, cast("FeedState", api.FeedState.Name(message.state).removeprefix("feed_"))
    return FeedStatus(
        feed.name, list(feed.prefixes), feed.partition_count, feed.max_bytes, state, message.unacknowledged_bytes
    )


def convert_feed_batch(message: api.FeedBatch) -> FeedBatch:
    transactions = [
        FeedTransaction(
            item.transaction_id,
            item.timestamp,
            [convert_operation(step) for step in item.operations],
            convert_selections(item),
            convert_commit_time(item),
        )
        for item in message.transactions
    ]
    return FeedBatch(transactions, message.cursor)
