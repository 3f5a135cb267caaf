// The load of TestFaults in clients_test.go, which describes it.

import { add, Client, put, putCounter } from "../src/index.js";

const BUYER_COUNT = 32;
const client = await Client.connect(process.env.PUCKETT_URL ?? "", { caFile: process.env.PUCKETT_CA_FILE, timeoutMs: 2000 });
let nextOrderNumber = 0;

async function runBuyer(isInteractive: boolean): Promise<void> {
  while (!process.stdin.readableEnded) {
    const orderNumber = nextOrderNumber++;
    const orderId = `order-${orderNumber}`;
    const purchase = [add(`wallet/${orderNumber % 10}`, -3), add(`charge/${orderId}`, 3, { create: true })];
    const { status } = isInteractive
      ? await client.transact(orderId, async (transaction) => {
          const [serial] = await transaction.read(["serial"]);
          return [...purchase, putCounter("serial", serial.getCounter() + 1n), put(`ticket/${orderId}`, "")];
        })
      : await client.commit(orderId, purchase);
    console.log(orderId, status);
    if (status === "unknown") console.log(orderId, (await client.resolveOutcome(orderId)).status);
  }
}

process.stdin.resume();
await Promise.all(Array.from({ length: BUYER_COUNT }, (_, index) => runBuyer(index < 4)));
client.close();
