// Operations with a selection, ranges and watches, against the real cluster that clients_test.go starts.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as puckett from "../src/index.js";

const client = await puckett.Client.connect(process.env.PUCKETT_URL ?? "", { timeoutMs: 60_000 });
after(() => client.close());

async function commitAll(transactionId: string, ...operations: puckett.Operation[]): Promise<puckett.CommitDetails> {
  const outcome = await client.commit(transactionId, operations);
  assert.equal(outcome.status, "committed");
  return outcome;
}

test("a page token continues a reverse scan of a range", async () => {
  const prefix = `${randomUUID()}/`;
  await commitAll(prefix, ...["a", "b", "c", "d", "e"].map((name) => puckett.put(prefix + name, name)));
  const range = { startAfter: `${prefix}a`, endBefore: `${prefix}e`, reverse: true, pageSize: 1 };
  const first = await client.scanPage(prefix, range);
  const values = first.rows.map((row) => row.value);
  for await (const row of client.scan(prefix, { ...range, pageToken: first.nextPageToken })) values.push(row.value);
  assert.deepEqual(values, ["d", "c", "b"]);
  assert.equal((await client.scanPage(prefix)).nextPageToken, undefined);
  await assert.rejects(client.scanPage(prefix, { pageToken: first.nextPageToken }), /reverse = true/);
});

test("a watch follows its prefix", async () => {
  const prefix = `{${randomUUID()}}`;
  await commitAll(randomUUID(), puckett.put(`${prefix}a`, "1"));
  const rows = new Map<string, unknown>();
  for await (const { reset, rows: changedRows, stalenessMs } of client.watch(prefix)) {
    assert(stalenessMs >= 0);
    if (reset) rows.clear();
    for (const row of changedRows) rows.set(row.key, row.value);
    if (rows.has(`${prefix}b`)) break;
    if (rows.has(`${prefix}a`))
      await commitAll(`${prefix}2`, puckett.deleteRow(`${prefix}a`), puckett.putCounter(`${prefix}b`, 2));
  }
  assert.deepEqual([rows.get(`${prefix}a`), rows.get(`${prefix}b`)], [undefined, 2n]);
  await assert.rejects(client.watch("untagged/").next(), { name: "InvalidRequestError", message: /no complete hash tag/ });
});

test("malformed bit operations name their argument", async () => {
  for (const [build, message] of [
    [() => puckett.claimBits(["k"], { unitBits: 32, mask: 1 << 31, count: 1 }), /mask is -2147483648/],
    [() => puckett.claimBits(["k"], { unitBits: 8, mask: 1, count: 1.5 }), /count is 1.5/],
    [() => puckett.claimBits(["k"], { unitBits: 8, mask: 256, count: 1 }), /mask is 0x100/],
    [() => puckett.claimBits(["a", "b"], { unitBits: 8, mask: 1, count: 1 }), /hash tag/],
    [() => puckett.claimUnits("k", { unitBits: 8, mask: 1, units: [] }), /units is \[\]/],
    [() => puckett.releaseBits("k", { unitBits: 8, mask: 1, units: [-1] }), /unit is -1/],
    [() => puckett.addFirst([], 1), /no keys/],
    [() => puckett.put("k", "", { held: true }), /hold/],
  ] as const) {
    await assert.rejects(async () => client.commit(randomUUID(), [build()]), { name: "InvalidRequestError", message });
  }
});

test("the store chooses seats and fares, and every answer repeats the choice", async () => {
  const name = randomUUID();
  const [full, coach, cheap, normal, cart] = [
    `{${name}}full`,
    `{${name}}coach`,
    `{${name}}cheap`,
    `{${name}}normal`,
    `{${name}}cart`,
  ];
  const bits = { unitBits: 64, mask: 1n << 63n } as const;
  await commitAll(
    randomUUID(),
    puckett.put(full, new Uint8Array(8)),
    puckett.put(coach, new Uint8Array(64)),
    puckett.putCounter(cheap, 1),
    puckett.putCounter(normal, 9),
  );
  await commitAll(randomUUID(), puckett.claimUnits(coach, { ...bits, units: [2] }));
  await client.createFeed(name, { prefixes: [`{${name}}`] });
  const operations = [
    puckett.claimBits([full, coach], { ...bits, count: 3, groupSize: 4 }),
    puckett.addFirst([cheap, normal], -3),
    puckett.put(cart, "held", { held: true, withSelections: true }),
    puckett.hold({ timeoutMs: 600_000 }),
  ];
  const { selections, commitTime } = await commitAll(name, ...operations);
  assert.deepEqual(selections, [
    { operationIndex: 0, key: coach, units: [4, 5, 6] },
    { operationIndex: 1, key: normal, units: [] },
  ]);
  assert(commitTime && Math.abs(Date.now() - commitTime.getTime()) < 600_000);
  for (const answer of [await client.commit(name, operations), await client.getOutcome(name)])
    assert.deepEqual(answer.status === "committed" && [answer.selections, answer.commitTime], [selections, commitTime]);

  const release = { kind: "release_bits", key: coach, ...bits, units: [4, 5, 6] };
  const snapshot = await client.openSnapshot();
  const holds = [];
  for await (const hold of client.scanHolds(snapshot))
    if (hold.transactionId === name) holds.push([...hold.reversal, ...hold.otherReversals]);
  await client.closeSnapshot(snapshot);
  assert.deepEqual(holds, [[[normal, 3n], release, { kind: "delete", key: cart }]]);

  const storedValue = `held\n${JSON.stringify([{ key: coach, units: [4, 5, 6] }, { key: normal }])}`;
  const transactions = [];
  for await (const batch of client.subscribe(name, { stopAtPresent: true })) transactions.push(...batch.transactions);
  await client.deleteFeed(name);
  assert.deepEqual(
    transactions.map((transaction) => [
      transaction.selections,
      transaction.commitTime,
      transaction.operations[0],
      transaction.operations[2],
    ]),
    [[selections, commitTime, { ...release, kind: "claim_bits" }, { kind: "put", key: cart, value: storedValue, held: true }]],
  );

  for (const [operation, reason] of [
    [puckett.claimBits([full, coach], { ...bits, count: 3 }), "no_candidate"],
    [puckett.releaseBits(coach, { ...bits, units: [0] }), "bits_not_set"],
    [puckett.add(normal, -1, { resultMin: 6 }), "below_minimum"],
    [puckett.add(normal, 1, { resultMax: 6 }), "above_maximum"],
  ] as const) {
    const outcome = await client.transact(randomUUID(), () => [operation]);
    assert.equal(outcome.status === "rejected" && outcome.failure.reason, reason);
  }
  await commitAll(randomUUID(), puckett.releaseHold(name), puckett.releaseBits(coach, { ...bits, units: [2] }));
  assert.deepEqual((await client.read([coach]))[0].getBytes(), new Uint8Array(64));
});

test("explains a commit on request", async () => {
  const key = randomUUID();
  const options = { explain: true, traceparent: "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01" };
  for (const [status, write] of [
    ["committed", () => client.commit(randomUUID(), [puckett.put(key, "")], options)],
    ["rejected", () => client.transact(randomUUID(), () => [puckett.checkAbsent(key)], options)],
  ] as const) {
    const startTime = performance.now();
    const outcome = await write();
    assert.ok(outcome.status === status && outcome.explanation);
    const { clientMs, admissionMs, lockMs, voteMs, decisionMs } = outcome.explanation;
    assert.ok(decisionMs > 0 && clientMs + admissionMs + lockMs + voteMs + decisionMs <= performance.now() - startTime);
  }
  assert.ok(!("explanation" in (await client.commit(randomUUID(), [puckett.put(key, "")]))));
});

test("a slow reader of a watch skips to the current rows", async () => {
  const key = `{${randomUUID()}}`;
  const updates = client.watch(key);
  await updates.next();
  for (let value = 1; value <= 10; value++) {
    await commitAll(randomUUID(), puckett.put(key, String(value)));
    await sleep(250);
  }
  assert.equal((await updates.next()).value?.reset, true);
  await updates.return();
});

test("a reader that blocks the event loop skips to the current rows", async (context) => {
  const key = `{${randomUUID()}}`;
  const program = `
    const { Client, put } = await import(${JSON.stringify(new URL("../src/index.js", import.meta.url).href)});
    const client = await Client.connect(process.env.PUCKETT_URL);
    for (let value = 0; ; value++) await client.commit(crypto.randomUUID(), [put(${JSON.stringify(key)}, String(value))]);`;
  const writer = spawn(process.execPath, ["--input-type=module", "--eval", program], { stdio: "inherit" });
  context.after(() => writer.kill());
  let updateCount = 0;
  for await (const { reset } of client.watch(key)) {
    if (reset && updateCount > 0) break;
    assert(++updateCount < 100, "the reader has had 100 updates without a reset");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 500);
  }
});
