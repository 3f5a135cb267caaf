"""The bound of the IDs that a client remembers, and cancelled calls."""

import asyncio
import time
from collections.abc import Callable

import pytest
from fake_node import UNREACHABLE, FakeNode

from puckett import AsyncClient, add
from puckett._unknown_ids import UnknownIdSet


def test_evicted_id_is_not_refused_within_its_retention(monkeypatch: pytest.MonkeyPatch) -> None:
    ids = UnknownIdSet(generation_size=2)
    for transaction_id in "abcde":
        assert not ids.may_have_id("unused")
        ids.add_id(transaction_id)
    assert (ids.has_id("a"), ids.may_have_id("a")) == (False, True)
    retention_end = time.monotonic() + 600
    monkeypatch.setattr("puckett._unknown_ids.time", type("Clock", (), {"monotonic": lambda: retention_end}))
    assert (ids.may_have_id("a"), ids.may_have_id("c")) == (False, True)


def test_cancelled_commit_is_remembered(start_node: Callable[[], FakeNode]) -> None:
    node = start_node()
    node.script = [None, UNREACHABLE]

    async def cancel_and_retry() -> str:
        async with await AsyncClient.connect(node.url) as client:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(client.commit("order", [add("seats", -1)], timeout=60), 1)
            return (await client.commit("order", [add("seats", -1)], timeout=1)).status

    assert asyncio.run(cancel_and_retry()) == "unknown"
