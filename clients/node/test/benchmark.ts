// Measures the purchases a second of one process. Usage: benchmark.js URL CONCURRENCY SECONDS

import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { add, Client, put } from "../src/index.js";

const [url = "", concurrency, seconds] = process.argv.slice(2);
const client = await Client.connect(url);
const runId = randomUUID().slice(0, 8);
const latencies: number[] = [];
const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
const deadline = startTime + 1000 * Number(seconds);

async function runBuyer(buyer: number): Promise<void> {
  for (let start = performance.now(); start < deadline; start = performance.now()) {
    const orderId = `${runId}-${buyer}-${latencies.length}`;
    const outcome = await client.commit(orderId, [
      add(`sold/${randomInt(1 << 10)}`, 1, { create: true }),
      add(`spent/${randomInt(1 << 17)}`, 3000, { create: true }),
      put(`order/{${orderId}}`, "1 seat, second class"),
    ]);
    assert.equal(outcome.status, "committed");
    latencies.push(performance.now() - start);
  }
}

await Promise.all(Array.from({ length: Number(concurrency) }, (_, buyer) => runBuyer(buyer)));
const count = latencies.length;
const rate = (1000 * count) / (performance.now() - startTime);
const { user, system } = process.cpuUsage(startUsage);
const p99 = Float64Array.from(latencies).sort()[Math.floor(count * 0.99)] ?? NaN;
console.log(`${rate.toFixed(0)} commits/s, p99 ${p99.toFixed(1)} ms, ${((user + system) / count).toFixed(1)} us of CPU each`);
client.close();
