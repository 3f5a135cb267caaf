// The operations that the store reports, in feeds and as the reversals of holds.

import { durationMs } from "@bufbuild/protobuf/wkt";
import type * as api from "./generated/puckett/v1/store_pb.js";
import type { Version } from "./results.js";

interface FeedBounds {
  readonly min?: bigint | undefined;
  readonly max?: bigint | undefined;
}

/** An operation of a committed transaction, with the arguments of the function that creates it. */
export type FeedOperation = { readonly key: string } & (
  | { readonly kind: "put"; readonly value: string | Uint8Array; readonly held?: true }
  | (FeedBounds & { readonly kind: "put_counter"; readonly value: bigint; readonly keepMin: boolean; readonly keepMax: boolean })
  | (FeedBounds & {
      readonly kind: "add";
      readonly delta: bigint;
      readonly create: boolean;
      readonly resultMin?: bigint;
      readonly resultMax?: bigint;
    })
  // A claim has the chosen key and units, and an addFirst appears as an addition.
  | {
      readonly kind: "claim_bits" | "release_bits";
      readonly unitBits: number;
      readonly mask: bigint;
      readonly units: readonly number[];
    }
  | (FeedBounds & { readonly kind: "set_bounds" })
  | { readonly kind: "delete" | "check_exists" | "check_absent" }
  // The key of a hold is empty. That of its extension or end is the hold's ID, and a reversal follows as additions.
  | { readonly kind: "hold" | "extend_hold"; readonly timeoutMs: number }
  | { readonly kind: "confirm_hold" | "release_hold" | "expire_hold" }
  | { readonly kind: "check_version"; readonly version: Version }
);

/** @internal */
export function convertOperation({ kind }: api.Operation): FeedOperation {
  switch (kind.case) {
    case "put":
      return { kind: "put", key: kind.value.key, value: kind.value.content.value ?? "", ...(kind.value.held && { held: true }) };
    case "putCounter": {
      const { key, value, min, max, keepMin, keepMax } = kind.value;
      return { kind: "put_counter", key, value, min, max, keepMin, keepMax };
    }
    case "add": {
      const { key, delta = 0n, create, min, max, resultMin, resultMax } = kind.value;
      return {
        kind: "add",
        key,
        delta,
        create,
        min,
        max,
        ...(resultMin !== undefined && { resultMin }),
        ...(resultMax !== undefined && { resultMax }),
      };
    }
    case "claimBits": {
      const { keys, unitBits, mask, units } = kind.value;
      return { kind: "claim_bits", key: keys[0] ?? "", unitBits, mask, units };
    }
    case "releaseBits": {
      const { key, unitBits, mask, units } = kind.value;
      return { kind: "release_bits", key, unitBits, mask, units };
    }
    case "setBounds":
      return { kind: "set_bounds", key: kind.value.key, min: kind.value.min, max: kind.value.max };
    case "delete":
      return { kind: "delete", key: kind.value.key };
    case "check":
      return convertCheck(kind.value);
    case "hold":
      return { kind: "hold", key: "", timeoutMs: kind.value.timeout ? durationMs(kind.value.timeout) : 0 };
    case "extendHold":
      return {
        kind: "extend_hold",
        key: kind.value.transactionId,
        timeoutMs: kind.value.timeout ? durationMs(kind.value.timeout) : 0,
      };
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
