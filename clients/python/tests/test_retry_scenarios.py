"""The retry rules that all clients share. retry_scenarios_test.go documents the fields."""

import json
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from fake_node import COMMITTED, UNREACHABLE, FakeNode, Step

import puckett
from puckett.v1 import store_pb2 as api

SCENARIOS = json.loads((Path(__file__).parents[2] / "retry-scenarios.json").read_text())
OPERATIONS = [puckett.add("seats", -1)]
STEPS: dict[str, Step] = {
    "committed": COMMITTED,
    "unknown": api.CommitResult(outcome=api.Outcome(status=api.unknown)),
    "unavailable": api.CommitResult(outcome=api.Outcome(status=api.refused, refusal=api.unavailable)),
    "unreachable": UNREACHABLE,
    "unreachable_checked": api.CommitResult(
        outcome=api.Outcome(status=api.refused, refusal=api.unreachable, id_checked=True)
    ),
    "conflict": api.CommitResult(outcome=api.Outcome(status=api.refused, refusal=api.conflict, retry_token=b"retry")),
    "mismatch": api.CommitResult(
        outcome=COMMITTED.outcome, error=api.Error(code="already_exists", message="other operations")
    ),
    "denied": api.CommitResult(error=api.Error(code="unauthenticated", message="the token has changed")),
    "expired": api.CommitResult(error=api.Error(code="failed_precondition", message="transaction ID expired")),
    "internal": api.CommitResult(error=api.Error(code="internal", message="failure")),
    "disconnect": "INVALID_ARGUMENT",
    "silence": None,
}
RESOLVED_STATUSES = {
    "aborted": api.aborted,
    "committed": api.committed,
    "mismatch": api.committed,
    "unknown": api.unknown,
}


class SoldOutError(Exception):
    pass


def run_call(client: puckett.Client, node: FakeNode, call: dict[str, Any]) -> puckett.Outcome:
    transaction_id, timeout = call.get("transactionId", "order"), call.get("timeoutMs", 60_000) / 1000
    was_unknown = call.get("wasUnknown", False)

    def buy_seat(transaction: puckett.Transaction) -> list[puckett.Operation]:
        transaction.read(["seats"])
        if len(node.commits) >= call.get("failsAfterCommitCount", math.inf):
            raise SoldOutError
        time.sleep(call.get("functionDelayMs", 0) / 1000)
        return OPERATIONS

    if call["method"] == "commit":
        return client.commit(transaction_id, OPERATIONS, timeout=timeout, was_unknown=was_unknown)
    if call["method"] == "resolve":
        return client.resolve_outcome(transaction_id, timeout=timeout)
    return client.transact(transaction_id, buy_seat, fingerprint="1 seat", timeout=timeout, was_unknown=was_unknown)


def describe_call(client: puckett.Client, node: FakeNode, call: dict[str, Any]) -> str:
    try:
        outcome = run_call(client, node, call)
    except puckett.MismatchError as error:
        return f"mismatch {error.outcome.status}"
    except puckett.IdExpiredError:
        return "expired"
    except puckett.DeniedError:
        return "denied"
    except SoldOutError:
        return "function error"
    if outcome.status == "refused":
        return f"refused {outcome.refusal} {'checked' if outcome.id_checked else 'unchecked'}"
    return outcome.status


@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: scenario["name"])
def test_retry_scenario(start_node: Callable[[], FakeNode], scenario: dict[str, Any]) -> None:
    node, calls, resolution = start_node(), scenario["calls"], scenario.get("resolution")
    node.script = [STEPS[step] for step in scenario["commits"]]
    node.resolved_status = RESOLVED_STATUSES[resolution or "aborted"]
    node.is_resolved_id_reused = resolution == "mismatch"
    with puckett.Client.connect(node.url) as client:
        assert [describe_call(client, node, call) for call in calls] == [call["expected"] for call in calls]
    assert scenario.get("minCommitCount", 0) <= len(node.commits) == scenario.get("commitCount", len(node.commits))
    assert bool(node.resolved_ids) == (resolution is not None)
    if [call["method"] for call in calls] == ["commit"]:
        assert all(request == node.commits[0] for request in node.commits)
    if "conflict" in scenario["commits"]:
        assert node.fetch_tokens == [b"", b"retry"]
