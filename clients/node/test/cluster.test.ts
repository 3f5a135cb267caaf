// The whole API, against the real clusters that clients_test.go starts.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import * as puckett from "../src/index.js";
import { add, Client, type Operation, put, putCounter, type Transaction } from "../src/index.js";

const MAX_INT64 = 2n ** 63n - 1n;
const { PUCKETT_URL = "", PUCKETT_TLS_URL = "", PUCKETT_TLS_CREDENTIALS = "" } = process.env;
const client = await Client.connect(PUCKETT_URL, { timeoutMs: 60_000 });
after(() => client.close());

async function commitAll(...operations: Operation[]): Promise<void> {
  assert.equal((await client.commit(randomUUID(), operations)).status, "committed");
}

/** Every answer for an ID has the recorded commit time. */
async function buildCommittedOutcome(id: string, duplicate: boolean, rerun: boolean): Promise<puckett.Outcome> {
  const recorded = await client.getOutcome(id);
  assert(recorded.status === "committed" && recorded.commitTime);
  return { status: "committed", duplicate, rerun, selections: [], commitTime: recorded.commitTime };
}

function generateKeys(prefix: string, count: number): string[] {
  return Array.from({ length: count }, (_, index) => `${prefix}/${String(index).padStart(4, "0")}`);
}

test("rows are exact", async () => {
  const [high, low, text, binary, deleted] = [randomUUID(), randomUUID(), `${randomUUID()}é🚆`, randomUUID(), randomUUID()];
  const bytes = Buffer.from([255, 0]);
  const putBytes = put(binary, bytes);
  bytes.fill(1);
  await commitAll(
    putCounter(high, MAX_INT64 - 2n, { max: MAX_INT64 - 1n }),
    add(high, 1),
    add(low, -MAX_INT64 - 1n, { create: true, min: -MAX_INT64 - 1n }),
    put(text, "\ufeffZürich"),
    putBytes,
    put(deleted, ""),
    puckett.deleteRow(deleted),
  );
  const rows = await client.read([high, low, text, binary, deleted]);
  assert.deepEqual(
    rows.map(({ value, min, max }) => [value, min, max]),
    [
      [MAX_INT64 - 1n, 0n, MAX_INT64 - 1n],
      [-MAX_INT64 - 1n, -MAX_INT64 - 1n, undefined],
      ["\ufeffZürich", undefined, undefined],
      [new Uint8Array([255, 0]), undefined, undefined],
      [undefined, undefined, undefined],
    ],
  );
  assert.equal(Buffer.from(rows[2].getBytes()).toString(), rows[2].getText());
  assert.throws(() => rows[4].getCounter(), /is absent, expected a counter/);
  assert.deepEqual(await client.read([]), []);
});

test("guards reject", async () => {
  const [key, absentKey] = [randomUUID(), randomUUID()];
  await commitAll(putCounter(key, 1));
  const [{ version }] = await client.read([key]);
  assert(version);
  await commitAll(puckett.checkVersion(key, version), puckett.setBounds(key, { max: 5 }), putCounter(key, 2, { keepMax: true }));
  for (const [guard, failedKey, reason] of [
    [add(key, -3), key, "below_minimum"],
    [add(key, 4), key, "above_maximum"],
    [puckett.checkVersion(key, version), key, "version_mismatch"],
    [puckett.checkAbsent(key), key, "row_exists"],
    [puckett.checkExists(absentKey), absentKey, "row_absent"],
  ] as const) {
    const expected = {
      status: "rejected",
      duplicate: false,
      rerun: false,
      failure: { key: failedKey, reason, operationIndex: 1 },
    };
    assert.deepEqual(await client.commit(randomUUID(), [put(randomUUID(), ""), guard]), expected);
  }
  assert.deepEqual(await client.getBounds([key, absentKey]), [
    { key, lowest: 2n, highest: 2n, mayBeMissing: false },
    { key: absentKey, lowest: undefined, highest: undefined, mayBeMissing: true },
  ]);
});

test("outcomes are recorded", async () => {
  const [id, lateId] = [randomUUID(), randomUUID()];
  const operations = [add(id, 1, { create: true })];
  for (const duplicate of [false, true])
    assert.deepEqual(await client.commit(id, operations), await buildCommittedOutcome(id, duplicate, false));
  await assert.rejects(
    client.commit(id, [add(id, 2)]),
    (error) => error instanceof puckett.MismatchError && error.outcome.status === "committed",
  );
  const outcomes = [
    await client.getOutcome(id),
    await client.resolveOutcome(id),
    await client.getOutcome(lateId),
    await client.resolveOutcome(lateId),
    await client.commit(lateId, operations),
  ];
  assert.deepEqual(
    outcomes.map(({ status }) => status),
    ["committed", "committed", "not_found", "aborted", "aborted"],
  );
});

test("scan returns all pages", async () => {
  const prefix = randomUUID();
  const keys = generateKeys(prefix, 25);
  await commitAll(...keys.map((key) => put(key, key)));
  const values = [];
  for await (const row of client.scan(prefix, { pageSize: 4 })) values.push(row.getText());
  assert.deepEqual(values, keys);
});

test("a snapshot keeps the rows that deletePrefix removes", async () => {
  const prefix = randomUUID();
  const keys = generateKeys(prefix, 1500);
  await commitAll(...keys.map((key) => put(key, key)));
  const snapshot = await client.openSnapshot();
  assert.equal(await client.deletePrefix(prefix), keys.length);
  assert.equal((await client.scan(prefix).next()).done, true);
  const values = [];
  for await (const row of client.scan(prefix, { snapshot })) values.push(row.getText());
  assert.deepEqual(values, keys);
  assert.equal((await client.read([`${prefix}/0000`], { snapshot }))[0].getText(), keys[0]);
  await assert.rejects(client.read([prefix], { snapshot: snapshot.id as never }), /the result of openSnapshot/);
  await assert.rejects(async () => {
    for (let attempt = 0; attempt < 100; attempt++) {
      await client.closeSnapshot(snapshot);
      await client.read([prefix], { snapshot });
    }
  }, puckett.SnapshotExpiredError);
});

test("a snapshot lists the active holds", async () => {
  const [holdId, key] = [randomUUID(), randomUUID()];
  await client.commit(holdId, [add(key, 2, { create: true }), puckett.hold({ timeoutMs: 600_000 })]);
  const snapshot = await client.openSnapshot();
  const reversals = [];
  for await (const hold of client.scanHolds(snapshot)) if (hold.transactionId === holdId) reversals.push(...hold.reversal);
  await client.closeSnapshot(snapshot);
  assert.deepEqual(reversals, [[key, -2n]]);
});

test("large and numerous commits fit the server's limits", async () => {
  const [value, counter] = [new Uint8Array(256 << 10).fill(255), randomUUID()];
  const groups = Array.from({ length: 5 }, () => generateKeys(randomUUID(), 7));
  await Promise.all(groups.map((keys) => commitAll(...keys.map((key) => put(key, value)))));
  await Promise.all(Array.from({ length: 5000 }, () => commitAll(add(counter, 1, { create: true }))));
  const rows = await client.read([counter, ...groups.flat().slice(0, 17)]);
  assert.deepEqual(
    rows.map((row) => row.value),
    [5000n, ...Array<Uint8Array>(17).fill(value)],
  );
});

test("concurrent transactions sell each seat once", async () => {
  const key = randomUUID();
  await commitAll(putCounter(key, 20));
  async function takeSeat(transaction: Transaction): Promise<Operation[]> {
    const [seats] = await transaction.read([key]);
    if (seats.getCounter() === 0n) throw new Error("sold out");
    return [putCounter(key, seats.getCounter() - 1n)];
  }
  const buySeat = (id: string) =>
    client.transact(id, takeSeat, { timeoutMs: 60_000, fingerprint: "1 seat" }).then(({ status }) => status, String);
  const ids = generateKeys(key, 30);
  const statuses = await Promise.all(ids.map(buySeat));
  assert.deepEqual(statuses.toSorted(), [...Array<string>(10).fill("Error: sold out"), ...Array<string>(20).fill("committed")]);
  // The function now throws, but the ID has committed.
  const winnerId = ids[statuses.indexOf("committed")] ?? assert.fail();
  assert.equal(await buySeat(winnerId), "committed");
  await assert.rejects(client.transact(winnerId, takeSeat, { fingerprint: "another request" }), puckett.MismatchError);
});

test("an error before the first read is thrown only if the ID has no outcome", async () => {
  const id = randomUUID();
  const failBeforeRead = () => Promise.reject(new Error("the sale is closed"));
  await assert.rejects(client.transact(id, failBeforeRead), /the sale is closed/);
  assert.equal((await client.transact(id, () => [put(id, "")])).status, "committed");
  await assert.rejects(client.transact(id, failBeforeRead), {
    name: "MismatchError",
    outcome: await buildCommittedOutcome(id, true, false),
  });
});

test("without a fingerprint, only equal operations repeat a transaction", async () => {
  const [id, key] = [randomUUID(), randomUUID()];
  await commitAll(putCounter(key, 1000));
  const debitWallet = (amount: number) =>
    client.transact(id, async (transaction) => (await transaction.read([key])).map((row) => add(row.key, -amount)));
  assert.deepEqual(await debitWallet(10), await buildCommittedOutcome(id, false, false));
  assert.deepEqual(await debitWallet(10), await buildCommittedOutcome(id, true, true));
  await assert.rejects(debitWallet(500), puckett.MismatchError);
});

test("a fingerprint applies without a read", async () => {
  const id = randomUUID();
  const failBeforeRead = () => Promise.reject(new Error("over the limit"));
  await assert.rejects(client.transact(id, failBeforeRead, { fingerprint: "refund 100" }), /over the limit/);
  assert.equal((await client.transact(id, () => [put(id, "09:00")], { fingerprint: "refund 100" })).status, "committed");
  for (const transactionFunction of [failBeforeRead, () => [put(id, "09:01")], () => []]) {
    const outcome = await client.transact(id, transactionFunction, { fingerprint: "refund 100" });
    assert.deepEqual(outcome, await buildCommittedOutcome(id, true, true));
    await assert.rejects(client.transact(id, transactionFunction, { fingerprint: "refund 900" }), puckett.MismatchError);
  }
});

test("an invalid first read matches no recorded transaction", async () => {
  const id = randomUUID();
  const readAndPut = (key: string) => client.transact(id, (transaction) => transaction.read([key]).then(() => [put(id, "")]));
  assert.equal((await readAndPut(id)).status, "committed");
  for (const key of ["", "\ud800"]) await assert.rejects(readAndPut(key), puckett.MismatchError);
});

for (const staleResult of ["operations", "an error", "no operations"]) {
  test(`a stale first read that leads to ${staleResult} causes a rerun`, async () => {
    const key = randomUUID();
    await commitAll(putCounter(key, 1));
    const outcome = await client.transact(randomUUID(), async (transaction) => {
      const [row] = await transaction.read([key]);
      await transaction.read([randomUUID()]);
      if (row.value === 1n) {
        await commitAll(putCounter(key, 5));
        if (staleResult === "an error") throw new Error("stale");
        if (staleResult === "no operations") return [];
      }
      return [putCounter(key, 2n * row.getCounter())];
    });
    assert.deepEqual([outcome.status, (await client.read([key]))[0].value], ["committed", 10n]);
  });
}

// The casts imitate callers in JavaScript.
const INVALID_CALLS: [() => unknown, RegExp][] = [
  [() => add("key", 1.5), /delta is 1.5/],
  [() => add("key", 2 ** 53), /delta is 9007199254740992/],
  [() => add("key", 2n ** 63n), /delta is 9223372036854775808n/],
  [() => add("key", "1" as never), /delta is '1'/],
  [() => putCounter("key", 1, { maximum: 5 } as never), /option is 'maximum', expected one of min, max/],
  [() => putCounter("key", 1, 5 as never), /options is 5/],
  [() => client.read(["key"], { timeout: 5 } as never), /option is 'timeout', expected one of timeoutMs/],
  [() => Client.connect(PUCKETT_TLS_URL, { caFile: "package.json" }), /PEM certificate/],
  [() => put("key", 5 as never), /value is 5/],
  [() => put("\ud800", ""), /well-formed/],
  [() => puckett.checkVersion("key", undefined as never), /version.timestamp is undefined/],
  [() => client.read("key" as never), /keys is 'key'/],
  [() => client.read([""]), /key/],
  [() => client.read(["k".repeat(100_000)]), /100000/],
  [() => client.getBounds([""]), /key/],
  [() => client.getBounds(["k".repeat(9 << 20)]), /size of the keys/],
  [() => client.scan("", { pageSize: 0 }).next(), /pageSize is 0/],
  [() => client.commit(undefined as never, []), /transactionId is undefined/],
  [() => client.commit("id", []), /0 operations/],
  [() => client.commit("id", add("key", 1) as never), /operations is/],
  [() => client.commit("id", [{ add: 1 } as never]), /operations\[0\] is/],
  [() => client.commit("id ", [add("key", 1)]), /whitespace/],
  [() => client.commit("id", [put("key", "x".repeat(300_000))]), /300000/],
  [() => client.commit("id", [put("key", "x".repeat(9 << 20))]), /size of the keys and values/],
  [() => client.commit("id", [add("key", 1)], { timeoutMs: NaN }), /timeoutMs is NaN/],
  [() => client.transact("id", () => undefined as never), /operations is undefined/],
  [() => client.transact("id", async (transaction) => (await transaction.read([""])).map(({ key }) => put(key, ""))), /key/],
  [() => client.resolveOutcome(""), /transactionId is ''/],
  [() => Client.connect("127.0.0.1:7400"), /http:\/\/HOST:PORT/],
  [() => Client.connect([]), /at least one URL/],
  [() => Client.connect(PUCKETT_URL, { token: "a\nb" }), /token has whitespace/],
  [() => Client.connect(PUCKETT_URL, { tokenFile: "missing.token" }), /cannot read tokenFile: .*missing.token/],
  [() => Client.connect(PUCKETT_TLS_URL, { caFile: "missing.pem" }), /cannot read caFile: .*missing.pem/],
  [() => Client.connect(PUCKETT_URL, { tokenFile: "/dev/null" }), /a file with a token/],
  [() => Client.connect(PUCKETT_URL, { caFile: "ca.pem" }), /because caFile is set/],
];

test("an invalid call fails alone, with its cause", async () => {
  for (const [call, message] of INVALID_CALLS) {
    await Promise.all([
      assert.rejects(async () => await call(), { name: "InvalidRequestError", message }),
      commitAll(put(randomUUID(), "")),
    ]);
  }
});

test("TLS and tokens", async (context) => {
  const [key, caFile] = [randomUUID(), `${PUCKETT_TLS_CREDENTIALS}/ca.pem`];
  await assert.rejects(Client.connect(PUCKETT_TLS_URL, { caFile, token: "wrong" }), {
    name: "DeniedError",
    message: /invalid token/,
  });
  process.env.PUCKETT_TOKEN = await readFile(`${PUCKETT_TLS_CREDENTIALS}/write.token`, "utf8");
  await assert.rejects(Client.connect(PUCKETT_TLS_URL), { name: "UnavailableError", message: /certificate/ });
  const writer = await Client.connect(PUCKETT_TLS_URL, { caFile });
  context.after(() => writer.close());
  assert.equal((await writer.commit(key, [putCounter(key, 7)])).status, "committed");
  const reader = await Client.connect(PUCKETT_TLS_URL, {
    caFile,
    token: await readFile(`${PUCKETT_TLS_CREDENTIALS}/read.token`, "utf8"),
  });
  context.after(() => reader.close());
  assert.deepEqual([(await reader.read([key]))[0].value, (await reader.getBounds([key]))[0].highest], [7n, 7n]);
  await assert.rejects(reader.commit(randomUUID(), [add(key, 1)]), { name: "DeniedError", message: /requires the write role/ });
});

test("a hold is confirmed, released or expired", async () => {
  const [key, deletedKey, paid, returned, forgotten] = [randomUUID(), randomUUID(), randomUUID(), randomUUID(), randomUUID()];
  const getHold = async (holdId: string) => {
    const outcome = await client.getOutcome(holdId);
    assert(outcome.status === "committed" && outcome.hold);
    return outcome.hold;
  };
  await commitAll(putCounter(key, 3), putCounter(deletedKey, 1));
  for (const holdId of [paid, returned]) await client.commit(holdId, [add(key, -1), puckett.hold({ timeoutMs: 600_000 })]);
  await commitAll(puckett.extendHold(paid, { timeoutMs: 3_600_000 }));
  assert(((await getHold(paid)).deadline?.getTime() ?? 0) > Date.now() + 600_000);
  await commitAll(puckett.confirmHold(paid), puckett.releaseHold(returned));
  assert.deepEqual([(await getHold(paid)).state, (await getHold(returned)).state], ["confirmed", "released"]);

  await client.commit(forgotten, [
    add(key, -2),
    add(deletedKey, -1),
    puckett.deleteRow(deletedKey),
    puckett.hold({ timeoutMs: 1 }),
  ]);
  while ((await getHold(forgotten)).state !== "expired");
  assert.deepEqual((await getHold(forgotten)).failedReversals, [{ key: deletedKey, delta: 1n, reason: "row_absent" }]);
  const late = await client.commit(randomUUID(), [puckett.confirmHold(forgotten)]);
  assert.deepEqual(late.status === "rejected" && late.failure, { key: forgotten, reason: "hold_expired", operationIndex: 0 });
  assert.equal((await client.read([key]))[0].value, 2n);
  assert.throws(() => puckett.hold({ timeoutMs: NaN }), /timeoutMs/);
});
