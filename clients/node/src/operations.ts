// The steps of a transaction. Each function validates and copies its arguments. The messages are
// literals, because protobuf's create() would take longer than their encoding.

import { type Duration, durationFromMs } from "@bufbuild/protobuf/wkt";
import type * as api from "./generated/puckett/v1/store_pb.js";
import type { Version } from "./results.js";
import {
  checkInt64,
  checkKeys,
  checkList,
  checkOptions,
  checkRequestSize,
  checkString,
  checkUint32,
  checkUint64,
  getTotalLength,
  throwInvalid,
} from "./validation.js";

const NO_TOKEN = new Uint8Array();
/** Bounds the encoded size of one unit. */
const MAX_UNIT_BYTES = 5;

/** A number must be a safe integer. Use a bigint beyond 2^53-1. */
export type Integer = number | bigint;

/** The inclusive bounds of a counter. A new counter has a `min` of 0 and no `max` by default. */
export interface CounterBounds {
  readonly min?: Integer | undefined;
  readonly max?: Integer | undefined;
}

/** One step of a transaction. It is immutable, so many transactions can share it. */
export class Operation {
  /** Makes the type nominal. */
  declare private readonly brand: never;
  /** @internal */
  readonly message: api.Operation;
  /** @internal The length of the key and value, counting UTF-16 code units for a string. */
  readonly size: number;

  /** @internal */
  constructor(kind: api.Operation["kind"], key: string, valueSize = 0) {
    this.size = checkString("key", key).length + valueSize;
    this.message = { $typeName: "puckett.v1.Operation", kind };
  }
}

/**
 * Stores a bytes row. With `held`, which needs a `hold`, the row must be absent, and the hold's release or expiry deletes it.
 * `withSelections` appends a line feed and the transaction's selections, as one line of JSON.
 */
export function put(
  key: string,
  value: string | Uint8Array,
  options: { held?: boolean; withSelections?: boolean } = {},
): Operation {
  checkOptions(options, ["held", "withSelections"]);
  const flags = { held: Boolean(options.held), withSelections: Boolean(options.withSelections) };
  const content =
    value instanceof Uint8Array
      ? { case: "binaryValue" as const, value: new Uint8Array(value) }
      : { case: "value" as const, value: checkString("value", value) };
  return new Operation({ case: "put", value: { $typeName: "puckett.v1.Put", key, content, ...flags } }, key, value.length);
}

/** Stores a counter. With `keepMin` or `keepMax`, an existing counter keeps that bound. */
export function putCounter(
  key: string,
  value: Integer,
  options: CounterBounds & { keepMin?: boolean; keepMax?: boolean } = {},
): Operation {
  const { min = 0n, max } = checkBounds(checkOptions(options, ["min", "max", "keepMin", "keepMax"]));
  const [keepMin, keepMax] = [Boolean(options.keepMin), Boolean(options.keepMax)];
  return new Operation(
    {
      case: "putCounter",
      value: { $typeName: "puckett.v1.PutCounter", key, value: checkInt64("value", value), min, max, keepMin, keepMax },
    },
    key,
  );
}

/** Changes the given bounds of a counter, and keeps its value. */
export function setBounds(key: string, bounds: CounterBounds): Operation {
  const { min, max } = checkBounds(checkOptions(bounds, ["min", "max"]));
  return new Operation({ case: "setBounds", value: { $typeName: "puckett.v1.SetBounds", key, min, max } }, key);
}

export interface AddOptions extends CounterBounds {
  /** Makes an absent row count as a counter of 0 with the bounds `min` and `max`. */
  readonly create?: boolean | undefined;
  /** The transaction is also rejected unless the result is within these. The counter's bounds do not change. */
  readonly resultMin?: Integer | undefined;
  readonly resultMax?: Integer | undefined;
}

/** Adds to a counter. The transaction is rejected if the result is outside its bounds. */
export function add(key: string, delta: Integer, options: AddOptions = {}): Operation {
  const { min, max } = checkBounds(checkOptions(options, ["create", "min", "max", "resultMin", "resultMax"]));
  const [resultMin, resultMax] = [
    checkOptionalInt64("resultMin", options.resultMin),
    checkOptionalInt64("resultMax", options.resultMax),
  ];
  return new Operation(
    {
      case: "add",
      value: {
        $typeName: "puckett.v1.Add",
        key,
        delta: checkInt64("delta", delta),
        create: Boolean(options.create),
        min,
        max,
        resultMin,
        resultMax,
      },
    },
    key,
  );
}

/** Adds to the first counter whose bounds permit it, or rejects the transaction as `no_candidate`. The keys need a common {tag}. */
export function addFirst(keys: readonly string[], delta: Integer): Operation {
  const value: api.AddFirst = { $typeName: "puckett.v1.AddFirst", keys: checkKeys(keys), delta: checkInt64("delta", delta) };
  return new Operation({ case: "addFirst", value }, "", getTotalLength(value.keys));
}

/** Treats a bytes row as an array of little-endian units, and selects the bits of `mask` in a unit. */
export interface BitOptions {
  readonly unitBits: 8 | 16 | 32 | 64;
  /** Use a bigint from bit 31 on: the shift of a number has 32 bits and a sign. */
  readonly mask: Integer;
}

/**
 * Sets `mask` in `count` consecutive units of one row that have none of its bits, or rejects the transaction as `no_candidate`.
 * With `groupSize`, they cross no multiple of it. Earlier keys, which need a common {tag}, and lower units are preferred.
 */
export function claimBits(
  keys: readonly string[],
  options: BitOptions & { count: number; groupSize?: number | undefined },
): Operation {
  const { count, groupSize = 0 } = checkOptions(options, ["unitBits", "mask", "count", "groupSize"]);
  const search = {
    keys: checkKeys(keys),
    count: checkUint32("count", count),
    groupSize: checkUint32("groupSize", groupSize),
    units: [],
  };
  const value: api.ClaimBits = { $typeName: "puckett.v1.ClaimBits", ...checkBits(options), ...search };
  return new Operation({ case: "claimBits", value }, "", getTotalLength(value.keys));
}

/** Sets `mask` in exactly these units, or rejects the transaction as `no_candidate` if one has a bit of it. */
export function claimUnits(key: string, options: BitOptions & { units: readonly number[] }): Operation {
  const value: api.ClaimBits = {
    $typeName: "puckett.v1.ClaimBits",
    keys: [key],
    count: 0,
    groupSize: 0,
    ...checkExactBits(options),
  };
  return new Operation({ case: "claimBits", value }, key, value.units.length * MAX_UNIT_BYTES);
}

/** Clears `mask` in units, or rejects the transaction unless each has all its bits. Bits have no owner, so guard it with the order. */
export function releaseBits(key: string, options: BitOptions & { units: readonly number[] }): Operation {
  const value: api.ReleaseBits = { $typeName: "puckett.v1.ReleaseBits", key, ...checkExactBits(options) };
  return new Operation({ case: "releaseBits", value }, key, value.units.length * MAX_UNIT_BYTES);
}

function checkBits({ unitBits, mask }: BitOptions): { unitBits: number; mask: bigint } {
  const isNumber = typeof mask === "number" && Number.isSafeInteger(mask) && mask >= 0;
  return { unitBits: checkUint32("unitBits", unitBits), mask: isNumber ? BigInt(mask) : checkUint64("mask", mask) };
}

function checkExactBits(options: BitOptions & { units: readonly number[] }): { unitBits: number; mask: bigint; units: number[] } {
  const units = Array.from(checkList("units", checkOptions(options, ["unitBits", "mask", "units"]).units), (unit) =>
    checkUint32("unit", unit),
  );
  return units.length > 0 ? { ...checkBits(options), units } : throwInvalid("units", units, "at least one");
}

/** Removes a row, if it exists. */
export function deleteRow(key: string): Operation {
  return new Operation({ case: "delete", value: { $typeName: "puckett.v1.Delete", key } }, key);
}

/** Rejects the transaction unless the row exists. */
export function checkExists(key: string): Operation {
  return new Operation(
    { case: "check", value: { $typeName: "puckett.v1.Check", key, condition: { case: "exists", value: true } } },
    key,
  );
}

/** Rejects the transaction if the row exists. */
export function checkAbsent(key: string): Operation {
  return new Operation(
    { case: "check", value: { $typeName: "puckett.v1.Check", key, condition: { case: "absent", value: true } } },
    key,
  );
}

/** Rejects the transaction unless the row has the `version` that a read returned. */
export function checkVersion(key: string, version: Version): Operation {
  const fields = version as Partial<Version> | undefined;
  const value: api.Version = {
    $typeName: "puckett.v1.Version",
    timestamp: checkUint64("version.timestamp", fields?.timestamp),
    deltaCount: checkUint64("version.deltaCount", fields?.deltaCount),
    clusterId: checkUint64("version.clusterId", fields?.clusterId),
  };
  return new Operation(
    { case: "check", value: { $typeName: "puckett.v1.Check", key, condition: { case: "version", value } } },
    key,
  );
}

/** Makes the transaction a hold: its additions, claims and held puts are reversed after the timeout, unless it is confirmed or released. */
export function hold(options: { timeoutMs: number }): Operation {
  return new Operation({ case: "hold", value: { $typeName: "puckett.v1.Hold", timeout: buildHoldTimeout(options) } }, "");
}

/** Restarts the timeout of the hold with this transaction ID. Rejects the transaction unless the hold is active. */
export function extendHold(holdId: string, options: { timeoutMs: number }): Operation {
  const [transactionId, timeout] = [checkString("holdId", holdId), buildHoldTimeout(options)];
  return new Operation({ case: "extendHold", value: { $typeName: "puckett.v1.HoldExtension", transactionId, timeout } }, holdId);
}

/** Makes the changes of the hold with this transaction ID permanent. Rejects the transaction unless the hold is active. */
export function confirmHold(holdId: string): Operation {
  return new Operation({ case: "confirmHold", value: buildHoldEnd(holdId) }, holdId);
}

/** Reverses the changes of the hold with this transaction ID. Rejects the transaction unless the hold is active. */
export function releaseHold(holdId: string): Operation {
  return new Operation({ case: "releaseHold", value: buildHoldEnd(holdId) }, holdId);
}

function buildHoldTimeout(options: { timeoutMs: number }): Duration {
  const { timeoutMs } = checkOptions(options, ["timeoutMs"]);
  if (!Number.isSafeInteger(timeoutMs)) throwInvalid("timeoutMs", timeoutMs, "an integer");
  return durationFromMs(timeoutMs);
}

function buildHoldEnd(holdId: string): api.HoldEnd {
  return { $typeName: "puckett.v1.HoldEnd", transactionId: checkString("holdId", holdId) };
}

function checkBounds({ min, max }: CounterBounds): { min: bigint | undefined; max: bigint | undefined } {
  return { min: checkOptionalInt64("min", min), max: checkOptionalInt64("max", max) };
}

function checkOptionalInt64(name: string, value: Integer | undefined): bigint | undefined {
  return value === undefined ? value : checkInt64(name, value);
}

/** @internal A request of a batch, with an estimate of its encoded size. */
export interface Sized<Request> {
  readonly request: Request;
  readonly size: number;
}

/** @internal */
export type Tracing = Pick<api.CommitRequest, "explain" | "traceparent">;

/** @internal */
export function buildCommit(
  transactionId: string,
  operations: readonly Operation[],
  { explain, traceparent }: Tracing,
  token: Uint8Array = NO_TOKEN,
): Sized<api.CommitRequest> {
  let size = 0;
  const messages = [];
  for (const operation of checkList("operations", operations)) {
    if (!(operation instanceof Operation))
      throwInvalid(`operations[${messages.length}]`, operation, "the result of a function such as add or put");
    size += operation.size;
    messages.push(operation.message);
  }
  return {
    request: {
      $typeName: "puckett.v1.CommitRequest",
      transactionId,
      operations: messages,
      token,
      minTimestamp: 0n,
      explain,
      traceparent,
    },
    size: checkRequestSize(size + traceparent.length) + token.length,
  };
}
