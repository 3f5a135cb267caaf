// Retries and failover, against scripted servers.

import assert from "node:assert/strict";
import type { Http2Session } from "node:http2";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Http2SessionManager } from "@connectrpc/connect-node";
import { BatchStream } from "../src/batch-stream.js";
import { RefusalReason, Status } from "../src/generated/puckett/v1/store_pb.js";
import { add, Client, ClosedError } from "../src/index.js";
import { COMMITTED, FakeNode, OVERLOADED, type Step, STREAM_ERROR, UNREACHABLE } from "./fake-node.js";

const OPERATIONS = [add("seats", -1)];
// For a call that must succeed, however slow the machine is.
const LONG_TIMEOUT_MS = 60_000;
// Ticks measure how long a client waits. Unlike the clock, they stop while a busy machine does not run the process.
const TICK_MS = 10;

async function connectClient(context: TestContext, ...nodes: FakeNode[]): Promise<Client> {
  const client = await Client.connect(nodes.map((node) => node.url));
  context.after(() => client.close());
  return client;
}

async function startClient(context: TestContext, ...script: Step[]): Promise<{ node: FakeNode; client: Client }> {
  const node = await FakeNode.startServer(context, script);
  return { node, client: await connectClient(context, node) };
}

async function waitUntil(isDone: () => boolean): Promise<void> {
  const deadline = performance.now() + 10_000;
  while (!isDone()) {
    assert(performance.now() < deadline);
    await sleep(5);
  }
}

/** Unlike one long sleep, it lets the event loop handle pending I/O at least tickCount times. */
async function waitForTicks(tickCount: number): Promise<void> {
  for (let tick = 0; tick < tickCount; tick++) await sleep(TICK_MS);
}

test("a refusal with a checked ID has the restore point", async (context) => {
  const refusal = { status: Status.refused, refusal: RefusalReason.unreachable, retryAfter: { seconds: 3600n } };
  const { client } = await startClient(context, { outcome: { ...refusal, idChecked: true, restorePoint: { seconds: 60n } } });
  const outcome = await client.commit("lost", OPERATIONS, { timeoutMs: LONG_TIMEOUT_MS });
  assert(outcome.status === "refused");
  assert.deepEqual([outcome.idChecked, outcome.restorePoint], [true, new Date(60_000)]);
});

test("the retry delay is honored", async (context) => {
  const { node, client } = await startClient(context, OVERLOADED, COMMITTED, OVERLOADED);
  assert.equal((await client.commit("first", OPERATIONS)).status, "committed");
  assert(Math.max(...node.commitTimes) - Math.min(...node.commitTimes) >= 299);
  const expected = {
    status: "refused",
    refusal: "overloaded",
    idChecked: false,
    retryAfterMs: 300,
    detail: "refused: overloaded",
  };
  assert.deepEqual(await client.commit("second", OPERATIONS, { timeoutMs: 300 }), expected);
  assert.equal(node.commits.length, 3);
});

test("a silent request ends at its deadline, and delays no other", { timeout: 5000 }, async (context) => {
  const { client } = await startClient(context, "silence", COMMITTED);
  const calls = ["silent", "other"].map(async (id) => (await client.commit(id, OPERATIONS, { timeoutMs: 1000 })).status);
  assert.equal(await Promise.race(calls), "committed");
  assert.equal(await calls[0], "unknown");
});

test("a request waits beyond its timeout while the stream delivers other results", async (context) => {
  const { node, client } = await startClient(context, "silence", COMMITTED);
  const calls = { hasEnded: false };
  const outcome = client.commit("slow", OPERATIONS, { timeoutMs: 2000 }).finally(() => (calls.hasEnded = true));
  while (!calls.hasEnded) await client.commit("other", OPERATIONS);
  assert.equal((await outcome).status, "unknown");
  assert.equal(node.commits.filter(({ transactionId }) => transactionId === "slow").length, 1);
});

test("concurrent commits share batches", async (context) => {
  const { node, client } = await startClient(context, COMMITTED);
  await Promise.all(Array.from({ length: 2000 }, (_, index) => client.commit(`order-${index}`, OPERATIONS)));
  assert.equal(node.commits.length, 2000);
  assert(node.batchCount < 100);
});

for (const [name, step] of Object.entries<Step>({ silent: "silence", partitioned: UNREACHABLE, failing: STREAM_ERROR })) {
  test(`a commit fails over from a ${name} node`, async (context) => {
    const [faulty, healthy] = [await FakeNode.startServer(context, [step]), await FakeNode.startServer(context)];
    healthy.nodeList.clusterId = 2n; // The client cannot move to it yet.
    faulty.nodeList.nodes.push({ address: healthy.address });
    const client = await connectClient(context, faulty);
    await waitForTicks(20);
    const outcome = client.commit("order", OPERATIONS, { timeoutMs: 4000 });
    await waitUntil(() => faulty.commits.length > 0);
    healthy.nodeList.clusterId = 1n;
    assert.equal((await outcome).status, "committed");
    assert.deepEqual(healthy.commits, faulty.commits.slice(0, 1));
  });
}

for (const [name, fromGateway, clusterId, expectedStatus] of [
  ["replaces a dead seed", false, 1n, "committed"],
  ["does not replace a gateway", true, 1n, "refused"],
  ["of another cluster is not used", false, 2n, "refused"],
] as const) {
  test(`a discovered node ${name}`, async (context) => {
    const [seed, other] = [await FakeNode.startServer(context), await FakeNode.startServer(context)];
    seed.nodeList.nodes.push({ address: other.address });
    seed.nodeList.fromGateway = fromGateway;
    other.nodeList.clusterId = clusterId;
    const client = await connectClient(context, seed);
    assert.equal((await client.commit("first", OPERATIONS)).status, "committed");
    seed.stopServer();
    await waitForTicks(20); // The client notices the end of the stream, so it sends nothing to the seed.
    const timeoutMs = expectedStatus === "committed" ? LONG_TIMEOUT_MS : 500;
    let tickCount = 0;
    const ticker = setInterval(() => tickCount++, TICK_MS);
    context.after(() => clearInterval(ticker));
    assert.equal((await client.commit("second", OPERATIONS, { timeoutMs })).status, expectedStatus);
    if (expectedStatus === "committed") assert(tickCount * TICK_MS < 500, `the failover took ${tickCount} ticks`);
  });
}

test("connect skips a dead seed", async (context) => {
  const [dead, live] = [await FakeNode.startServer(context), await FakeNode.startServer(context)];
  dead.stopServer();
  await assert.rejects(Client.connect(dead.url), { name: "UnavailableError", message: new RegExp(dead.address) });
  const client = await connectClient(context, dead, live);
  assert.equal((await client.commit("order", OPERATIONS)).status, "committed");
});

test("a read fails over from a silent node", async (context) => {
  const { node, client } = await startClient(context, COMMITTED);
  node.silentFetchCount = 1;
  const outcome = await client.transact("order", (transaction) => transaction.read(["seats"]).then(() => OPERATIONS), {
    timeoutMs: 6000,
  });
  assert.deepEqual([outcome.status, node.workTimeouts], ["committed", ["2000", "2000"]]);
});

test("close leaves a sent commit unknown", async (context) => {
  const { node, client } = await startClient(context, "silence");
  const outcome = client.commit("order", OPERATIONS);
  await waitUntil(() => node.commits.length > 0);
  client.close();
  assert.deepEqual(await outcome, { status: "unknown", retryAfterMs: 0, detail: "the client is closed" });
  await assert.rejects(client.commit("late", OPERATIONS), ClosedError);
});

test("concurrent reads of a transaction extend one token", async (context) => {
  const { node, client } = await startClient(context, COMMITTED);
  await client.transact("order", async (transaction) => {
    await Promise.all([transaction.read(["first"]), transaction.read(["second"])]);
    return OPERATIONS;
  });
  assert.deepEqual(
    [...node.fetchTokens, ...node.commits.map(({ token }) => Buffer.from(token).toString())],
    ["", "fetch 1", "fetch 2"],
  );
});

test("close destroys no session in the continuation of a response", async (context) => {
  const { client } = await startClient(context, COMMITTED);
  await client.resolveOutcome("order");
  const abort = context.mock.method(Http2SessionManager.prototype, "abort");
  client.close();
  await new Promise((resolve) => process.nextTick(resolve));
  assert.equal(abort.mock.callCount(), 0);
  await waitUntil(() => abort.mock.callCount() > 0);
});

test("a request has a timeout of at most 60 s", async (context) => {
  const { node, client } = await startClient(context, COMMITTED);
  assert.equal((await client.resolveOutcome("order", { timeoutMs: 2 ** 31 - 1 })).status, "aborted");
  assert.deepEqual(node.resolveTimeouts, ["60000m"]);
});

test("a stream that never connects loses its connection", async () => {
  const stream = new BatchStream(() => ({ [Symbol.asyncIterator]: () => ({ next: () => new Promise<never>(() => undefined) }) }));
  await assert.rejects(stream.send({ request: {}, size: 1 }, 50, performance.now() + 1000), {
    details: { refusal: "unavailable", isConnectionLost: true },
  });
});

test("no request reaches another cluster at the same address", async (context) => {
  const node = await FakeNode.startServer(context);
  node.nodeList.fromGateway = true;
  const [committer, resolver] = [await connectClient(context, node), await connectClient(context, node)];
  node.nodeList.clusterId = 2n;
  const [outcome, resolved] = await Promise.all([
    committer.commit("order", OPERATIONS, { timeoutMs: 3000 }),
    resolver.resolveOutcome("order", { timeoutMs: 3000 }),
  ]);
  assert.deepEqual([outcome.status, resolved.status, node.commits, node.resolvedIds.size], ["refused", "unknown", [], 0]);
});

test("a client follows each new restore, and returns to no earlier cluster", async (context) => {
  const { node, client } = await startClient(context, COMMITTED);
  for (const [clusterId, sourceClusterIds, expectedStatus] of [
    [2n, [1n], "aborted"],
    [3n, [1n], "aborted"],
    [2n, [1n], "unknown"],
    [1n, [], "unknown"],
  ] as const) {
    Object.assign(node.nodeList, { clusterId, sourceClusterIds });
    const timeoutMs = expectedStatus === "aborted" ? LONG_TIMEOUT_MS : 500;
    assert.equal((await client.resolveOutcome("order", { timeoutMs })).status, expectedStatus);
  }
});

test("a commit reaches the only healthy gateway, although it answers handshakes last", async (context) => {
  const partitioned = [await FakeNode.startServer(context, [UNREACHABLE]), await FakeNode.startServer(context, [UNREACHABLE])];
  const healthy = await FakeNode.startServer(context);
  healthy.handshakeDelayMs = 300;
  for (const gateway of [...partitioned, healthy]) gateway.nodeList.fromGateway = true;
  const client = await connectClient(context, ...partitioned, healthy);
  assert.equal((await client.commit("order", OPERATIONS, { timeoutMs: 30_000 })).status, "committed");
});

test("a proxy is dialed again before most of the silent nodes", async (context) => {
  const proxy = await FakeNode.startServer(context);
  const nodes = await Promise.all(Array.from({ length: 60 }, () => FakeNode.startServer(context)));
  for (const node of nodes) node.handshakeDelayMs = 10 * LONG_TIMEOUT_MS;
  proxy.nodeList.nodes.push(...nodes.map(({ address }) => ({ address })));
  const client = await connectClient(context, proxy);
  for (const transactionId of ["first", "second", "third"]) {
    assert.equal((await client.commit(transactionId, OPERATIONS, { timeoutMs: 30_000 })).status, "committed");
    proxy.closeConnections();
  }
});

test("a call directly after the GOAWAY of an idle connection raises no uncaught exception", async (context) => {
  const sessions: Http2Session[] = [];
  // eslint-disable-next-line @typescript-eslint/unbound-method -- It is applied to the caller's object.
  const { request } = Http2SessionManager.prototype;
  context.mock.method(
    Http2SessionManager.prototype,
    "request",
    async function (this: Http2SessionManager, ...parameters: Parameters<typeof request>) {
      const stream = await request.apply(this, parameters);
      sessions.push(stream.session ?? assert.fail());
      return stream;
    },
  );
  const { node, client } = await startClient(context, COMMITTED);
  await waitForTicks(20); // The stream of the handshake closes.
  const goaway = new Promise((resolve) => sessions.at(-1)?.once("goaway", resolve));
  node.drainConnections();
  await goaway;
  assert.equal((await client.commit("order", OPERATIONS, { timeoutMs: LONG_TIMEOUT_MS })).status, "committed");
});

test("connect retries an overloaded handshake, also if another seed fails", async (context) => {
  const [failing, overloaded] = [await FakeNode.startServer(context), await FakeNode.startServer(context)];
  failing.handshakeRetryDelaysMs = [0, 0, 0, 0];
  overloaded.handshakeRetryDelaysMs = [1, 1, 1];
  const client = await Client.connect([failing.url, overloaded.url], { timeoutMs: LONG_TIMEOUT_MS });
  client.close();
  assert.deepEqual(overloaded.handshakeRetryDelaysMs, []);
});

for (const [retryAfterMs, refusal] of [
  [2 * LONG_TIMEOUT_MS, "overloaded"],
  [0, "unreachable"],
] as const) {
  test(`connect fails as ${refusal} after one handshake with the retry delay ${retryAfterMs} ms`, async (context) => {
    const node = await FakeNode.startServer(context);
    // A second handshake would succeed.
    node.handshakeRetryDelaysMs = [retryAfterMs];
    await assert.rejects(Client.connect(node.url, { timeoutMs: LONG_TIMEOUT_MS }), { refusal, retryAfterMs });
  });
}

test("connect fails at its deadline during a retried handshake", async (context) => {
  const node = await FakeNode.startServer(context);
  node.handshakeRetryDelaysMs = [1];
  // The second handshake would succeed within its own timeout.
  node.handshakeDelayMs = 2000;
  await assert.rejects(Client.connect(node.url, { timeoutMs: 500 }), { name: "UnavailableError" });
});

test("a watch continues from its position at another node", async (context) => {
  const nodes = [await FakeNode.startServer(context), await FakeNode.startServer(context)];
  const updates = (await connectClient(context, ...nodes)).watch("{train}", { timeoutMs: LONG_TIMEOUT_MS });
  assert.equal((await updates.next()).value?.reset, true);
  const [first, second] = nodes.sort((left, right) => right.watchPositions.length - left.watchPositions.length);
  first?.stopServer();
  assert.equal((await updates.next()).value?.reset, true);
  assert.deepEqual([first?.watchPositions, second?.watchPositions], [[""], [first?.address]]);
  await updates.return();
});

const UNKNOWN: Step = { outcome: { status: Status.unknown } };
const CONFLICT: Step = { outcome: { status: Status.refused, refusal: RefusalReason.conflict, retryToken: Buffer.from("retry") } };

test("a run without a read continues the token of a request that may have committed", async (context) => {
  for (const doesThrow of [false, true]) {
    const { node, client } = await startClient(context, UNKNOWN, CONFLICT, COMMITTED);
    node.resolvedIds.add("order");
    node.resolvedStatus = Status.committed;
    const outcome = await client.transact(
      "order",
      async (transaction) => {
        if (node.commits.length === 0) await transaction.read(["seats"]);
        else if (doesThrow) throw new Error("the offer has expired");
        return OPERATIONS;
      },
      { timeoutMs: LONG_TIMEOUT_MS },
    );
    assert.deepEqual([outcome.status, node.fetchTokens], ["committed", ["", "retry"]]);
  }
});

test("a retry aborts its ID before it reports the expired ID of a hold", async (context) => {
  const message = 'transaction ID expired: hold "cart" is not active';
  const { node, client } = await startClient(context, { error: { code: "failed_precondition", message } });
  const options = { timeoutMs: LONG_TIMEOUT_MS, wasUnknown: true, fingerprint: "1 seat" };
  await assert.rejects(
    client.transact("order", () => OPERATIONS, options),
    { name: "IdExpiredError" },
  );
  assert.deepEqual([...node.resolvedIds], ["order"]);
});

test("a request with a truncated response is repeated", async (context) => {
  const { node, client } = await startClient(context, COMMITTED);
  node.truncatedFetchCount = 1;
  const outcome = await client.transact("order", (transaction) => transaction.read(["seats"]).then(() => OPERATIONS), {
    timeoutMs: LONG_TIMEOUT_MS,
  });
  assert.deepEqual([outcome.status, node.truncatedFetchCount < 0], ["committed", true]);
});

test("no run continues the token of one that failed before a read", async (context) => {
  const { node, client } = await startClient(context, COMMITTED);
  node.refusedValidationCount = 1;
  const outcome = await client.transact(
    "order",
    async (transaction) => {
      if (node.fetchTokens.length === 0) throw new Error("the price service has failed");
      await transaction.read(["seats"]);
      return OPERATIONS;
    },
    { timeoutMs: LONG_TIMEOUT_MS },
  );
  assert.deepEqual([outcome.status, node.fetchTokens], ["committed", ["", ""]]);
});

test("a transaction whose function returns just before the deadline sends no commit", async (context) => {
  const { node, client } = await startClient(context, COMMITTED);
  const outcome = await client.transact("order", () => sleep(965, OPERATIONS), { timeoutMs: 1000 });
  assert(outcome.status === "refused");
  assert.deepEqual([outcome.refusal, node.commits], ["timeout", []]);
});
