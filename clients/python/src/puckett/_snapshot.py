"""The handle of a snapshot."""

from dataclasses import dataclass

from ._validation import raise_invalid


@dataclass(frozen=True, slots=True)
class Snapshot:
    """The rows of all shards after exactly the commits below `timestamp`. Any client of the cluster can read it."""

    id: str
    timestamp: int


def get_snapshot_id(snapshot: Snapshot) -> str:
    if not isinstance(snapshot, Snapshot) or not snapshot.id:
        raise_invalid("snapshot", snapshot, "the result of open_snapshot")
    return snapshot.id


def get_optional_snapshot_id(snapshot: Snapshot | None) -> str:
    return "" if snapshot is None else get_snapshot_id(snapshot)
