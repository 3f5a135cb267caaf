"""The operations that the store reports, in feeds and as the reversals of holds."""

from dataclasses import dataclass
from typing import Literal

from .v1 import store_pb2 as api

OperationKind = Literal[
    "put",
    "put_counter",
    "add",
    "set_bounds",
    "claim_bits",
    "release_bits",
    "delete",
    "check_exists",
    "check_absent",
    "check_version",
    "hold",
    "extend_hold",
    "confirm_hold",
    "release_hold",
    "expire_hold",
]


@dataclass(frozen=True, slots=True)
class Version:
    """Identifies one state of a row, for `check_version`."""

    timestamp: int
    delta_count: int
    cluster_id: int


@dataclass(frozen=True, slots=True)
class FeedOperation:
    """An operation of a committed transaction, with the arguments of the function that creates it."""

    kind: OperationKind
    key: str
    """Empty for a hold. For its extension or end this is the hold's ID, and a reversal follows as additions."""
    value: str | bytes | int | None = None
    delta: int = 0
    create: bool = False
    min: int | None = None
    max: int | None = None
    keep_min: bool = False
    keep_max: bool = False
    version: Version | None = None
    timeout: float = 0
    held: bool = False
    result_min: int | None = None
    result_max: int | None = None
    unit_bits: int = 0
    mask: int = 0
    units: tuple[int, ...] = ()
    """A claim has the chosen key and units, and an add_first appears as an addition."""


def convert_operation(message: api.Operation) -> FeedOperation:
    kind = message.WhichOneof("kind")
    if kind is None or kind == "add_first":
        raise TypeError("the feed has an operation that this client does not know; upgrade the client")
    if kind == "check":
        return _convert_check(message.check)
    if kind == "hold":
        return FeedOperation(kind, "", timeout=message.hold.timeout.ToNanoseconds() / 1e9)
    if kind == "extend_hold":
        extension = message.extend_hold
        return FeedOperation(kind, extension.transaction_id, timeout=extension.timeout.ToNanoseconds() / 1e9)
    if kind.endswith("_hold"):
        return FeedOperation(kind, getattr(message, kind).transaction_id)
    arguments = {field.name.removeprefix("binary_"): value for field, value in getattr(message, kind).ListFields()}
    if kind == "claim_bits":
        arguments["key"] = arguments.pop("keys")[0]
    if "units" in arguments:
        arguments["units"] = tuple(arguments["units"])
    if kind == "put_counter":
        arguments = {"value": 0, "min": 0} | arguments
    return FeedOperation(kind, **arguments)


def _convert_check(check: api.Check) -> FeedOperation:
    if not check.HasField("version"):
        return FeedOperation("check_exists" if check.exists else "check_absent", check.key)
    version = Version(check.version.timestamp, check.version.delta_count, check.version.cluster_id)
    return FeedOperation("check_version", check.key, version=version)
