// The types of change feeds, and their conversion from protobuf messages.

import * as api from "./generated/puckett/v1/store_pb.js";
import { convertDelay, type Version } from "./results.js";

/** The definition of a change feed. */
export interface FeedOptions {
  /** If any is given, the feed has only the transactions that write a key with one of them. */
  readonly prefixes?: readonly string[] | undefined;
  /** The number of consumers that divide the feed: 1 by default, and at most the number of shards. */
  readonly partitionCount?: number | undefined;
  /** The feed expires when the unacknowledged records of one shard exceed this. 1 GiB by default. */
  readonly maxBytes?: number | bigint | undefined;
}

export interface FeedStatus {
  readonly name: string;
  readonly prefixes: readonly string[];
  readonly partitionCount: number;
  readonly maxBytes: bigint;
  readonly state: "active" | "expired" | "incomplete";
  /** The highest among the shards. */
  readonly unacknowledgedBytes: bigint;
}

interface FeedBounds {
  readonly min?: bigint | undefined;
  readonly max?: bigint | undefined;
}

/** An operation of a committed transaction, with the arguments of the function that creates it. */
export type FeedOperation = { readonly key: string } & (
  | { readonly kind: "put"; readonly value: string | Uint8Array }
  | (FeedBounds & { readonly kind: "put_counter"; readonly value: bigint; readonly keepMin: boolean; readonly keepMax: boolean })
  | (FeedBounds & { readonly kind: "add"; readonly delta: bigint; readonly create: boolean })
  | (FeedBounds & { readonly kind: "set_bounds" })
  | { readonly kind: "delete" | "check_exists" | "check_absent" }
  // The key of a hold is empty. That of its extension or end is the hold's ID, and a reversal follows as additions.
  | { readonly kind: "hold" | "extend_hold"; readonly timeoutMs: number }
  | { readonly kind: "confirm_hold" | "release_hold" | "expire_hold" }
  | { readonly kind: "check_version"; readonly version: Version }
);

export interface FeedTransaction {
  readonly transactionId: string;
  readonly timestamp: bigint;
  readonly operations: readonly FeedOperation[];
}

/** Exactly the transactions of one partition between two checkpoints, in timestamp order. There may be none. */
export interface FeedBatch {
  readonly transactions: readonly FeedTransaction[];
  /** Resumes the feed after this batch. */
  readonly cursor: string;
}

/** @internal */
export function convertFeedStatus({ feed, state, unacknowledgedBytes }: api.FeedStatus): FeedStatus {
  const { name = "", prefixes = [], partitionCount = 0, maxBytes = 0n } = feed ?? {};
  const stateName = api.FeedState[state].replace("feed_", "") as FeedStatus["state"];
  return { name, prefixes, partitionCount, maxBytes, state: stateName, unacknowledgedBytes };
}

/** @internal */
export function convertFeedBatch({ transactions, cursor }: api.FeedBatch): FeedBatch {
  return {
    cursor,
    transactions: transactions.map(({ transactionId, timestamp, operations }) => ({
      transactionId,
      timestamp,
      operations: operations.map(convertOperation),
    })),
  };
}

function convertOperation({ kind }: api.Operation): FeedOperation {
  switch (kind.case) {
    case "put":
      return { kind: "put", key: kind.value.key, value: kind.value.content.value ?? "" };
    case "putCounter": {
      const { key, value, min, max, keepMin, keepMax } = kind.value;
      return { kind: "put_counter", key, value, min, max, keepMin, keepMax };
    }
    case "add": {
      const { key, delta = 0n, create, min, max } = kind.value;
      return { kind: "add", key, delta, create, min, max };
    }
    case "setBounds":
      return { kind: "set_bounds", key: kind.value.key, min: kind.value.min, max: kind.value.max };
    case "delete":
      return { kind: "delete", key: kind.value.key };
    case "check":
      return convertCheck(kind.value);
    case "hold":
      return { kind: "hold", key: "", timeoutMs: convertDelay(kind.value.timeout) };
    case "extendHold":
      return { kind: "extend_hold", key: kind.value.transactionId, timeoutMs: convertDelay(kind.value.timeout) };
    case "confirmHold":
      return { kind: "confirm_hold", key: kind.value.transactionId };
    case "releaseHold":
      return { kind: "release_hold", key: kind.value.transactionId };
    case "expireHold":
      return { kind: "expire_hold", key: kind.value.transactionId };
    default:
      throw new TypeError("the feed has an operation that this client does not know; upgrade the client");
  }
}

function convertCheck({ key, condition }: api.Check): FeedOperation {
  if (condition.case !== "version") return { kind: condition.case === "exists" ? "check_exists" : "check_absent", key };
  const { timestamp, deltaCount, clusterId } = condition.value;
  return { kind: "check_version", key, version: { timestamp, deltaCount, clusterId } };
}
