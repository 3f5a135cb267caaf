// The retry rules that all clients share. retry_scenarios_test.go documents the fields.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError } from "@connectrpc/connect";
import { OutcomeSchema, RefusalReason, Status } from "../src/generated/puckett/v1/store_pb.js";
import { add, Client, DeniedError, IdExpiredError, MismatchError, type Outcome } from "../src/index.js";
import { COMMITTED, FakeNode, type Step, STREAM_ERROR, UNREACHABLE } from "./fake-node.js";

interface ScenarioCall {
  method: "commit" | "transact" | "resolve";
  transactionId?: string;
  timeoutMs?: number;
  wasUnknown?: boolean;
  failsAfterCommitCount?: number;
  functionDelayMs?: number;
  expected: string;
}

interface Scenario {
  name: string;
  commits: string[];
  resolution?: "aborted" | "committed" | "unknown" | "mismatch";
  calls: ScenarioCall[];
  commitCount?: number;
  minCommitCount?: number;
}

const OPERATIONS = [add("seats", -1)];
const FUNCTION_ERROR = new Error("sold out");
const STEPS: Record<string, Step> = {
  committed: COMMITTED,
  unknown: { outcome: { status: Status.unknown } },
  unavailable: { outcome: { status: Status.refused, refusal: RefusalReason.unavailable } },
  unreachable: UNREACHABLE,
  unreachable_checked: { outcome: { status: Status.refused, refusal: RefusalReason.unreachable, idChecked: true } },
  conflict: { outcome: { status: Status.refused, refusal: RefusalReason.conflict, retryToken: Buffer.from("retry") } },
  mismatch: { outcome: { status: Status.committed }, error: { code: "already_exists", message: "other operations" } },
  denied: { error: { code: "unauthenticated", message: "the token has changed" } },
  expired: { error: { code: "failed_precondition", message: "transaction ID expired" } },
  internal: { error: { code: "internal", message: "failure" } },
  disconnect: STREAM_ERROR,
  silence: "silence",
};

function runCall(client: Client, node: FakeNode, call: ScenarioCall): Promise<Outcome> {
  const { transactionId = "order", timeoutMs = 60_000, wasUnknown, failsAfterCommitCount = Infinity } = call;
  if (call.method === "commit") return client.commit(transactionId, OPERATIONS, { timeoutMs, wasUnknown });
  if (call.method === "resolve") return client.resolveOutcome(transactionId, { timeoutMs });
  return client.transact(
    transactionId,
    async (transaction) => {
      await transaction.read(["seats"]);
      if (node.commits.length >= failsAfterCommitCount) throw FUNCTION_ERROR;
      return sleep(call.functionDelayMs ?? 0, OPERATIONS);
    },
    { timeoutMs, wasUnknown, fingerprint: "1 seat" },
  );
}

function describeOutcome(outcome: Outcome): string {
  return outcome.status === "refused"
    ? `refused ${outcome.refusal} ${outcome.idChecked ? "checked" : "unchecked"}`
    : outcome.status;
}

function describeError(error: unknown): string {
  if (error instanceof MismatchError) return `mismatch ${error.outcome.status}`;
  if (error instanceof IdExpiredError) return "expired";
  if (error instanceof DeniedError) return "denied";
  return error === FUNCTION_ERROR ? "function error" : String(error);
}

const scenarios = JSON.parse(readFileSync(new URL("../../../retry-scenarios.json", import.meta.url), "utf8")) as Scenario[];

await describe("retry scenarios", { concurrency: true }, () => {
  for (const { name, commits, resolution, calls, commitCount, minCommitCount = 0 } of scenarios) {
    test(name, async (context) => {
      const node = await FakeNode.startServer(
        context,
        commits.map((step) => STEPS[step] ?? assert.fail(step)),
      );
      node.resolvedStatus = Status[resolution === "mismatch" ? "committed" : (resolution ?? "aborted")];
      const detail = { desc: OutcomeSchema, value: { status: Status.committed } };
      if (resolution === "mismatch")
        node.validationError = new ConnectError("another fingerprint", Code.AlreadyExists, undefined, [detail]);
      const client = await Client.connect(node.url);
      context.after(() => client.close());
      for (const call of calls)
        assert.equal(await runCall(client, node, call).then(describeOutcome, describeError), call.expected);
      assert.equal(node.commits.length, commitCount ?? Math.max(node.commits.length, minCommitCount));
      assert.equal(node.resolvedIds.size > 0, resolution !== undefined);
      if (calls.length === 1 && calls[0]?.method === "commit")
        for (const request of node.commits) assert.deepEqual(request, node.commits[0]);
      if (commits.includes("conflict")) assert.deepEqual(node.fetchTokens, ["", "retry"]);
    });
  }
});
