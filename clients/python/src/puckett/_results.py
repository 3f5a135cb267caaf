"""The types that calls return, and their conversion from protobuf messages."""

from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Literal, NoReturn, cast

from google.protobuf.duration_pb2 import Duration

from ._errors import AttemptError
from ._feed_operation import FeedOperation, Version, convert_operation
from .v1 import store_pb2 as api

Status = Literal["committed", "rejected", "aborted", "refused", "unknown", "not_found", "pending"]
Refusal = Literal["conflict", "overloaded", "timeout", "unavailable", "unreachable", "in_doubt", "disk_full"]
FailureReason = Literal[
    "below_minimum",
    "above_maximum",
    "row_absent",
    "row_exists",
    "version_mismatch",
    "not_counter",
    "hold_not_found",
    "hold_confirmed",
    "hold_released",
    "hold_expired",
    "counter_replaced",
    "no_candidate",
    "bits_not_set",
    "not_bytes",
    "row_too_large",
    "unit_out_of_range",
    "row_replaced",
]
HoldState = Literal["active", "confirmed", "released", "expired", "ending"]


@dataclass(frozen=True, slots=True)
class Failure:
    """The operation whose bound or check failed."""

    key: str
    """For a reason that starts with hold_, this is the ID of the hold."""
    reason: FailureReason
    operation_index: int


@dataclass(frozen=True, slots=True)
class FailedReversal:
    """A change that the expiry of a hold could not make."""

    key: str
    delta: int
    reason: FailureReason
    operation: FeedOperation | None = None
    """The release_bits or delete that failed, in which case `delta` is 0."""


@dataclass(frozen=True, slots=True)
class Selection:
    """What the store chose for a `claim_bits`, `claim_units` or `add_first`, which has no units."""

    operation_index: int
    key: str
    units: tuple[int, ...]


@dataclass(frozen=True, slots=True)
class Explanation:
    """Divides the time from the server's start of a commit to its outcome into consecutive stages, in seconds."""

    client: float
    """In the API server: its queue, the search for a leader, and earlier requests."""
    admission: float
    """In the coordinator's queue."""
    lock: float
    """The wait for the coordinator's own rows, at their locks or on its disk."""
    vote: float
    """The wait for the other shards: their locks, disks and logs."""
    decision: float
    """The rest: the coordinator's log, and the network."""
    blocking_key: str
    """The last key that the transaction waited for, or empty."""
    coordinator: int
    """The shard that coordinated the last request."""


@dataclass(frozen=True, slots=True)
class HoldStatus:
    """The state of a committed hold. With ending, its confirmation, release or expiry is undecided."""

    state: HoldState
    deadline: datetime | None
    """None once the hold is confirmed or released."""
    failed_reversals: tuple[FailedReversal, ...]


@dataclass(frozen=True, slots=True)
class Outcome:
    """The result of a transaction. Only committed, rejected and aborted are final.

    With refused, this call had no effect. With unknown, it may have committed or may still commit.
    After either, repeat it with the same ID, or call `resolve_outcome`. Only `get_outcome` returns
    not_found and pending.
    """

    status: Status
    duplicate: bool = False
    """An earlier request with the ID recorded the outcome. That can be a retried request of the same call."""
    rerun: bool = False
    """The outcome is that of an earlier run of a transaction function, whose operations may have differed."""
    failure: Failure | None = None
    """Set for rejected."""
    restore_point: datetime | None = None
    """Set in a restored cluster whose source may have committed the ID, or confirmed the hold, after this time."""
    refusal: Refusal | None = None
    """Set for refused."""
    retry_after: float = 0
    """The delay in seconds that an overloaded cluster asks for."""
    detail: str = ""
    """The last failure of a call that ended as refused or unknown."""
    hold: HoldStatus | None = None
    """Set by `get_outcome` for a committed hold."""
    id_checked: bool = False
    """Set for refused if the ID's shard has confirmed, during the call, that the ID has no outcome."""
    selections: tuple[Selection, ...] = ()
    """Set for committed: one for each operation with a choice, in their order. Every answer for the ID has the same."""
    commit_time: datetime | None = field(default=None, compare=False)
    """Set for committed: the wall clock of the coordinating node. It orders nothing."""
    explanation: Explanation | None = field(default=None, compare=False)
    """Set for committed and rejected, if the call had `explain`."""

    def __bool__(self) -> NoReturn:
        raise TypeError("an Outcome has no truth value; compare its status")


@dataclass(frozen=True, slots=True)
class Bounds:
    """The range of a counter over all outcomes of its undecided transactions."""

    key: str
    lowest: int | None
    """None if the row is a counter in no outcome, like `highest`."""
    highest: int | None
    may_be_missing: bool
    """The row is absent or a bytes row in at least one outcome."""


@dataclass(frozen=True, slots=True)
class Row:
    """The content of one key."""

    key: str
    value: int | str | bytes | None
    """An int for a counter, a str for valid UTF-8, and otherwise bytes. None if the row is absent."""
    version: Version | None = None
    """None if the row is absent, or was read in a transaction function."""
    min: int | None = None
    max: int | None = None
    """The bounds of a counter. `max` is None for an unbounded one."""

    @property
    def exists(self) -> bool:
        return self.value is not None

    def get_counter(self) -> int:
        """Raises TypeError unless the row is a counter."""
        return self.value if isinstance(self.value, int) else self._raise_type_error("a counter")

    def get_text(self) -> str:
        """Raises TypeError unless the row is valid UTF-8."""
        return self.value if isinstance(self.value, str) else self._raise_type_error("UTF-8 text")

    def get_bytes(self) -> bytes:
        """Raises TypeError if the row is absent or a counter."""
        if isinstance(self.value, str):
            return self.value.encode()
        return self.value if isinstance(self.value, bytes) else self._raise_type_error("a bytes row")

    def _raise_type_error(self, expected: str) -> NoReturn:
        kind = "a counter" if isinstance(self.value, int) else "a bytes row"
        raise TypeError(f"row {self.key!r} is {kind if self.exists else 'absent'}, expected {expected}")


@dataclass(frozen=True, slots=True)
class ScanPage:
    rows: list[Row]
    next_page_token: str | None
    """None on the last page."""


def convert_selections(message: api.Outcome | api.FeedTransaction) -> tuple[Selection, ...]:
    return tuple(Selection(item.operation_index, item.key, tuple(item.units)) for item in message.selections)


def convert_commit_time(message: api.Outcome | api.FeedTransaction) -> datetime | None:
    # This is several times as fast as ToDatetime, and exact for milliseconds.
    instant = message.commit_time
    return datetime.fromtimestamp(instant.seconds + instant.nanos / 1e9, UTC) if instant.seconds else None


def convert_row(message: api.Row) -> Row:
    fields = message.version
    version = Version(fields.timestamp, fields.delta_count, fields.cluster_id) if message.HasField("version") else None
    kind = message.WhichOneof("content")
    if kind == "counter":
        counter = message.counter
        return Row(message.key, counter.value, version, counter.min, counter.max if counter.HasField("max") else None)
    return Row(message.key, getattr(message, kind) if kind else None, version)


def convert_bounds(message: api.Bounds) -> Bounds:
    lowest, highest = (message.lowest, message.highest) if message.HasField("lowest") else (None, None)
    return Bounds(message.key, lowest, highest, message.may_be_missing)


def convert_delay(delay: Duration) -> float:
    return delay.ToNanoseconds() / 1e9


def convert_refusal(
    message: api.Outcome | api.FetchResponse, retry_token: bytes, is_id_checked: bool = False
) -> AttemptError:
    refusal = cast("Refusal", api.RefusalReason.Name(message.refusal))
    retry_after = convert_delay(message.retry_after)
    return AttemptError(
        f"refused: {refusal}", refusal, retry_after=retry_after, retry_token=retry_token, is_id_checked=is_id_checked
    )


def convert_final_outcome(message: api.Outcome) -> Outcome:
    """Raises AttemptError unless the status is final."""
    status = message.status
    if status == api.committed:
        return Outcome(
            "committed",
            message.duplicate,
            message.rerun,
            selections=convert_selections(message),
            commit_time=convert_commit_time(message),
            explanation=_convert_explanation(message),
        )
    if status == api.rejected:
        reason = cast("FailureReason", api.FailureReason.Name(message.failure.reason))
        failure = Failure(message.failure.key, reason, message.failure.operation_index)
        return Outcome(
            "rejected",
            message.duplicate,
            message.rerun,
            failure,
            _convert_restore_point(message),
            explanation=_convert_explanation(message),
        )
    if status == api.aborted:
        return Outcome("aborted", restore_point=_convert_restore_point(message))
    if status == api.refused:
        error = convert_refusal(message, message.retry_token, message.id_checked)
        error.restore_point = _convert_restore_point(message)
        raise error
    raise AttemptError("the node could not determine the outcome", retry_after=convert_delay(message.retry_after))


def convert_recorded_outcome(message: api.Outcome) -> Outcome:
    if message.HasField("hold_state"):
        return Outcome(
            "committed",
            hold=_convert_hold(message),
            restore_point=_convert_restore_point(message),
            selections=convert_selections(message),
            commit_time=convert_commit_time(message),
        )
    if message.status not in (api.not_found, api.pending):
        return convert_final_outcome(message)
    return Outcome(
        "pending" if message.status == api.pending else "not_found", restore_point=_convert_restore_point(message)
    )


def _convert_explanation(message: api.Outcome) -> Explanation | None:
    if not message.HasField("explanation"):
        return None
    stages = message.explanation
    return Explanation(
        convert_delay(stages.client),
        convert_delay(stages.admission),
        convert_delay(stages.lock),
        convert_delay(stages.vote),
        convert_delay(stages.decision),
        stages.blocking_key,
        stages.coordinator,
    )


def _convert_hold(message: api.Outcome) -> HoldStatus:
    deadline = message.hold.deadline.ToDatetime(UTC) if message.HasField("hold") else None
    failed_reversals = tuple(
        FailedReversal(
            failed.key,
            failed.delta,
            cast("FailureReason", api.FailureReason.Name(failed.reason)),
            convert_operation(failed.operation) if failed.HasField("operation") else None,
        )
        for failed in message.hold.failed_reversals
    )
    return HoldStatus(cast("HoldState", api.Hold.State.Name(message.hold_state)), deadline, failed_reversals)


def _convert_restore_point(message: api.Outcome) -> datetime | None:
    return message.restore_point.ToDatetime(UTC) if message.HasField("restore_point") else None
