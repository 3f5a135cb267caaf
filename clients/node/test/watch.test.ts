// When a watch keeps its stream and when it moves, against scripted servers.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { add, Client, InvalidRequestError, type WatchUpdate } from "../src/index.js";
import { COMMITTED, FakeNode, UNREACHABLE } from "./fake-node.js";

const OUTAGE_STALENESS_MS = 3_600_000;
const TEST_OPTIONS = { timeout: 60_000 };

/** Returns a client that is connected to the gateway `first`. */
async function startGateways(context: TestContext): Promise<{ client: Client; first: FakeNode; second: FakeNode }> {
  const [first, second] = [await FakeNode.startServer(context), await FakeNode.startServer(context)];
  first.nodeList.fromGateway = second.nodeList.fromGateway = true;
  second.handshakeDelayMs = 60_000;
  const client = await Client.connect([first.url, second.url], { timeoutMs: 30_000 });
  context.after(() => client.close());
  second.handshakeDelayMs = 0;
  return { client, first, second };
}

async function readUpdate(updates: AsyncGenerator<WatchUpdate, void>): Promise<WatchUpdate> {
  return (await updates.next()).value ?? assert.fail("the watch has ended");
}

test("a stale watch moves to a gateway that has fresh rows", TEST_OPTIONS, async (context) => {
  const { client, first, second } = await startGateways(context);
  first.watchStalenessMs = OUTAGE_STALENESS_MS;
  const updates = client.watch("{train}");
  let update = await readUpdate(updates);
  while (update.stalenessMs >= OUTAGE_STALENESS_MS) update = await readUpdate(updates);
  assert.deepEqual([update.reset, second.watchPositions], [true, [first.address]]);
});

test("a watch keeps its stream in an outage, while commits move and its reader pauses", TEST_OPTIONS, async (context) => {
  const { client, first, second } = await startGateways(context);
  first.watchStalenessMs = OUTAGE_STALENESS_MS;
  const updates = client.watch("{train}");
  await readUpdate(updates);
  first.watchFailure = second.watchFailure = "silence";
  [first.script, second.script] = [[UNREACHABLE], [COMMITTED]];
  assert.equal((await client.commit("order", [add("seats", -1)])).status, "committed");
  await sleep(2100);
  while (second.watchPositions.length === 0) assert.equal((await readUpdate(updates)).reset, false);
  assert.equal((await readUpdate(updates)).reset, false);
});

test("a prefix or page token that no server would read is invalid", TEST_OPTIONS, async (context) => {
  const { client } = await startGateways(context);
  const text = "x".repeat(9 << 20);
  await assert.rejects(readUpdate(client.watch("{train}".padEnd(9000, "x"))), InvalidRequestError);
  await assert.rejects(client.scanPage(text), InvalidRequestError);
  await assert.rejects(client.scanPage("", { pageToken: text }), InvalidRequestError);
  await assert.rejects(client.deletePrefix(text), InvalidRequestError);
});

test("a watch leaves a gateway that has its limit of watches", TEST_OPTIONS, async (context) => {
  const { client, first, second } = await startGateways(context);
  first.watchFailure = "overloaded";
  await readUpdate(client.watch("{train}"));
  assert.deepEqual(second.watchPositions, [""]);
});

test("a watch with a short timeout leaves a silent gateway", TEST_OPTIONS, async (context) => {
  const { client, first, second } = await startGateways(context);
  const updates = client.watch("{train}", { timeoutMs: 2000 });
  await readUpdate(updates);
  assert.equal((await readUpdate(updates)).reset, true);
  assert.deepEqual(second.watchPositions, [first.address]);
});

test("more watches than a session has streams delay no commit", TEST_OPTIONS, async (context) => {
  const watchCount = 1100;
  const { client, first, second } = await startGateways(context);
  await Promise.all(Array.from({ length: watchCount }, () => readUpdate(client.watch("{train}", { timeoutMs: 120_000 }))));
  assert.equal((await client.commit("order", [add("seats", -1)])).status, "committed");
  assert.deepEqual([first.watchPositions.length, first.commits.length, second.watchPositions], [watchCount, 1, []]);
});
