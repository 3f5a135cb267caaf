import assert from "node:assert/strict";
import { test } from "node:test";
import { UnknownIdSet } from "../src/unknown-ids.js";

test("an evicted ID is not refused within its retention", (context) => {
  const ids = new UnknownIdSet(2);
  for (const transactionId of "abcde") {
    assert(!ids.mayHaveId("unused"));
    ids.addId(transactionId);
  }
  assert.deepEqual([ids.hasId("a"), ids.mayHaveId("a")], [false, true]);
  const retentionEnd = performance.now() + 600_000;
  context.mock.method(performance, "now", () => retentionEnd);
  assert.deepEqual([ids.mayHaveId("a"), ids.mayHaveId("c")], [false, true]);
});
