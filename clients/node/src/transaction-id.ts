import { createHash, randomBytes } from "node:crypto";
import { checkString } from "./validation.js";

const UUID_V7_PATTERN = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/;
const TAIL_BYTE_COUNT = 10;

/** Returns a random UUIDv7, whose outcome a cluster with `outcome_retention` can discard. */
export function newTransactionId(): string {
  return formatUuidV7(Date.now().toString(16).padStart(12, "0"), randomBytes(TAIL_BYTE_COUNT));
}

/**
 * Returns the ID of the step `label`, such as "refund", of the transaction `parentId`. It is the same in every process
 * and client language, so the step commits at most once. For a UUIDv7 it is a UUIDv7 with the same time, which expires
 * together with `parentId`. Otherwise it is `parentId/label`.
 */
export function deriveTransactionId(parentId: string, label: string): string {
  const name = `${checkString("parentId", parentId)}/${checkString("label", label)}`;
  if (!UUID_V7_PATTERN.test(parentId)) return name;
  return formatUuidV7(parentId.slice(0, 8) + parentId.slice(9, 13), createHash("sha256").update(name).digest());
}

/** `timeDigits` is the time in 12 hexadecimal digits. The version and variant overwrite bits of `tail`. */
function formatUuidV7(timeDigits: string, tail: Buffer): string {
  tail[0] = (tail.readUInt8(0) & 0x0f) | 0x70;
  tail[2] = (tail.readUInt8(2) & 0x3f) | 0x80;
  return (timeDigits + tail.toString("hex", 0, TAIL_BYTE_COUNT)).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
