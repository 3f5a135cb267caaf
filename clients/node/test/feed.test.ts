// Change feeds, against the real cluster that clients_test.go starts.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import * as puckett from "../src/index.js";

const client = await puckett.Client.connect(process.env.PUCKETT_URL ?? "");
after(() => client.close());

async function readFeed(name: string, options: puckett.SubscribeOptions = {}): Promise<puckett.FeedBatch> {
  const all = { transactions: [] as puckett.FeedTransaction[], cursor: "" };
  for await (const batch of client.subscribe(name, { ...options, stopAtPresent: true })) {
    all.transactions.push(...batch.transactions);
    all.cursor = batch.cursor;
  }
  return all;
}

test("a feed delivers whole transactions, and resumes from a cursor", async () => {
  const name = randomUUID();
  const [text, counter] = [`${name}/text`, `${name}/counter`];
  await client.createFeed(name, { prefixes: [name] });
  const operations = [puckett.checkAbsent(text), puckett.put(text, "a"), puckett.add(counter, -2, { create: true, min: -5 })];
  await client.commit(`${name}-1`, operations);
  await client.commit(`${name}-rejected`, operations);
  const first = await readFeed(name);
  assert.deepEqual(
    first.transactions.map(({ transactionId, operations }) => [transactionId, ...operations]),
    [
      [
        `${name}-1`,
        { kind: "check_absent", key: text },
        { kind: "put", key: text, value: "a" },
        { kind: "add", key: counter, delta: -2n, create: true, min: -5n, max: undefined },
      ],
    ],
  );

  const snapshot = await client.openSnapshot();
  await client.closeSnapshot(snapshot);
  await client.commit(`${name}-2`, [puckett.deleteRow(text)]);
  const second = await readFeed(name, { cursor: first.cursor });
  assert.deepEqual(
    second.transactions.map(({ transactionId }) => transactionId),
    [`${name}-2`],
  );
  assert.deepEqual((await readFeed(name, { snapshot })).transactions, second.transactions);
  await client.acknowledgeFeed(second.cursor);
  assert.deepEqual((await readFeed(name)).transactions, []);
  await assert.rejects(readFeed(name, { cursor: first.cursor }), puckett.FeedExpiredError);

  assert.equal((await client.listFeeds()).find((feed) => feed.name === name)?.state, "active");
  await client.deleteFeed(name);
  await assert.rejects(readFeed(name), puckett.FeedNotFoundError);
});
