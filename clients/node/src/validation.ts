// Checks of the arguments that protobuf encoding would alter, or fail on for a whole batch. The
// server checks everything else.

import { inspect } from "node:util";
import { InvalidRequestError } from "./errors.js";

// The server enforces the exact limits, in bytes. These keep a request below its limit for a message,
// beyond which it ends the stream of all calls.
const MAX_ID_LENGTH = 128;
const MAX_KEY_LENGTH = 1024;
const MAX_LIST_LENGTH = 4096;
const MAX_REQUEST_SIZE = 2 << 20;

export function throwInvalid(name: string, value: unknown, expected: string): never {
  const actual = inspect(value, { depth: 1, maxArrayLength: 4, maxStringLength: 64, breakLength: Infinity });
  throw new InvalidRequestError(`${name} is ${actual}, expected ${expected}`);
}

/** Rejects lone surrogates, which UTF-8 encoding replaces with U+FFFD: two IDs would become one. */
export function checkString(name: string, value: unknown): string {
  return typeof value === "string" && value.isWellFormed() ? value : throwInvalid(name, value, "a well-formed string");
}

export function checkTransactionId(value: unknown): string {
  const id = checkString("transactionId", value);
  return id.length > 0 && id.length <= MAX_ID_LENGTH ? id : throwInvalid("transactionId", id, `1 to ${MAX_ID_LENGTH} bytes`);
}

/** A server ends a watch whose request is too large with the code of a gateway that has too many watches. */
export function checkWatchPrefix(value: unknown): string {
  const prefix = checkString("prefix", value);
  return prefix.length <= MAX_KEY_LENGTH ? prefix : throwInvalid("prefix", prefix, `at most ${MAX_KEY_LENGTH} bytes`);
}

/** Rejects a misspelled option, which could otherwise leave a counter without its bound. */
export function checkOptions<Options>(options: Options, names: readonly string[]): Options {
  if (typeof options !== "object" || options === null) throwInvalid("options", options, "an object");
  for (const name in options) if (!names.includes(name)) throwInvalid("an option", name, `one of ${names.join(", ")}`);
  return options;
}

export function checkList(name: string, value: unknown): readonly unknown[] {
  if (!Array.isArray(value)) throwInvalid(name, value, "an array");
  return value.length <= MAX_LIST_LENGTH
    ? value
    : throwInvalid(`the number of ${name}`, value.length, `at most ${MAX_LIST_LENGTH}`);
}

export function checkRequestSize(size: number): number {
  return size <= MAX_REQUEST_SIZE
    ? size
    : throwInvalid("the size of the keys and values", size, `at most ${MAX_REQUEST_SIZE} bytes`);
}

/** Returns a copy of value. */
export function checkKeys(value: unknown): string[] {
  const keys = Array.from(checkList("keys", value), (key) => checkString("key", key));
  checkRequestSize(getTotalLength(keys));
  return keys;
}

export function getTotalLength(keys: readonly string[]): number {
  return keys.reduce((length, key) => length + key.length, 0);
}

export function checkInt64(name: string, value: unknown): bigint {
  if (typeof value === "number" && Number.isSafeInteger(value)) return BigInt(value);
  if (typeof value === "bigint" && BigInt.asIntN(64, value) === value) return value;
  return throwInvalid(name, value, "a safe integer or a signed 64-bit bigint");
}

export function checkUint64(name: string, value: unknown): bigint {
  return typeof value === "bigint" && BigInt.asUintN(64, value) === value
    ? value
    : throwInvalid(name, value, "an unsigned 64-bit bigint");
}

export function checkUint32(name: string, value: unknown): number {
  return typeof value === "number" && value === value >>> 0 ? value : throwInvalid(name, value, "an integer from 0 to 2^32-1");
}

/** Accepts the range of setTimeout. */
export function checkPositive(name: string, value: unknown): number {
  return typeof value === "number" && value >= 1 && value < 2 ** 31
    ? Math.floor(value)
    : throwInvalid(name, value, "a number from 1 to 2^31-1");
}
