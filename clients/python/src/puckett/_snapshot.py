"""Snapshots and their holds."""

from dataclasses import dataclass
from datetime import UTC, datetime

from ._feed_operation import FeedOperation, convert_operation
from ._validation import raise_invalid
from .v1 import store_pb2 as api


@dataclass(frozen=True, slots=True)
class Snapshot:
    """The rows of all shards after exactly the commits below `timestamp`. Any client of the cluster can read it."""

    id: str
    timestamp: int


@dataclass(frozen=True, slots=True)
class ActiveHold:
    """A hold that has not ended in a snapshot. `reversal` is what a release or expiry would add to each key."""

    transaction_id: str
    deadline: datetime
    reversal: dict[str, int]
    other_reversals: tuple[FeedOperation, ...] = ()
    """The rest of the reversal: a release_bits for each claim, and a delete for each held put."""


def convert_active_hold(message: api.ActiveHold) -> ActiveHold:
    reversal = {addition.key: addition.delta for addition in message.reversal}
    other_reversals = tuple(convert_operation(operation) for operation in message.other_reversals)
    return ActiveHold(message.transaction_id, message.deadline.ToDatetime(UTC), reversal, other_reversals)


def get_snapshot_id(snapshot: Snapshot) -> str:
    if not isinstance(snapshot, Snapshot) or not snapshot.id:
        raise_invalid("snapshot", snapshot, "the result of open_snapshot")
    return snapshot.id


def get_optional_snapshot_id(snapshot: Snapshot | None) -> str:
    return "" if snapshot is None else get_snapshot_id(snapshot)
