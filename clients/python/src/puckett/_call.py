"""Retries within the deadline of one call."""

import random
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from google.protobuf.message import Message

from ._connection import Connection, Response
from ._errors import AttemptError, DeniedError, IdExpiredError, MismatchError, PuckettError, UnavailableError
from ._node_pool import NodePool
from ._results import Outcome, convert_final_outcome
from ._unknown_ids import UnknownIdSet
from .v1 import store_pb2 as api

T = TypeVar("T")

_FIRST_BACKOFF = 0.01
_MAX_BACKOFF = 0.25
# A retry with less time would tend to end as unknown, although the earlier requests were refused.
_MIN_RETRY_TIMEOUT = 0.05
# A request gets a third of the call's timeout, but at least this, so that a silent node leaves time for another.
_MIN_REQUEST_TIMEOUT = 1.0
# A server answers within this time, whatever the timeout.
_MAX_REQUEST_TIMEOUT = 60.0
# A commit with less than a sixteenth of its call's timeout, up to this, would tend to end as unknown.
_MAX_COMMIT_MARGIN = 0.05
# Their responses can take longer to arrive than the timeout of a request.
_LARGE_METHODS = frozenset({"Read", "Fetch", "Scan", "ScanHolds", "ReadFeed"})


def compute_request_timeout(call_timeout: float) -> float:
    return min(max(call_timeout / 3, _MIN_REQUEST_TIMEOUT), _MAX_REQUEST_TIMEOUT)


class Call:
    """The deadline and retry state of one call of a client method."""

    __slots__ = ("_backoff", "_pool", "deadline", "request_timeout", "timeout")

    def __init__(self, pool: NodePool, timeout: float, delay: float = 0) -> None:
        """`timeout` begins after `delay`."""
        self._pool = pool
        self.timeout = timeout
        self.deadline = time.monotonic() + delay + timeout
        self.request_timeout = compute_request_timeout(timeout)
        self._backoff = _FIRST_BACKOFF

    async def connect_pool(self) -> None:
        """Retries only a handshake that is refused as overloaded, until the deadline.

        Any other AttemptError escapes at once.
        """
        while True:
            try:
                return await self._pool.connect(self.deadline - time.monotonic())
            except AttemptError as error:
                if error.refusal != "overloaded":
                    raise
                await self.wait_before_retry(error)

    async def retry_request(
        self,
        send: Callable[[Connection, float], Awaitable[T]],
        observe_error: Callable[[AttemptError], None] | None = None,
    ) -> T:
        """Repeats `send` until it has a result. Raises UnavailableError at the deadline.

        An AttemptError escapes only if it has a `retry_token`, after its retry delay.
        """
        pool = self._pool
        while True:
            try:
                while (connection := pool.acquire_connection(send)) is None:
                    await pool.wait_for_connection(self._get_remaining_time())
                try:
                    return await send(connection, min(self._get_remaining_time(), self.request_timeout))
                except (AttemptError, DeniedError) as error:
                    raise pool.handle_failure(connection, error) from None
                finally:
                    pool.release_connection(connection, send)
            except AttemptError as error:
                if observe_error is not None:
                    observe_error(error)
                await self.wait_before_retry(error)
                if error.retry_token:
                    raise

    def get_bounds(self, request: bytes) -> Awaitable[Iterable[api.Bounds]]:
        deadline, scheduler = self.deadline, self._pool.scheduler
        return self.retry_request(
            lambda connection, timeout: connection.get_bounds(request, timeout, deadline, scheduler)
        )

    def call_unary(
        self, method: str, request: Message, response_type: type[Response], convert: Callable[[Response], T]
    ) -> Awaitable[T]:
        """`convert` raises AttemptError for a response that calls for a retry."""

        async def send_request(connection: Connection, timeout: float) -> T:
            deadline = self.deadline if method in _LARGE_METHODS else None
            return convert(
                await connection.call_unary(method, request, response_type, timeout, self._pool.scheduler, deadline)
            )

        return self.retry_request(send_request)

    def _get_remaining_time(self) -> float:
        remaining = self.deadline - time.monotonic()
        if remaining <= 0:
            raise UnavailableError("the deadline passed before the request was sent", "timeout")
        return remaining

    async def wait_before_retry(self, error: AttemptError) -> None:
        """Raises UnavailableError if no time would remain for the retry."""
        # After a conflict the retry waits in the row's lock queue instead.
        delay = 0 if error.refusal == "conflict" else max(error.retry_after, self._backoff) * random.uniform(1, 1.5)
        if time.monotonic() + delay + _MIN_RETRY_TIMEOUT > self.deadline:
            refusal = error.refusal or ("overloaded" if error.retry_after else "unavailable")
            raise UnavailableError(str(error), refusal, error.retry_after) from None
        if delay:
            self._backoff = min(2 * self._backoff, _MAX_BACKOFF)
            await self._pool.scheduler.sleep_for(delay)


class WriteCall(Call):
    """A call that can give a transaction ID its outcome.

    With `has_unknown_call`, the caller knows of an earlier request that may have had an effect.
    """

    __slots__ = ("_has_unknown_call", "_has_unknown_request", "_id_check", "_unknown_ids", "transaction_id")

    def __init__(
        self, pool: NodePool, timeout: float, transaction_id: str, unknown_ids: UnknownIdSet, has_unknown_call: bool
    ) -> None:
        super().__init__(pool, timeout)
        self.transaction_id = transaction_id
        self._unknown_ids = unknown_ids
        self._has_unknown_call = has_unknown_call
        self._has_unknown_request = False
        """A request of this call, and not only an earlier one, may have had an effect."""
        self._id_check: AttemptError | None = None

    @property
    def was_unknown(self) -> bool:
        """A request with the transaction ID may have had an effect, or may still have one."""
        return self._has_unknown_call or self._has_unknown_request or self._unknown_ids.has_id(self.transaction_id)

    async def commit_request(self, request: bytes) -> Outcome:
        def send_commit(connection: Connection, timeout: float) -> Awaitable[Outcome]:
            if timeout < _MAX_COMMIT_MARGIN and timeout < self.timeout / 16 and not self.was_unknown:
                raise UnavailableError(f"the commit was not sent, because only {timeout:.3f} s remained", "timeout")
            return connection.commit(request, timeout, self.deadline, self._pool.scheduler)

        try:
            return await self.retry_request(send_commit, self._observe_commit_error)
        except (AttemptError, PuckettError):
            raise
        except BaseException:
            # The call was cancelled or interrupted, which leaves it unknown.
            self.remember_id()
            raise

    def resolve_outcome(self) -> Awaitable[Outcome]:
        request = api.OutcomeRequest(transaction_id=self.transaction_id)
        return self.call_unary("ResolveOutcome", request, api.Outcome, convert_final_outcome)

    def convert_to_outcome(self, error: PuckettError) -> Outcome:
        """Returns the outcome of a write that `error` ended, or raises it if the write certainly had no effect."""
        if isinstance(error, IdExpiredError) and not self._has_unknown_request:
            # A caller that repeats an unknown call must learn that no retry can succeed.
            raise error
        if self.was_unknown and not isinstance(error, MismatchError):
            return self.report_unknown(error)
        if not isinstance(error, UnavailableError):
            raise error
        if self._unknown_ids.may_have_id(self.transaction_id):
            # This call had no effect, so its ID is not added. Otherwise refusals would keep the set full.
            return Outcome("unknown", retry_after=error.retry_after, detail=str(error))
        return Outcome(
            "refused",
            refusal=error.refusal,
            retry_after=error.retry_after,
            detail=str(error),
            id_checked=self._id_check is not None,
            restore_point=self._id_check.restore_point if self._id_check else None,
        )

    def remember_id(self) -> None:
        """Notes that the call ends as unknown."""
        self._unknown_ids.add_id(self.transaction_id)

    def report_unknown(self, error: PuckettError) -> Outcome:
        self.remember_id()
        retry_after = error.retry_after if isinstance(error, UnavailableError) else 0
        return Outcome("unknown", retry_after=retry_after, detail=str(error))

    def _observe_commit_error(self, error: AttemptError) -> None:
        self._has_unknown_request |= error.refusal is None
        if error.is_id_checked:
            self._id_check = error
