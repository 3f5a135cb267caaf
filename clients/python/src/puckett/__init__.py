"""Client for Puckett, a sharded transactional store. Client blocks, and AsyncClient is for asyncio."""

from ._async_client import AsyncClient
from ._client import Client, Transaction
from ._errors import (
    ClosedError,
    DeniedError,
    FeedExpiredError,
    FeedNotFoundError,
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
    delete_row,
    put,
    put_counter,
    set_bounds,
)
from ._results import Bounds, Failure, Outcome, Refusal, Row, Status, Version
from ._snapshot import Snapshot
from ._transaction import AsyncTransaction

__all__ = [
    "AsyncClient",
    "AsyncTransaction",
    "Bounds",
    "Client",
    "ClosedError",
    "DeniedError",
    "Failure",
    "FeedBatch",
    "FeedExpiredError",
    "FeedNotFoundError",
    "FeedOperation",
    "FeedStatus",
    "FeedTransaction",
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
    "delete_row",
    "put",
    "put_counter",
    "set_bounds",
]
