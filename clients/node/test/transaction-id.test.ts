import assert from "node:assert/strict";
import { test } from "node:test";
import { deriveTransactionId, InvalidRequestError, newTransactionId } from "../src/index.js";

test("a new ID is a distinct UUIDv7 with the current time", () => {
  const startTime = Date.now();
  const ids = new Set(Array.from({ length: 100 }, newTransactionId));
  assert.equal(ids.size, 100);
  for (const id of ids) {
    assert.match(id, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
    const idTime = parseInt(id.replace("-", "").slice(0, 12), 16);
    assert(idTime >= startTime && idTime <= Date.now());
  }
});

test("a derived ID is the same as in Go and Python", () => {
  assert.equal(deriveTransactionId("019a0b1c-2d3e-7f40-8152-636475869708", "rückgabe"), "019a0b1c-2d3e-7079-a82e-5c53e2624b4b");
  assert.equal(deriveTransactionId("order-1", "rückgabe"), "order-1/rückgabe");
  assert.throws(() => deriveTransactionId(undefined as unknown as string, "pay"), InvalidRequestError);
});
