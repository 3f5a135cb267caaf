// Measures the purchases that one process of a stock gRPC library commits through CommitStream.
// It overwrites rows, so use a test cluster without TLS.
//
//   npm install && node main.js HOST:PORT [IN_FLIGHT_COUNT [SECONDS]]
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { promisify } from "node:util";
import grpc from "@grpc/grpc-js";
import loader from "@grpc/proto-loader";

const [address, inFlightCount = 1000, seconds = 20] = process.argv.slice(2);
const rowCounts = { "s/": 3000, "w/": 100_000, "r/": 300 };
const loadBatchCount = 100;

const schema = loader.loadSync(`${import.meta.dirname}/../../api/puckett/v1/store.proto`, { enums: String });
const store = new (grpc.loadPackageDefinition(schema).puckett.v1.StoreService)(address, grpc.credentials.createInsecure());

for (const [prefix, rowCount] of Object.entries(rowCounts)) {
  for (let start = 0; start < rowCount; start += loadBatchCount) {
    const operations = Array.from({ length: loadBatchCount }, (_, index) => ({
      putCounter: { key: prefix + (start + index), value: 1e12 },
    }));
    await promisify(store.commit.bind(store))({ transactionId: randomUUID(), operations });
  }
}

const drawKey = (prefix) => prefix + Math.floor(Math.random() * rowCounts[prefix]);

function buildPurchase() {
  const transactionId = randomUUID();
  const operations = [
    { add: { key: drawKey("s/"), delta: -2 } },
    { add: { key: drawKey("w/"), delta: -4500 } },
    { put: { key: `order/{${transactionId}}`, value: transactionId.repeat(3).slice(0, 96) } },
    { add: { key: drawKey("r/"), delta: 2 } },
  ];
  return { transactionId, operations };
}

const stream = store.commitStream();
const sendTimes = [];
const latencies = [];
const statusCounts = {};
const startTime = performance.now();

function sendPurchases(count) {
  const now = performance.now();
  for (let index = 0; index < count; index++) sendTimes.push(now);
  stream.write({ requests: Array.from({ length: count }, buildPurchase) });
}

stream.on("data", ({ results }) => {
  const now = performance.now();
  for (const { index = 0, outcome, error } of results) {
    const status = error?.code ?? outcome.status;
    statusCounts[status] = (statusCounts[status] ?? 0) + 1;
    latencies.push(now - sendTimes[Number(index)]);
  }
  if (now - startTime < seconds * 1000) sendPurchases(results.length);
  else stream.end();
});
sendPurchases(Number(inFlightCount));
await once(stream, "end");

const committedPerSecond = Math.round((statusCounts.committed * 1000) / (performance.now() - startTime));
const sorted = Float64Array.from(latencies).sort();
const getQuantile = (fraction) => Math.round(sorted[Math.floor(fraction * sorted.length)]);
console.log(JSON.stringify({ committedPerSecond, p50Ms: getQuantile(0.5), p99Ms: getQuantile(0.99), statusCounts }));
store.close();
