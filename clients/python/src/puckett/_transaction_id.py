"""Transaction IDs that can expire."""

import hashlib
import os
import re
import time
import uuid

from ._validation import check_string

_UUID_V7_PATTERN = re.compile(r"[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}")
_TIME_BYTE_COUNT = 6
_TAIL_BYTE_COUNT = 10


def new_transaction_id() -> str:
    """Returns a random UUIDv7, whose outcome a cluster with `outcome_retention` can discard."""
    return _format_uuid_v7((time.time_ns() // 1_000_000).to_bytes(_TIME_BYTE_COUNT), os.urandom(_TAIL_BYTE_COUNT))


def derive_transaction_id(parent_id: str, label: str) -> str:
    """Returns the ID of the step `label`, such as "refund", of the transaction `parent_id`.

    It is the same in every process and client language, so the step commits at most once. For a UUIDv7 it is
    a UUIDv7 with the same time, which expires together with `parent_id`. Otherwise it is `parent_id/label`.
    """
    parent_id = check_string("parent_id", parent_id)
    name = f"{parent_id}/{check_string('label', label)}"
    if not _UUID_V7_PATTERN.fullmatch(parent_id):
        return name
    return _format_uuid_v7(uuid.UUID(parent_id).bytes[:_TIME_BYTE_COUNT], hashlib.sha256(name.encode()).digest())


def _format_uuid_v7(time_bytes: bytes, tail: bytes) -> str:
    """The version and variant overwrite bits of `tail`."""
    content = bytearray(time_bytes + tail[:_TAIL_BYTE_COUNT])
    content[6] = content[6] & 0x0F | 0x70
    content[8] = content[8] & 0x3F | 0x80
    return str(uuid.UUID(bytes=bytes(content)))
