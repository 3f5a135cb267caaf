from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Status(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    status_unspecified: _ClassVar[Status]
    committed: _ClassVar[Status]
    rejected: _ClassVar[Status]
    aborted: _ClassVar[Status]
    refused: _ClassVar[Status]
    unknown: _ClassVar[Status]
    not_found: _ClassVar[Status]
    pending: _ClassVar[Status]

class FailureReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    failure_unspecified: _ClassVar[FailureReason]
    below_minimum: _ClassVar[FailureReason]
    above_maximum: _ClassVar[FailureReason]
    row_absent: _ClassVar[FailureReason]
    row_exists: _ClassVar[FailureReason]
    version_mismatch: _ClassVar[FailureReason]
    not_counter: _ClassVar[FailureReason]
    hold_not_found: _ClassVar[FailureReason]
    hold_confirmed: _ClassVar[FailureReason]
    hold_released: _ClassVar[FailureReason]
    hold_expired: _ClassVar[FailureReason]
    counter_replaced: _ClassVar[FailureReason]
    no_candidate: _ClassVar[FailureReason]
    bits_not_set: _ClassVar[FailureReason]
    not_bytes: _ClassVar[FailureReason]
    row_too_large: _ClassVar[FailureReason]
    unit_out_of_range: _ClassVar[FailureReason]
    row_replaced: _ClassVar[FailureReason]

class RefusalReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    refusal_unspecified: _ClassVar[RefusalReason]
    conflict: _ClassVar[RefusalReason]
    overloaded: _ClassVar[RefusalReason]
    timeout: _ClassVar[RefusalReason]
    unavailable: _ClassVar[RefusalReason]
    unreachable: _ClassVar[RefusalReason]
    in_doubt: _ClassVar[RefusalReason]
    disk_full: _ClassVar[RefusalReason]

class FeedState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    feed_state_unspecified: _ClassVar[FeedState]
    feed_active: _ClassVar[FeedState]
    feed_expired: _ClassVar[FeedState]
    feed_incomplete: _ClassVar[FeedState]
status_unspecified: Status
committed: Status
rejected: Status
aborted: Status
refused: Status
unknown: Status
not_found: Status
pending: Status
failure_unspecified: FailureReason
below_minimum: FailureReason
above_maximum: FailureReason
row_absent: FailureReason
row_exists: FailureReason
version_mismatch: FailureReason
not_counter: FailureReason
hold_not_found: FailureReason
hold_confirmed: FailureReason
hold_released: FailureReason
hold_expired: FailureReason
counter_replaced: FailureReason
no_candidate: FailureReason
bits_not_set: FailureReason
not_bytes: FailureReason
row_too_large: FailureReason
unit_out_of_range: FailureReason
row_replaced: FailureReason
refusal_unspecified: RefusalReason
conflict: RefusalReason
overloaded: RefusalReason
timeout: RefusalReason
unavailable: RefusalReason
unreachable: RefusalReason
in_doubt: RefusalReason
disk_full: RefusalReason
feed_state_unspecified: FeedState
feed_active: FeedState
feed_expired: FeedState
feed_incomplete: FeedState

class CommitRequest(_message.Message):
    __slots__ = ("transaction_id", "operations", "token", "min_timestamp", "hold", "explain", "traceparent")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    EXPLAIN_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    token: bytes
    min_timestamp: int
    hold: Hold
    explain: bool
    traceparent: str
    def __init__(self, transaction_id: _Optional[str] = ..., operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., token: _Optional[bytes] = ..., min_timestamp: _Optional[int] = ..., hold: _Optional[_Union[Hold, _Mapping]] = ..., explain: bool = ..., traceparent: _Optional[str] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ("put", "put_counter", "add", "delete", "check", "set_bounds", "confirm_hold", "release_hold", "hold", "expire_hold", "extend_hold", "claim_bits", "release_bits", "add_first")
    PUT_FIELD_NUMBER: _ClassVar[int]
    PUT_COUNTER_FIELD_NUMBER: _ClassVar[int]
    ADD_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    CHECK_FIELD_NUMBER: _ClassVar[int]
    SET_BOUNDS_FIELD_NUMBER: _ClassVar[int]
    CONFIRM_HOLD_FIELD_NUMBER: _ClassVar[int]
    RELEASE_HOLD_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    EXPIRE_HOLD_FIELD_NUMBER: _ClassVar[int]
    EXTEND_HOLD_FIELD_NUMBER: _ClassVar[int]
    CLAIM_BITS_FIELD_NUMBER: _ClassVar[int]
    RELEASE_BITS_FIELD_NUMBER: _ClassVar[int]
    ADD_FIRST_FIELD_NUMBER: _ClassVar[int]
    put: Put
    put_counter: PutCounter
    add: Add
    delete: Delete
    check: Check
    set_bounds: SetBounds
    confirm_hold: HoldEnd
    release_hold: HoldEnd
    hold: Hold
    expire_hold: HoldEnd
    extend_hold: HoldExtension
    claim_bits: ClaimBits
    release_bits: ReleaseBits
    add_first: AddFirst
    def __init__(self, put: _Optional[_Union[Put, _Mapping]] = ..., put_counter: _Optional[_Union[PutCounter, _Mapping]] = ..., add: _Optional[_Union[Add, _Mapping]] = ..., delete: _Optional[_Union[Delete, _Mapping]] = ..., check: _Optional[_Union[Check, _Mapping]] = ..., set_bounds: _Optional[_Union[SetBounds, _Mapping]] = ..., confirm_hold: _Optional[_Union[HoldEnd, _Mapping]] = ..., release_hold: _Optional[_Union[HoldEnd, _Mapping]] = ..., hold: _Optional[_Union[Hold, _Mapping]] = ..., expire_hold: _Optional[_Union[HoldEnd, _Mapping]] = ..., extend_hold: _Optional[_Union[HoldExtension, _Mapping]] = ..., claim_bits: _Optional[_Union[ClaimBits, _Mapping]] = ..., release_bits: _Optional[_Union[ReleaseBits, _Mapping]] = ..., add_first: _Optional[_Union[AddFirst, _Mapping]] = ...) -> None: ...

class Hold(_message.Message):
    __slots__ = ("timeout",)
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        state_unspecified: _ClassVar[Hold.State]
        active: _ClassVar[Hold.State]
        confirmed: _ClassVar[Hold.State]
        released: _ClassVar[Hold.State]
        expired: _ClassVar[Hold.State]
        ending: _ClassVar[Hold.State]
    state_unspecified: Hold.State
    active: Hold.State
    confirmed: Hold.State
    released: Hold.State
    expired: Hold.State
    ending: Hold.State
    TIMEOUT_FIELD_NUMBER: _ClassVar[int]
    timeout: _duration_pb2.Duration
    def __init__(self, timeout: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class HoldEnd(_message.Message):
    __slots__ = ("transaction_id",)
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    def __init__(self, transaction_id: _Optional[str] = ...) -> None: ...

class HoldExtension(_message.Message):
    __slots__ = ("transaction_id", "timeout")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    timeout: _duration_pb2.Duration
    def __init__(self, transaction_id: _Optional[str] = ..., timeout: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class HoldDetails(_message.Message):
    __slots__ = ("deadline", "expiry_time", "failed_reversals")
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    EXPIRY_TIME_FIELD_NUMBER: _ClassVar[int]
    FAILED_REVERSALS_FIELD_NUMBER: _ClassVar[int]
    deadline: _timestamp_pb2.Timestamp
    expiry_time: _timestamp_pb2.Timestamp
    failed_reversals: _containers.RepeatedCompositeFieldContainer[FailedReversal]
    def __init__(self, deadline: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., expiry_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., failed_reversals: _Optional[_Iterable[_Union[FailedReversal, _Mapping]]] = ...) -> None: ...

class FailedReversal(_message.Message):
    __slots__ = ("key", "delta", "reason", "operation")
    KEY_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    OPERATION_FIELD_NUMBER: _ClassVar[int]
    key: str
    delta: int
    reason: FailureReason
    operation: Operation
    def __init__(self, key: _Optional[str] = ..., delta: _Optional[int] = ..., reason: _Optional[_Union[FailureReason, str]] = ..., operation: _Optional[_Union[Operation, _Mapping]] = ...) -> None: ...

class Put(_message.Message):
    __slots__ = ("key", "value", "binary_value", "held", "with_selections")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    BINARY_VALUE_FIELD_NUMBER: _ClassVar[int]
    HELD_FIELD_NUMBER: _ClassVar[int]
    WITH_SELECTIONS_FIELD_NUMBER: _ClassVar[int]
    key: str
    value: str
    binary_value: bytes
    held: bool
    with_selections: bool
    def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ..., binary_value: _Optional[bytes] = ..., held: bool = ..., with_selections: bool = ...) -> None: ...

class PutCounter(_message.Message):
    __slots__ = ("key", "value", "min", "max", "keep_min", "keep_max")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    KEEP_MIN_FIELD_NUMBER: _ClassVar[int]
    KEEP_MAX_FIELD_NUMBER: _ClassVar[int]
    key: str
    value: int
    min: int
    max: int
    keep_min: bool
    keep_max: bool
    def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ..., min: _Optional[int] = ..., max: _Optional[int] = ..., keep_min: bool = ..., keep_max: bool = ...) -> None: ...

class SetBounds(_message.Message):
    __slots__ = ("key", "min", "max")
    KEY_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    key: str
    min: int
    max: int
    def __init__(self, key: _Optional[str] = ..., min: _Optional[int] = ..., max: _Optional[int] = ...) -> None: ...

class Add(_message.Message):
    __slots__ = ("key", "delta", "create", "min", "max", "result_min", "result_max")
    KEY_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    CREATE_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    RESULT_MIN_FIELD_NUMBER: _ClassVar[int]
    RESULT_MAX_FIELD_NUMBER: _ClassVar[int]
    key: str
    delta: int
    create: bool
    min: int
    max: int
    result_min: int
    result_max: int
    def __init__(self, key: _Optional[str] = ..., delta: _Optional[int] = ..., create: bool = ..., min: _Optional[int] = ..., max: _Optional[int] = ..., result_min: _Optional[int] = ..., result_max: _Optional[int] = ...) -> None: ...

class AddFirst(_message.Message):
    __slots__ = ("keys", "delta")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[str]
    delta: int
    def __init__(self, keys: _Optional[_Iterable[str]] = ..., delta: _Optional[int] = ...) -> None: ...

class ClaimBits(_message.Message):
    __slots__ = ("keys", "unit_bits", "mask", "count", "group_size", "units")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    UNIT_BITS_FIELD_NUMBER: _ClassVar[int]
    MASK_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    GROUP_SIZE_FIELD_NUMBER: _ClassVar[int]
    UNITS_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[str]
    unit_bits: int
    mask: int
    count: int
    group_size: int
    units: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, keys: _Optional[_Iterable[str]] = ..., unit_bits: _Optional[int] = ..., mask: _Optional[int] = ..., count: _Optional[int] = ..., group_size: _Optional[int] = ..., units: _Optional[_Iterable[int]] = ...) -> None: ...

class ReleaseBits(_message.Message):
    __slots__ = ("key", "unit_bits", "mask", "units")
    KEY_FIELD_NUMBER: _ClassVar[int]
    UNIT_BITS_FIELD_NUMBER: _ClassVar[int]
    MASK_FIELD_NUMBER: _ClassVar[int]
    UNITS_FIELD_NUMBER: _ClassVar[int]
    key: str
    unit_bits: int
    mask: int
    units: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, key: _Optional[str] = ..., unit_bits: _Optional[int] = ..., mask: _Optional[int] = ..., units: _Optional[_Iterable[int]] = ...) -> None: ...

class Delete(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: str
    def __init__(self, key: _Optional[str] = ...) -> None: ...

class Check(_message.Message):
    __slots__ = ("key", "exists", "absent", "version")
    KEY_FIELD_NUMBER: _ClassVar[int]
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    ABSENT_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: str
    exists: bool
    absent: bool
    version: Version
    def __init__(self, key: _Optional[str] = ..., exists: bool = ..., absent: bool = ..., version: _Optional[_Union[Version, _Mapping]] = ...) -> None: ...

class Version(_message.Message):
    __slots__ = ("timestamp", "delta_count", "cluster_id")
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    DELTA_COUNT_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    timestamp: int
    delta_count: int
    cluster_id: int
    def __init__(self, timestamp: _Optional[int] = ..., delta_count: _Optional[int] = ..., cluster_id: _Optional[int] = ...) -> None: ...

class Outcome(_message.Message):
    __slots__ = ("status", "duplicate", "timestamp", "failure", "refusal", "attempt_count", "request_hash", "retry_token", "restore_point", "rerun", "retry_after", "hold_state", "hold", "id_checked", "selections", "commit_time", "explanation")
    STATUS_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    ATTEMPT_COUNT_FIELD_NUMBER: _ClassVar[int]
    REQUEST_HASH_FIELD_NUMBER: _ClassVar[int]
    RETRY_TOKEN_FIELD_NUMBER: _ClassVar[int]
    RESTORE_POINT_FIELD_NUMBER: _ClassVar[int]
    RERUN_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_FIELD_NUMBER: _ClassVar[int]
    HOLD_STATE_FIELD_NUMBER: _ClassVar[int]
    HOLD_FIELD_NUMBER: _ClassVar[int]
    ID_CHECKED_FIELD_NUMBER: _ClassVar[int]
    SELECTIONS_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_FIELD_NUMBER: _ClassVar[int]
    EXPLANATION_FIELD_NUMBER: _ClassVar[int]
    status: Status
    duplicate: bool
    timestamp: int
    failure: Failure
    refusal: RefusalReason
    attempt_count: int
    request_hash: int
    retry_token: bytes
    restore_point: _timestamp_pb2.Timestamp
    rerun: bool
    retry_after: _duration_pb2.Duration
    hold_state: Hold.State
    hold: HoldDetails
    id_checked: bool
    selections: _containers.RepeatedCompositeFieldContainer[Selection]
    commit_time: _timestamp_pb2.Timestamp
    explanation: Explanation
    def __init__(self, status: _Optional[_Union[Status, str]] = ..., duplicate: bool = ..., timestamp: _Optional[int] = ..., failure: _Optional[_Union[Failure, _Mapping]] = ..., refusal: _Optional[_Union[RefusalReason, str]] = ..., attempt_count: _Optional[int] = ..., request_hash: _Optional[int] = ..., retry_token: _Optional[bytes] = ..., restore_point: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., rerun: bool = ..., retry_after: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., hold_state: _Optional[_Union[Hold.State, str]] = ..., hold: _Optional[_Union[HoldDetails, _Mapping]] = ..., id_checked: bool = ..., selections: _Optional[_Iterable[_Union[Selection, _Mapping]]] = ..., commit_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., explanation: _Optional[_Union[Explanation, _Mapping]] = ...) -> None: ...

class Explanation(_message.Message):
    __slots__ = ("client", "admission", "lock", "vote", "decision", "blocking_key", "coordinator")
    CLIENT_FIELD_NUMBER: _ClassVar[int]
    ADMISSION_FIELD_NUMBER: _ClassVar[int]
    LOCK_FIELD_NUMBER: _ClassVar[int]
    VOTE_FIELD_NUMBER: _ClassVar[int]
    DECISION_FIELD_NUMBER: _ClassVar[int]
    BLOCKING_KEY_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_FIELD_NUMBER: _ClassVar[int]
    client: _duration_pb2.Duration
    admission: _duration_pb2.Duration
    lock: _duration_pb2.Duration
    vote: _duration_pb2.Duration
    decision: _duration_pb2.Duration
    blocking_key: str
    coordinator: int
    def __init__(self, client: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., admission: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., lock: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., vote: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., decision: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., blocking_key: _Optional[str] = ..., coordinator: _Optional[int] = ...) -> None: ...

class Selection(_message.Message):
    __slots__ = ("operation_index", "key", "units")
    OPERATION_INDEX_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    UNITS_FIELD_NUMBER: _ClassVar[int]
    operation_index: int
    key: str
    units: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, operation_index: _Optional[int] = ..., key: _Optional[str] = ..., units: _Optional[_Iterable[int]] = ...) -> None: ...

class Failure(_message.Message):
    __slots__ = ("key", "reason", "operation_index")
    KEY_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    OPERATION_INDEX_FIELD_NUMBER: _ClassVar[int]
    key: str
    reason: FailureReason
    operation_index: int
    def __init__(self, key: _Optional[str] = ..., reason: _Optional[_Union[FailureReason, str]] = ..., operation_index: _Optional[int] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ("key", "exists", "value", "binary_value", "counter", "version")
    KEY_FIELD_NUMBER: _ClassVar[int]
    EXISTS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    BINARY_VALUE_FIELD_NUMBER: _ClassVar[int]
    COUNTER_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    key: str
    exists: bool
    value: str
    binary_value: bytes
    counter: Counter
    version: Version
    def __init__(self, key: _Optional[str] = ..., exists: bool = ..., value: _Optional[str] = ..., binary_value: _Optional[bytes] = ..., counter: _Optional[_Union[Counter, _Mapping]] = ..., version: _Optional[_Union[Version, _Mapping]] = ...) -> None: ...

class Counter(_message.Message):
    __slots__ = ("value", "min", "max")
    VALUE_FIELD_NUMBER: _ClassVar[int]
    MIN_FIELD_NUMBER: _ClassVar[int]
    MAX_FIELD_NUMBER: _ClassVar[int]
    value: int
    min: int
    max: int
    def __init__(self, value: _Optional[int] = ..., min: _Optional[int] = ..., max: _Optional[int] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("keys", "min_timestamp", "snapshot")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[str]
    min_timestamp: int
    snapshot: str
    def __init__(self, keys: _Optional[_Iterable[str]] = ..., min_timestamp: _Optional[int] = ..., snapshot: _Optional[str] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("rows", "timestamp")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    timestamp: int
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., timestamp: _Optional[int] = ...) -> None: ...

class GetBoundsRequest(_message.Message):
    __slots__ = ("keys", "min_timestamp")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[str]
    min_timestamp: int
    def __init__(self, keys: _Optional[_Iterable[str]] = ..., min_timestamp: _Optional[int] = ...) -> None: ...

class GetBoundsResponse(_message.Message):
    __slots__ = ("bounds",)
    BOUNDS_FIELD_NUMBER: _ClassVar[int]
    bounds: _containers.RepeatedCompositeFieldContainer[Bounds]
    def __init__(self, bounds: _Optional[_Iterable[_Union[Bounds, _Mapping]]] = ...) -> None: ...

class Bounds(_message.Message):
    __slots__ = ("key", "lowest", "highest", "may_be_missing", "timestamp")
    KEY_FIELD_NUMBER: _ClassVar[int]
    LOWEST_FIELD_NUMBER: _ClassVar[int]
    HIGHEST_FIELD_NUMBER: _ClassVar[int]
    MAY_BE_MISSING_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    key: str
    lowest: int
    highest: int
    may_be_missing: bool
    timestamp: int
    def __init__(self, key: _Optional[str] = ..., lowest: _Optional[int] = ..., highest: _Optional[int] = ..., may_be_missing: bool = ..., timestamp: _Optional[int] = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ("prefix", "page_token", "limit", "snapshot", "start_after", "end_before", "reverse")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    START_AFTER_FIELD_NUMBER: _ClassVar[int]
    END_BEFORE_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    page_token: str
    limit: int
    snapshot: str
    start_after: str
    end_before: str
    reverse: bool
    def __init__(self, prefix: _Optional[str] = ..., page_token: _Optional[str] = ..., limit: _Optional[int] = ..., snapshot: _Optional[str] = ..., start_after: _Optional[str] = ..., end_before: _Optional[str] = ..., reverse: bool = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ("rows", "next_page_token")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    next_page_token: str
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class WatchRequest(_message.Message):
    __slots__ = ("prefix", "min_position")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    MIN_POSITION_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    min_position: str
    def __init__(self, prefix: _Optional[str] = ..., min_position: _Optional[str] = ...) -> None: ...

class WatchUpdate(_message.Message):
    __slots__ = ("reset", "rows", "position", "staleness")
    RESET_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    STALENESS_FIELD_NUMBER: _ClassVar[int]
    reset: bool
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    position: str
    staleness: _duration_pb2.Duration
    def __init__(self, reset: bool = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., position: _Optional[str] = ..., staleness: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class OpenSnapshotRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class OpenSnapshotResponse(_message.Message):
    __slots__ = ("snapshot", "timestamp")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    snapshot: str
    timestamp: int
    def __init__(self, snapshot: _Optional[str] = ..., timestamp: _Optional[int] = ...) -> None: ...

class CloseSnapshotRequest(_message.Message):
    __slots__ = ("snapshot",)
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    snapshot: str
    def __init__(self, snapshot: _Optional[str] = ...) -> None: ...

class CloseSnapshotResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ScanHoldsRequest(_message.Message):
    __slots__ = ("snapshot", "page_token")
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    snapshot: str
    page_token: str
    def __init__(self, snapshot: _Optional[str] = ..., page_token: _Optional[str] = ...) -> None: ...

class ScanHoldsResponse(_message.Message):
    __slots__ = ("holds", "next_page_token")
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    holds: _containers.RepeatedCompositeFieldContainer[ActiveHold]
    next_page_token: str
    def __init__(self, holds: _Optional[_Iterable[_Union[ActiveHold, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class ActiveHold(_message.Message):
    __slots__ = ("transaction_id", "deadline", "reversal", "other_reversals")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_FIELD_NUMBER: _ClassVar[int]
    REVERSAL_FIELD_NUMBER: _ClassVar[int]
    OTHER_REVERSALS_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    deadline: _timestamp_pb2.Timestamp
    reversal: _containers.RepeatedCompositeFieldContainer[Add]
    other_reversals: _containers.RepeatedCompositeFieldContainer[Operation]
    def __init__(self, transaction_id: _Optional[str] = ..., deadline: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., reversal: _Optional[_Iterable[_Union[Add, _Mapping]]] = ..., other_reversals: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ...) -> None: ...

class DeletePrefixRequest(_message.Message):
    __slots__ = ("prefix", "page_token")
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    prefix: str
    page_token: str
    def __init__(self, prefix: _Optional[str] = ..., page_token: _Optional[str] = ...) -> None: ...

class DeletePrefixResponse(_message.Message):
    __slots__ = ("deleted_count", "next_page_token")
    DELETED_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    deleted_count: int
    next_page_token: str
    def __init__(self, deleted_count: _Optional[int] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class OutcomeRequest(_message.Message):
    __slots__ = ("transaction_id", "min_timestamp")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    MIN_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    min_timestamp: int
    def __init__(self, transaction_id: _Optional[str] = ..., min_timestamp: _Optional[int] = ...) -> None: ...

class FetchRequest(_message.Message):
    __slots__ = ("keys", "token", "fingerprint")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    FINGERPRINT_FIELD_NUMBER: _ClassVar[int]
    keys: _containers.RepeatedScalarFieldContainer[str]
    token: bytes
    fingerprint: str
    def __init__(self, keys: _Optional[_Iterable[str]] = ..., token: _Optional[bytes] = ..., fingerprint: _Optional[str] = ...) -> None: ...

class FetchResponse(_message.Message):
    __slots__ = ("rows", "token", "refusal", "retry_after")
    ROWS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    token: bytes
    refusal: RefusalReason
    retry_after: _duration_pb2.Duration
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., token: _Optional[bytes] = ..., refusal: _Optional[_Union[RefusalReason, str]] = ..., retry_after: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class ValidateRequest(_message.Message):
    __slots__ = ("transaction_id", "token")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    token: bytes
    def __init__(self, transaction_id: _Optional[str] = ..., token: _Optional[bytes] = ...) -> None: ...

class ValidateResponse(_message.Message):
    __slots__ = ("valid", "outcome")
    VALID_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    valid: bool
    outcome: Outcome
    def __init__(self, valid: bool = ..., outcome: _Optional[_Union[Outcome, _Mapping]] = ...) -> None: ...

class ReleaseRequest(_message.Message):
    __slots__ = ("token",)
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    token: bytes
    def __init__(self, token: _Optional[bytes] = ...) -> None: ...

class ReleaseResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class CommitBatchRequest(_message.Message):
    __slots__ = ("requests", "timeout")
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[CommitRequest]
    timeout: _duration_pb2.Duration
    def __init__(self, requests: _Optional[_Iterable[_Union[CommitRequest, _Mapping]]] = ..., timeout: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class CommitBatchResponse(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[CommitResult]
    def __init__(self, results: _Optional[_Iterable[_Union[CommitResult, _Mapping]]] = ...) -> None: ...

class CommitResult(_message.Message):
    __slots__ = ("index", "transaction_id", "outcome", "error")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    index: int
    transaction_id: str
    outcome: Outcome
    error: Error
    def __init__(self, index: _Optional[int] = ..., transaction_id: _Optional[str] = ..., outcome: _Optional[_Union[Outcome, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message", "retry_after")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_FIELD_NUMBER: _ClassVar[int]
    code: str
    message: str
    retry_after: _duration_pb2.Duration
    def __init__(self, code: _Optional[str] = ..., message: _Optional[str] = ..., retry_after: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class GetBoundsBatchRequest(_message.Message):
    __slots__ = ("requests", "timeout")
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[GetBoundsRequest]
    timeout: _duration_pb2.Duration
    def __init__(self, requests: _Optional[_Iterable[_Union[GetBoundsRequest, _Mapping]]] = ..., timeout: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class GetBoundsBatchResponse(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[GetBoundsResult]
    def __init__(self, results: _Optional[_Iterable[_Union[GetBoundsResult, _Mapping]]] = ...) -> None: ...

class GetBoundsResult(_message.Message):
    __slots__ = ("index", "bounds", "error")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    BOUNDS_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    index: int
    bounds: _containers.RepeatedCompositeFieldContainer[Bounds]
    error: Error
    def __init__(self, index: _Optional[int] = ..., bounds: _Optional[_Iterable[_Union[Bounds, _Mapping]]] = ..., error: _Optional[_Union[Error, _Mapping]] = ...) -> None: ...

class ListNodesRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListNodesResponse(_message.Message):
    __slots__ = ("nodes", "cluster_id", "from_gateway", "source_cluster_ids")
    NODES_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    FROM_GATEWAY_FIELD_NUMBER: _ClassVar[int]
    SOURCE_CLUSTER_IDS_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedCompositeFieldContainer[Node]
    cluster_id: int
    from_gateway: bool
    source_cluster_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, nodes: _Optional[_Iterable[_Union[Node, _Mapping]]] = ..., cluster_id: _Optional[int] = ..., from_gateway: bool = ..., source_cluster_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class Node(_message.Message):
    __slots__ = ("shard", "replica", "address", "preferred_leader")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    PREFERRED_LEADER_FIELD_NUMBER: _ClassVar[int]
    shard: int
    replica: int
    address: str
    preferred_leader: bool
    def __init__(self, shard: _Optional[int] = ..., replica: _Optional[int] = ..., address: _Optional[str] = ..., preferred_leader: bool = ...) -> None: ...

class Feed(_message.Message):
    __slots__ = ("name", "prefixes", "partition_count", "max_bytes")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    PARTITION_COUNT_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    name: str
    prefixes: _containers.RepeatedScalarFieldContainer[str]
    partition_count: int
    max_bytes: int
    def __init__(self, name: _Optional[str] = ..., prefixes: _Optional[_Iterable[str]] = ..., partition_count: _Optional[int] = ..., max_bytes: _Optional[int] = ...) -> None: ...

class CreateFeedResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListFeedsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ListFeedsResponse(_message.Message):
    __slots__ = ("feeds",)
    FEEDS_FIELD_NUMBER: _ClassVar[int]
    feeds: _containers.RepeatedCompositeFieldContainer[FeedStatus]
    def __init__(self, feeds: _Optional[_Iterable[_Union[FeedStatus, _Mapping]]] = ...) -> None: ...

class FeedStatus(_message.Message):
    __slots__ = ("feed", "state", "unacknowledged_bytes", "id")
    FEED_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    UNACKNOWLEDGED_BYTES_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    feed: Feed
    state: FeedState
    unacknowledged_bytes: int
    id: int
    def __init__(self, feed: _Optional[_Union[Feed, _Mapping]] = ..., state: _Optional[_Union[FeedState, str]] = ..., unacknowledged_bytes: _Optional[int] = ..., id: _Optional[int] = ...) -> None: ...

class DeleteFeedRequest(_message.Message):
    __slots__ = ("name", "id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    id: int
    def __init__(self, name: _Optional[str] = ..., id: _Optional[int] = ...) -> None: ...

class DeleteFeedResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SubscribeRequest(_message.Message):
    __slots__ = ("name", "partition", "cursor", "stop_at_present", "snapshot")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    STOP_AT_PRESENT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    name: str
    partition: int
    cursor: str
    stop_at_present: bool
    snapshot: str
    def __init__(self, name: _Optional[str] = ..., partition: _Optional[int] = ..., cursor: _Optional[str] = ..., stop_at_present: bool = ..., snapshot: _Optional[str] = ...) -> None: ...

class ReadFeedRequest(_message.Message):
    __slots__ = ("name", "partition", "cursor", "continuation", "snapshot")
    NAME_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    CONTINUATION_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    name: str
    partition: int
    cursor: str
    continuation: str
    snapshot: str
    def __init__(self, name: _Optional[str] = ..., partition: _Optional[int] = ..., cursor: _Optional[str] = ..., continuation: _Optional[str] = ..., snapshot: _Optional[str] = ...) -> None: ...

class FeedBatch(_message.Message):
    __slots__ = ("transactions", "cursor", "reached_present", "continuation")
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    REACHED_PRESENT_FIELD_NUMBER: _ClassVar[int]
    CONTINUATION_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[FeedTransaction]
    cursor: str
    reached_present: bool
    continuation: str
    def __init__(self, transactions: _Optional[_Iterable[_Union[FeedTransaction, _Mapping]]] = ..., cursor: _Optional[str] = ..., reached_present: bool = ..., continuation: _Optional[str] = ...) -> None: ...

class FeedTransaction(_message.Message):
    __slots__ = ("transaction_id", "timestamp", "operations", "selections", "commit_time")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    SELECTIONS_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    timestamp: int
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    selections: _containers.RepeatedCompositeFieldContainer[Selection]
    commit_time: _timestamp_pb2.Timestamp
    def __init__(self, transaction_id: _Optional[str] = ..., timestamp: _Optional[int] = ..., operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., selections: _Optional[_Iterable[_Union[Selection, _Mapping]]] = ..., commit_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ...) -> None: ...

class AcknowledgeFeedRequest(_message.Message):
    __slots__ = ("cursor",)
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    def __init__(self, cursor: _Optional[str] = ...) -> None: ...

class AcknowledgeFeedResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...
