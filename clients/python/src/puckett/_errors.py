"""The exceptions of the package."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from datetime import datetime

    from ._results import Outcome, Refusal


class PuckettError(Exception):
    """The base class of the exceptions. A write that raises one had no effect; an earlier one with its ID may have."""


class InvalidRequestError(PuckettError, ValueError):
    """An argument is malformed or past a limit."""


class DeniedError(PuckettError):
    """The token is missing or wrong, or its role is too low."""


class SnapshotExpiredError(PuckettError):
    """The snapshot was closed or has expired. Open a new one, and repeat all its reads."""


class IdExpiredError(PuckettError):
    """The transaction ID is older than the outcome retention. It may have committed, and can never commit again."""


class ClosedError(PuckettError):
    """The client is closed, or belongs to the parent of a forked process."""


class FeedNotFoundError(PuckettError):
    """The feed does not exist, or is not the one of the cursor."""


class FeedExpiredError(PuckettError):
    """Transactions after the cursor are discarded: the feed exceeded `max_bytes`, or a later cursor is acknowledged."""


class MismatchError(PuckettError):
    """The transaction ID was used for another transaction, whose result is `outcome`."""

    # The attributes are not constructor arguments, so that pickle can restore the exception.
    outcome: Outcome


class UnavailableError(PuckettError):
    """`connect` or a read got no result before its deadline.

    `retry_after` is the delay in seconds that an overloaded cluster asks for, or 0.
    """

    def __init__(self, message: str, refusal: Refusal = "unavailable", retry_after: float = 0) -> None:
        super().__init__(message)
        self.refusal = refusal
        self.retry_after = retry_after


class AttemptError(Exception):
    """One request failed, and a retry may succeed.

    `refusal` is None if the request may have had an effect. `retry_token` is set if a read-then-write
    transaction must start again. With `is_connection_lost`, no further request should go to the node.
    """

    def __init__(
        self,
        message: str,
        refusal: Refusal | None = None,
        *,
        retry_after: float = 0,
        retry_token: bytes = b"",
        is_connection_lost: bool = False,
        is_id_checked: bool = False,
    ) -> None:
        super().__init__(message)
        self.refusal = refusal
        self.retry_after = retry_after
        self.retry_token = retry_token
        self.is_connection_lost = is_connection_lost
        self.is_id_checked = is_id_checked
        self.restore_point: datetime | None = None


def is_cluster_mismatch(code: str, message: str) -> bool:
    """Reports whether a server refused a request, before reading it, because of its header puckett-cluster-id."""
    return code == "failed_precondition" and message.startswith("cluster ID mismatch")


def convert_error(code: str, message: str, retry_after: float, recorded: Outcome | None = None) -> Exception:
    """Converts an API error. Only the listed codes prove that a write had no effect."""
    if code == "invalid_argument":
        return InvalidRequestError(message)
    if code in ("unauthenticated", "permission_denied"):
        return DeniedError(message)
    if code == "failed_precondition" and "snapshot expired" in message:
        return SnapshotExpiredError(message)
    if code == "failed_precondition" and "transaction ID expired" in message:
        return IdExpiredError(message)
    if is_cluster_mismatch(code, message):
        return AttemptError(message, "unavailable", is_connection_lost=True)
    if code == "not_found":
        return FeedNotFoundError(message)
    if code == "out_of_range":
        return FeedExpiredError(message)
    if code == "already_exists" and recorded is not None:
        mismatch = MismatchError(message)
        mismatch.outcome = recorded
        return mismatch
    return AttemptError(message, retry_after=retry_after, is_connection_lost=code == "deadline_exceeded")
