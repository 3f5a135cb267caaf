"""Transaction IDs that can expire."""

import time
import uuid
from enum import Enum

from puckett import derive_transaction_id, new_transaction_id


def test_new_id_is_a_distinct_uuid_v7_with_the_current_time() -> None:
    start_time = time.time_ns() // 1_000_000
    transaction_ids = {new_transaction_id() for _ in range(100)}
    assert len(transaction_ids) == 100
    for transaction_id in transaction_ids:
        parsed = uuid.UUID(transaction_id)
        assert (str(parsed), parsed.version) == (transaction_id, 7)
        assert start_time <= parsed.int >> 80 <= time.time_ns() // 1_000_000


def test_derived_id_is_the_same_as_in_go_and_node() -> None:
    parent_id = "019a0b1c-2d3e-7f40-8152-636475869708"
    assert derive_transaction_id(parent_id, "rückgabe") == "019a0b1c-2d3e-7079-a82e-5c53e2624b4b"
    assert derive_transaction_id("order-1", "rückgabe") == "order-1/rückgabe"


def test_derived_id_uses_the_value_of_an_enum_member() -> None:
    class Name(str, Enum):  # noqa: UP042 - Unlike a StrEnum, its members format as "Name.PAY".
        CART = "cart-1"
        UUID = "019a0b1c-2d3e-7f40-8152-636475869708"
        PAY = "pay"

    for parent_id in (Name.CART, Name.UUID):
        assert derive_transaction_id(parent_id, Name.PAY) == derive_transaction_id(parent_id.value, "pay")
