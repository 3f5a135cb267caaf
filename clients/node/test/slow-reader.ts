// Prints the length of the row "key", for slow_link_test.go.

import { Client } from "../src/index.js";

const client = await Client.connect(process.env.PUCKETT_URL ?? "");
const [row] = await client.read(["key"], { timeoutMs: 12_000 });
console.log(row.getBytes().length);
client.close();
