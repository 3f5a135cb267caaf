"""Checks of the arguments that protobuf would coerce, or reject without naming them. The server checks the rest."""

import reprlib
from collections.abc import Iterable
from typing import NoReturn

from ._errors import InvalidRequestError

# The server ends a stream, with the requests of all calls, at a message of 8 MiB.
MAX_REQUEST_BYTES = 7 << 20
_MAX_KEY_BYTES = 1024


def raise_invalid(name: str, value: object, expected: str) -> NoReturn:
    raise InvalidRequestError(f"{name} is {reprlib.repr(value)}, expected {expected}")


def check_string(name: str, value: object) -> str:
    """Returns a plain `str`. A subclass, such as a member of an enum, can format as other text than its value."""
    if not isinstance(value, str):
        raise_invalid(name, value, "a str")
    if not value.isascii():
        try:
            value.encode()
        except UnicodeEncodeError:
            raise_invalid(name, value, "a str without surrogates")
    return str.__str__(value)


def check_watch_prefix(value: object) -> str:
    """A server ends a watch whose request is too large with the code of a gateway that has too many watches."""
    prefix = check_string("prefix", value)
    if len(prefix) > _MAX_KEY_BYTES:
        raise_invalid("prefix", prefix, f"at most {_MAX_KEY_BYTES} bytes")
    return prefix


def check_keys(keys: object) -> list[str]:
    if isinstance(keys, str) or not isinstance(keys, Iterable):
        raise_invalid("keys", keys, "a list of str")
    return [check_string("key", key) for key in keys]


def check_int64(name: str, value: object) -> int:
    if not isinstance(value, int) or isinstance(value, bool) or not -(2**63) <= value < 2**63:
        raise_invalid(name, value, "a signed 64-bit int")
    return value


def check_unsigned(name: str, value: object, bit_count: int) -> int:
    if not isinstance(value, int) or isinstance(value, bool) or not 0 <= value < 1 << bit_count:
        raise_invalid(name, value, f"an unsigned {bit_count}-bit int")
    return value


def check_timeout(timeout: object) -> float:
    if not isinstance(timeout, int | float) or not 0 < timeout <= 1e6:
        raise_invalid("timeout", timeout, "seconds, above 0 and at most 1e6")
    return timeout


def check_request_size(request: bytes) -> bytes:
    if len(request) > MAX_REQUEST_BYTES:
        raise InvalidRequestError(f"the request has {len(request)} bytes, expected at most 2 MiB of keys and values")
    return request
