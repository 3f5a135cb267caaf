"""Client for Puckett, a sharded transactional store. Client blocks, and AsyncClient is for asyncio."""

from ._async_client import AsyncClient
from ._client import Client, Transaction
from ._errors import (
    ClosedError,
    DeniedError,
    FeedExpiredError,
    FeedNotFoundError,
    IdExpiredError,
    InvalidRequestError,
    MismatchError,
    PuckettError,
    SnapshotExpiredError,
    UnavailableError,
)
from ._feed import FeedBatch, FeedOperation, FeedStatus, FeedTransaction
from ._operations import (
    Operation,
    add,
    check_absent,
    check_exists,
    check_version,
    confirm_hold,
    delete_row,
    extend_hold,
    hold,
    put,
    put_counter,
    release_hold,
    set_bounds,
)
from ._results import Bounds, FailedReversal, Failure, HoldStatus, Outcome, Refusal, Row, Status, Version
from ._snapshot import ActiveHold, Snapshot
from ._transaction import AsyncTransaction
from ._transaction_id import derive_transaction_id, new_transaction_id

__all__ = [
    "ActiveHold",
    "AsyncClient",
    "AsyncTransaction",
    "Bounds",
    "Client",
    "ClosedError",
    "DeniedError",
    "FailedReversal",
    "Failure",
    "FeedBatch",
    "FeedExpiredError",
    "FeedNotFoundError",
    "FeedOperation",
    "FeedStatus",
    "FeedTransaction",
    "HoldStatus",
    "IdExpiredError",
    "InvalidRequestError",
    "MismatchError",
    "Operation",
    "Outcome",
    "PuckettError",
    "Refusal",
    "Row",
    "Snapshot",
    "SnapshotExpiredError",
    "Status",
    "Transaction",
    "UnavailableError",
    "Version",
    "add",
    "check_absent",
    "check_exists",
    "check_version",
    "confirm_hold",
    "delete_row",
    "derive_transaction_id",
    "extend_hold",
    "hold",
    "new_transaction_id",
    "put",
    "put_counter",
    "release_hold",
    "set_bounds",
]
