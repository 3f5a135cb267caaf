// Reads a row through a proxy that needs half of the call's timeout for it, and prints "ok" or the UnavailableError.

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, UnavailableError } from "../src/index.js";

const BYTES_PER_MS = 100;
const CHUNK_BYTES = 2000;
const gateway = new URL(process.env.PUCKETT_URL ?? "");

async function copySlowly(source: Socket, destination: Socket): Promise<void> {
  for await (const data of source as AsyncIterable<Buffer>) {
    for (let offset = 0; offset < data.length && !destination.destroyed; offset += CHUNK_BYTES) {
      await sleep(CHUNK_BYTES / BYTES_PER_MS);
      destination.write(data.subarray(offset, offset + CHUNK_BYTES));
    }
  }
}

const proxy = createServer((downstream) => {
  const upstream = connect(Number(gateway.port), gateway.hostname);
  downstream.on("error", () => upstream.destroy()).pipe(upstream);
  copySlowly(upstream, downstream).catch(() => downstream.destroy());
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const client = await Client.connect(`http://127.0.0.1:${(proxy.address() as AddressInfo).port}`);
try {
  await client.read(["key"], { timeoutMs: (2 * Number(process.env.PUCKETT_VALUE_BYTES)) / BYTES_PER_MS });
  console.log("ok");
} catch (error) {
  if (!(error instanceof UnavailableError)) throw error;
  console.log(String(error));
}
process.exit();
