"""Read-then-write transactions."""

import threading
from collections.abc import Awaitable, Callable, Iterable, Sequence

from ._call import WriteCall
from ._errors import AttemptError, IdExpiredError, InvalidRequestError, PuckettError
from ._operations import Operation, encode_commit
from ._results import Outcome, Row, convert_final_outcome, convert_refusal, convert_row
from ._validation import check_keys
from .v1 import store_pb2 as api

# Obtains a token for the Validate of a run without reads or a fingerprint. No transaction commits with it.
_FAILED_RUN_FINGERPRINT = "\0failed before a read"


class AsyncTransaction:
    """One run of a transaction function."""

    def __init__(self, call: WriteCall, fingerprint: str, retry_token: bytes, explain: bool, traceparent: str) -> None:
        self._call = call
        self._fingerprint = fingerprint
        self._retry_token = retry_token
        self._explain = explain
        self._traceparent = traceparent
        self._token = b""
        """The token of the last successful Fetch."""
        self._fetch_error: AttemptError | PuckettError | None = None
        """It ends the run, even if the function catches it."""
        self._has_failed_run_token = False
        """The token has _FAILED_RUN_FINGERPRINT, so no later run may continue it."""
        self._read_lock = threading.Lock()

    async def read(self, keys: Iterable[str]) -> list[Row]:
        """Reads keys in parallel. The rows are provisional: the transaction commits only if they are still current."""
        checked_keys = check_keys(keys)
        if not checked_keys:
            return []
        # Each of two concurrent reads would get a token without the other's rows.
        if not self._read_lock.acquire(blocking=False):
            raise InvalidRequestError("a transaction allows one read at a time; pass all keys to one read")
        try:
            self._raise_fetch_error()
            token = self._token or self._retry_token
            request = api.FetchRequest(keys=checked_keys, token=token, fingerprint=self._fingerprint)
            return await self._call.call_unary("Fetch", request, api.FetchResponse, self._accept_rows)
        except (AttemptError, PuckettError) as error:
            self._fetch_error = error
            raise
        finally:
            self._read_lock.release()

    def _accept_rows(self, response: api.FetchResponse) -> list[Row]:
        if response.HasField("refusal"):
            raise convert_refusal(response, response.token)
        self._token = response.token
        return [convert_row(row) for row in response.rows]

    async def _ensure_token(self, fingerprint: str) -> None:
        """Obtains the token of a run without a read from a Fetch without keys.

        Only a token carries a fingerprint, or without one the hashes of the earlier requests that may have committed.
        """
        token = self._retry_token if not self._fingerprint and self._call.was_unknown else b""
        if (fingerprint or token) and not self._token:
            self._has_failed_run_token = fingerprint != self._fingerprint and not token
            request = api.FetchRequest(token=token, fingerprint=fingerprint)
            await self._call.call_unary("Fetch", request, api.FetchResponse, self._accept_rows)

    def _raise_fetch_error(self) -> None:
        if self._fetch_error is not None:
            raise self._fetch_error

    async def _run_function(self, function: "AsyncTransactionFunction") -> Outcome | Exception:
        """Returns an exception only if it is safe to report: the reads were valid, and the ID has not committed."""
        try:
            # Inconsistent rows can lead to any exception, to invalid operations, or to none.
            operations = await function(self)
        except Exception as error:
            return await self._confirm_error(error)
        try:
            self._raise_fetch_error()
            await self._ensure_token(self._fingerprint)
            request = encode_commit(
                self._call.transaction_id, operations, self._explain, self._traceparent, self._token
            )
            return await self._call.commit_request(request)
        except InvalidRequestError as error:
            return await self._confirm_error(error)
        except IdExpiredError as error:
            # An earlier request without that hold can still commit.
            if self._call.was_unknown and "transaction ID expired: hold " in str(error):
                return await self._confirm_error(error)
            raise

    async def _confirm_error(self, error: Exception) -> Outcome | Exception:
        if not isinstance(self._fetch_error, InvalidRequestError):
            self._raise_fetch_error()
        await self._ensure_token(self._fingerprint or _FAILED_RUN_FINGERPRINT)
        request = api.ValidateRequest(transaction_id=self._call.transaction_id, token=self._token)
        recorded = await self._call.call_unary("Validate", request, api.ValidateResponse, _convert_validation)
        if recorded is not None:
            return recorded
        if self._call.was_unknown:
            # A delayed commit request could otherwise take effect after the caller has reported the error.
            resolved = await self._call.resolve_outcome()
            if resolved.status != "aborted":
                # ResolveOutcome compares no fingerprint, so its outcome may be that of another transaction.
                return await self._confirm_error(error)
        return error


AsyncTransactionFunction = Callable[[AsyncTransaction], Awaitable[Sequence[Operation]]]


def _convert_validation(response: api.ValidateResponse) -> Outcome | None:
    return None if response.valid else convert_final_outcome(response.outcome)


async def run_transaction(
    call: WriteCall, fingerprint: str, function: AsyncTransactionFunction, explain: bool, traceparent: str
) -> Outcome:
    retry_token = b""
    while True:
        transaction = AsyncTransaction(call, fingerprint, retry_token, explain, traceparent)
        try:
            result = await transaction._run_function(function)
        except AttemptError as error:
            if not transaction._has_failed_run_token:
                retry_token = error.retry_token
            continue
        except PuckettError as error:
            return call.convert_to_outcome(error)
        except BaseException:
            # The call was cancelled or interrupted.
            if call.was_unknown:
                call.remember_id()
            raise
        if isinstance(result, Exception):
            raise result
        return result
