"""The types of change feeds, and their conversion from protobuf messages."""

from dataclasses import dataclass
from typing import Literal, cast

from ._results import Version, convert_delay
from .v1 import store_pb2 as api

FeedState = Literal["active", "expired", "incomplete"]
OperationKind = Literal[
    "put",
    "put_counter",
    "add",
    "set_bounds",
    "delete",
    "check_exists",
    "check_absent",
    "check_version",
    "hold",
    "extend_hold",
    "confirm_hold",
    "release_hold",
    "expire_hold",
]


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
class FeedOperation:
    """An operation of a committed transaction, with the arguments of the function that creates it."""

    kind: OperationKind
    key: str
    """Empty for a hold. For its extension or end this is the hold's ID, and a reversal follows as additions."""
    value: str | bytes | int | None = None
    delta: int = 0
    create: bool = False
    min: int | None = None
    max: int | None = None
    keep_min: bool = False
    keep_max: bool = False
    version: Version | None = None
    timeout: float = 0


@dataclass(frozen=True, slots=True)
class FeedTransaction:
    transaction_id: str
    timestamp: int
    operations: list[FeedOperation]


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
        FeedTransaction(item.transaction_id, item.timestamp, [_convert_operation(step) for step in item.operations])
        for item in message.transactions
    ]
    return FeedBatch(transactions, message.cursor)


def _convert_operation(message: api.Operation) -> FeedOperation:
    kind = message.WhichOneof("kind")
    if kind is None:
        raise TypeError("the feed has an operation that this client does not know; upgrade the client")
    if kind == "check":
        return _convert_check(message.check)
    if kind == "hold":
        return FeedOperation(kind, "", timeout=convert_delay(message.hold.timeout))
    if kind == "extend_hold":
        extension = message.extend_hold
        return FeedOperation(kind, extension.transaction_id, timeout=convert_delay(extension.timeout))
    if kind.endswith("_hold"):
        return FeedOperation(kind, getattr(message, kind).transaction_id)
    arguments = {field.name.removeprefix("binary_"): value for field, value in getattr(message, kind).ListFields()}
    if kind == "put_counter":
        arguments = {"value": 0, "min": 0} | arguments
    return FeedOperation(kind, **arguments)


def _convert_check(check: api.Check) -> FeedOperation:
    if not check.HasField("version"):
        return FeedOperation("check_exists" if check.exists else "check_absent", check.key)
    version = Version(check.version.timestamp, check.version.delta_count, check.version.cluster_id)
    return FeedOperation("check_version", check.key, version=version)
