// The program of TestIdleClientsFollowMovesAndTokenFile in moves_test.go, which describes it.

import { createInterface } from "node:readline";
import { Client, put } from "../src/index.js";

const CLIENT_COUNT = 6;
const options = { caFile: process.env.PUCKETT_CA_FILE };
const clients = await Promise.all(
  Array.from({ length: CLIENT_COUNT }, () => Client.connect(process.env.PUCKETT_URL ?? "", options)),
);
for await (const prefix of createInterface(process.stdin)) {
  const outcomes = await Promise.all(clients.map((client, index) => client.commit(`${prefix}-${index}`, [put("key", "")])));
  console.log([...new Set(outcomes.map(({ status }) => status))].join());
}
for (const client of clients) client.close();
