// Prints the length of the row "{key}" from a read, or with the argument "watch" from a watch, for slow_link_test.go.

import { Client } from "../src/index.js";

const client = await Client.connect(process.env.PUCKETT_URL ?? "", { timeoutMs: 12_000 });
const rows = process.argv[2] === "watch" ? (await client.watch("{key}").next()).value?.rows : await client.read(["{key}"]);
console.log(rows?.[0]?.getBytes().length);
client.close();
