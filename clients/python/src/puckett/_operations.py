"""The steps of a transaction. Each function validates and encodes its arguments."""

import dataclasses
from collections.abc import Iterable, Sequence

from ._feed_operation import Version
from ._validation import check_int64, check_keys, check_request_size, check_string, check_unsigned, raise_invalid
from .v1 import store_pb2 as api


class Operation:
    """One step of a transaction. It is immutable, so many transactions can share it."""

    __slots__ = ("_message",)

    def __init__(self, message: api.Operation) -> None:
        self._message = message

    def __repr__(self) -> str:
        return f"Operation({' '.join(str(self._message).split())})"


def put(key: str, value: str | bytes, *, held: bool = False, with_selections: bool = False) -> Operation:
    """Stores a bytes row. With `held` the row must be absent, and the release or expiry of the hold deletes it.

    `with_selections` appends a line feed and the transaction's selections, as one line of JSON.
    """
    message = api.Operation()
    message.put.held = bool(held)
    message.put.with_selections = bool(with_selections)
    message.put.key = check_string("key", key)
    if isinstance(value, bytes):
        message.put.binary_value = value
    else:
        message.put.value = check_string("value", value)
    return Operation(message)


def put_counter(
    key: str, value: int, *, min: int = 0, max: int | None = None, keep_min: bool = False, keep_max: bool = False
) -> Operation:
    """Stores a counter with inclusive bounds. With `keep_min` or `keep_max`, an existing counter keeps that bound."""
    counter = api.PutCounter(
        key=check_string("key", key), value=check_int64("value", value), keep_min=keep_min, keep_max=keep_max
    )
    _assign_bounds(counter, min, max)
    return Operation(api.Operation(put_counter=counter))


def set_bounds(key: str, *, min: int | None = None, max: int | None = None) -> Operation:
    """Changes the given bounds of a counter, and keeps its value."""
    bounds = api.SetBounds(key=check_string("key", key))
    _assign_bounds(bounds, min, max)
    return Operation(api.Operation(set_bounds=bounds))


def add(
    key: str,
    delta: int,
    *,
    create: bool = False,
    min: int | None = None,
    max: int | None = None,
    result_min: int | None = None,
    result_max: int | None = None,
) -> Operation:
    """Adds to a counter. With `create`, an absent row counts as a counter of 0 with the bounds `min` (0) and `max`.

    The transaction is also rejected unless the result is within `result_min` and `result_max`, which are not stored.
    """
    message = api.Operation()
    addition = message.add
    addition.key = check_string("key", key)
    addition.delta = check_int64("delta", delta)
    addition.create = create
    _assign_bounds(addition, min, max)
    if result_min is not None:
        addition.result_min = check_int64("result_min", result_min)
    if result_max is not None:
        addition.result_max = check_int64("result_max", result_max)
    return Operation(message)


def _check_candidates(keys: Iterable[str]) -> list[str]:
    # The order of a set differs between processes, so it would sell any fare, and a retry would be another request.
    if isinstance(keys, set | frozenset):
        raise_invalid("keys", keys, "a list in order of preference")
    return check_keys(keys)


def add_first(keys: Iterable[str], delta: int) -> Operation:
    """Adds to the first counter whose bounds permit it, or rejects as no_candidate. The keys need a common {tag}."""
    addition = api.AddFirst(keys=_check_candidates(keys), delta=check_int64("delta", delta))
    return Operation(api.Operation(add_first=addition))


def claim_bits(keys: Iterable[str], *, unit_bits: int, mask: int, count: int, group_size: int = 0) -> Operation:
    """Sets `mask` in `count` consecutive units of one row that have none of its bits, or rejects as no_candidate.

    A row is an array of little-endian units of 8, 16, 32 or 64 bits. With `group_size`, the units cross no multiple
    of it. Earlier keys, which need a common {tag}, and lower units are preferred.
    """
    claim = api.ClaimBits(keys=_check_candidates(keys))
    claim.count, claim.group_size = check_unsigned("count", count, 32), check_unsigned("group_size", group_size, 32)
    _assign_bits(claim, unit_bits, mask)
    return Operation(api.Operation(claim_bits=claim))


def claim_units(key: str, *, unit_bits: int, mask: int, units: Iterable[int]) -> Operation:
    """Sets `mask` in exactly these units, or rejects the transaction as no_candidate if one has a bit of it."""
    claim = api.ClaimBits(keys=[check_string("key", key)], units=_check_units(units))
    _assign_bits(claim, unit_bits, mask)
    return Operation(api.Operation(claim_bits=claim))


def release_bits(key: str, *, unit_bits: int, mask: int, units: Iterable[int]) -> Operation:
    """Clears `mask` in units, each of which must have all its bits. Bits have no owner, so guard it with the order."""
    release = api.ReleaseBits(key=check_string("key", key), units=_check_units(units))
    _assign_bits(release, unit_bits, mask)
    return Operation(api.Operation(release_bits=release))


def delete_row(key: str) -> Operation:
    """Removes a row, if it exists."""
    return Operation(api.Operation(delete=api.Delete(key=check_string("key", key))))


def check_exists(key: str) -> Operation:
    """Rejects the transaction unless the row exists."""
    return Operation(api.Operation(check=api.Check(key=check_string("key", key), exists=True)))


def check_absent(key: str) -> Operation:
    """Rejects the transaction if the row exists."""
    return Operation(api.Operation(check=api.Check(key=check_string("key", key), absent=True)))


def check_version(key: str, version: Version) -> Operation:
    """Rejects the transaction unless the row has the `version` that a read returned."""
    if not isinstance(version, Version):
        raise_invalid("version", version, "the version of an existing row")
    return Operation(api.Operation(check=api.Check(key=check_string("key", key), version=dataclasses.asdict(version))))


def hold(timeout: float) -> Operation:
    """Makes the transaction a hold: after `timeout` seconds, its additions, claims and held puts are reversed."""
    message = api.Operation()
    _assign_timeout(message.hold, timeout)
    return Operation(message)


def extend_hold(hold_id: str, timeout: float) -> Operation:
    """Makes the hold with this transaction ID expire `timeout` seconds after this commit. The hold must be active."""
    extension = api.HoldExtension(transaction_id=check_string("hold_id", hold_id))
    _assign_timeout(extension, timeout)
    return Operation(api.Operation(extend_hold=extension))


def confirm_hold(hold_id: str) -> Operation:
    """Makes the changes of the hold with this transaction ID permanent. The hold must be active."""
    return Operation(api.Operation(confirm_hold=api.HoldEnd(transaction_id=check_string("hold_id", hold_id))))


def release_hold(hold_id: str) -> Operation:
    """Reverses the changes of the hold with this transaction ID. The hold must be active."""
    return Operation(api.Operation(release_hold=api.HoldEnd(transaction_id=check_string("hold_id", hold_id))))


def _assign_bits(message: api.ClaimBits | api.ReleaseBits, unit_bits: int, mask: int) -> None:
    message.unit_bits, message.mask = check_unsigned("unit_bits", unit_bits, 32), check_unsigned("mask", mask, 64)


def _check_units(units: object) -> list[int]:
    checked = [check_unsigned("unit", unit, 32) for unit in units] if isinstance(units, Iterable) else []
    return checked or raise_invalid("units", units, "a list of at least one int")


def _assign_timeout(message: api.Hold | api.HoldExtension, timeout: float) -> None:
    if isinstance(timeout, bool) or not isinstance(timeout, int | float) or not 0 < timeout < 2**32:
        raise_invalid("timeout", timeout, "a positive number of seconds")
    message.timeout.FromMicroseconds(round(timeout * 1e6))


def _assign_bounds(message: api.PutCounter | api.SetBounds | api.Add, min: int | None, max: int | None) -> None:
    if min is not None:
        message.min = check_int64("min", min)
    if max is not None:
        message.max = check_int64("max", max)


def encode_commit(
    transaction_id: str, operations: Sequence[Operation], explain: bool, traceparent: str, token: bytes = b""
) -> bytes:
    """Returns a CommitBatchRequest with one request. Protobuf merges concatenated messages into one batch."""
    # A generator could read rows of its transaction after `token` was taken.
    if not isinstance(operations, list | tuple):
        raise_invalid("operations", operations, "a list")
    batch = api.CommitBatchRequest()
    request = batch.requests.add(transaction_id=transaction_id, token=token)
    if explain:
        request.explain = True
    if traceparent != "":
        request.traceparent = check_string("traceparent", traceparent)
    for index, operation in enumerate(operations):
        if not isinstance(operation, Operation):
            raise_invalid(f"operations[{index}]", operation, "the result of a function such as add or put")
        request.operations.append(operation._message)
    return check_request_size(batch.SerializeToString())
