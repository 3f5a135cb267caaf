// Sells the last two seats of a train through gRPC, with a client generated from the schema.
//
//   puckett cluster init demo && puckett cluster up demo
//   npm ci && npm start
//
// PUCKETT_URL selects the node. A cluster with TLS also needs PUCKETT_TOKEN, and
// NODE_EXTRA_CA_CERTS set to its ca.pem.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { DurationSchema, durationMs } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { FailureReason, Status, StoreService } from "./generated/puckett/v1/store_pb.js";

const MAX_ATTEMPT_COUNT = 20;
const RETRY_DELAY_MS = 100;
const PRICE_CENTS = 1500n;

// Any other error can follow a commit, as when the connection breaks before the response arrives.
const PERMANENT_ERROR_CODES = [Code.InvalidArgument, Code.Unauthenticated, Code.PermissionDenied, Code.AlreadyExists];

const addToken = (next) => (request) => {
  request.header.set("Authorization", `Bearer ${process.env.PUCKETT_TOKEN}`);
  return next(request);
};
const store = createClient(
  StoreService,
  createGrpcTransport({
    baseUrl: process.env.PUCKETT_URL ?? "http://127.0.0.1:7400",
    defaultTimeoutMs: 5000,
    interceptors: process.env.PUCKETT_TOKEN ? [addToken] : [],
  }),
);

const buildPut = (key, text) => ({ kind: { case: "put", value: { key, content: { case: "value", value: text } } } });
const buildPutCounter = (key, value) => ({ kind: { case: "putCounter", value: { key, value } } });
const buildAdd = (key, delta) => ({ kind: { case: "add", value: { key, delta } } });

/**
 * Calls runAttempt until it returns a final outcome. Every attempt uses the same transaction ID, so
 * a retry after a lost response cannot charge twice.
 */
async function retryUntilFinal(transactionId, runAttempt) {
  let lastError;
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    let delayMs = RETRY_DELAY_MS;
    try {
      const outcome = await runAttempt();
      if ([Status.committed, Status.rejected, Status.aborted].includes(outcome.status)) return outcome;
      if (outcome.retryAfter) delayMs = durationMs(outcome.retryAfter);
    } catch (error) {
      if (!(error instanceof ConnectError) || PERMANENT_ERROR_CODES.includes(error.code)) throw error;
      lastError = error;
      const [retryAfter] = error.findDetails(DurationSchema);
      if (retryAfter) delayMs = durationMs(retryAfter);
    }
    // Jitter keeps refused clients from returning together.
    await sleep(delayMs * (1 + Math.random()));
  }
  throw new Error(`transaction ${transactionId} may have committed; call ResolveOutcome before you report a result`, {
    cause: lastError,
  });
}

function commitOperations(transactionId, operations) {
  return retryUntilFinal(transactionId, () => store.commit({ transactionId, operations }));
}

/**
 * Commits buildOperations(rows) if the rows of keys are still unchanged, and otherwise reads again. A retry after a lost
 * response reads its own effects, and builds other operations. The fingerprint tells it from a reuse of the ID.
 */
function runTransaction(transactionId, fingerprint, keys, buildOperations) {
  let retryToken;
  return retryUntilFinal(transactionId, async () => {
    const { rows, token, refusal, retryAfter } = await store.fetch({ keys, token: retryToken, fingerprint });
    if (refusal !== undefined) {
      retryToken = token;
      return { status: Status.refused, retryAfter };
    }
    const outcome = await store.commit({ transactionId, token, operations: buildOperations(rows) });
    retryToken = outcome.retryToken;
    return outcome;
  });
}

function printOutcome(label, { status, duplicate, failure }) {
  const detail = failure ? ` (${failure.key}: ${FailureReason[failure.reason]})` : "";
  console.log(`${label}: ${Status[status]}${duplicate ? " (duplicate)" : ""}${detail}`);
}

const runId = randomUUID();
const seatsKey = `example/${runId}/seats`;
const walletKey = `example/${runId}/wallet`;
const buySeat = (orderId) =>
  commitOperations(orderId, [
    buildAdd(seatsKey, -1n),
    buildAdd(walletKey, -PRICE_CENTS),
    buildPut(`order/{${orderId}}`, "1 seat"),
  ]);

printOutcome(
  "setup",
  await commitOperations(`${runId}-setup`, [buildPutCounter(seatsKey, 2n), buildPutCounter(walletKey, 10_000n)]),
);
for (const order of [1, 1, 2, 3]) printOutcome(`order ${order}`, await buySeat(`${runId}-${order}`));
printOutcome(
  "10% bonus",
  await runTransaction(`${runId}-bonus`, `10% bonus for ${walletKey}`, [walletKey], ([wallet]) => [
    buildAdd(walletKey, wallet.content.value.value / 10n),
  ]),
);

const [seats, wallet] = (await store.read({ keys: [seatsKey, walletKey] })).rows.map((row) => row.content.value.value);
console.log(`seats: ${seats}, wallet: ${wallet}`);
