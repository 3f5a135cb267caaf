// The types that calls return, and their conversion from protobuf messages.

import { type Duration, durationMs, timestampDate } from "@bufbuild/protobuf/wkt";
import { AttemptError } from "./errors.js";
import { convertOperation, type FeedOperation } from "./feed-operation.js";
import * as api from "./generated/puckett/v1/store_pb.js";

export type Refusal = "conflict" | "overloaded" | "timeout" | "unavailable" | "unreachable" | "in_doubt" | "disk_full";

export type FailureReason =
  | "below_minimum"
  | "above_maximum"
  | "row_absent"
  | "row_exists"
  | "version_mismatch"
  | "not_counter"
  | "hold_not_found"
  | "hold_confirmed"
  | "hold_released"
  | "hold_expired"
  | "counter_replaced"
  | "no_candidate"
  | "bits_not_set"
  | "not_bytes"
  | "row_too_large"
  | "unit_out_of_range"
  | "row_replaced";

/** The operation whose bound or check failed. */
export interface Failure {
  /** For a reason that starts with `hold_`, this is the ID of the hold. */
  readonly key: string;
  readonly reason: FailureReason;
  readonly operationIndex: number;
}

/** A change that the expiry of a hold could not make. */
export interface FailedReversal {
  readonly key: string;
  /** It is 0 if `operation` is set. */
  readonly delta: bigint;
  /** The `release_bits` or `delete` that failed. Undefined for an addition. */
  readonly operation?: FeedOperation;
  readonly reason: FailureReason;
}

/** What the store chose for a `claimBits`, `claimUnits` or `addFirst`. */
export interface Selection {
  readonly operationIndex: number;
  readonly key: string;
  /** Empty for `addFirst`. */
  readonly units: readonly number[];
}

/** What every answer for a committed ID has in common. */
export interface CommitDetails {
  /** One for each operation with a choice, in their order. */
  readonly selections: readonly Selection[];
  /** The wall clock of the coordinating node. It orders nothing, and is undefined for a commit of a release that recorded none. */
  readonly commitTime: Date | undefined;
}

/** The state of a committed hold. With `ending`, its confirmation, release or expiry is undecided. */
export interface HoldStatus {
  readonly state: "active" | "confirmed" | "released" | "expired" | "ending";
  /** Undefined once the hold is confirmed or released. */
  readonly deadline: Date | undefined;
  readonly failedReversals: readonly FailedReversal[];
}

/** Divides the time from the server's start of a commit to its outcome into consecutive stages. */
export interface Explanation {
  /** In the API server: its queue, the search for a leader, and earlier requests. */
  readonly clientMs: number;
  /** In the coordinator's queue. */
  readonly admissionMs: number;
  /** The wait for the coordinator's own rows, at their locks or on its disk. */
  readonly lockMs: number;
  /** The wait for the other shards: their locks, disks and logs. */
  readonly voteMs: number;
  /** The rest: the coordinator's log, and the network. */
  readonly decisionMs: number;
  /** The last key that the transaction waited for, or empty. */
  readonly blockingKey: string;
  /** The shard that coordinated the last request. */
  readonly coordinator: number;
}

interface Recorded extends Restorable {
  /** Set for the option `explain`. */
  readonly explanation?: Explanation;
  /** An earlier request with the ID recorded the outcome. That can be a retried request of the same call. */
  readonly duplicate: boolean;
  /** The outcome is that of an earlier run of a transaction function, whose operations may have differed. */
  readonly rerun: boolean;
}

interface Restorable {
  /** Set in a restored cluster whose source may have committed the ID, or confirmed the hold, after this time. */
  readonly restorePoint?: Date | undefined;
}

/** An outcome that never changes. */
export type FinalOutcome =
  | (Recorded &
      CommitDetails & { readonly status: "committed"; /** Set by `getOutcome` for a hold. */ readonly hold?: HoldStatus })
  | (Recorded & Restorable & { readonly status: "rejected"; readonly failure: Failure })
  | (Restorable & { readonly status: "aborted" });

/**
 * The result of a write. With `refused`, this call had no effect. With `unknown`, it may have
 * committed or may still commit. After either, repeat it with the same ID, or call `resolveOutcome`.
 */
export type Outcome =
  | FinalOutcome
  | {
      readonly status: "refused";
      readonly refusal: Refusal;
      /** The ID's shard has confirmed, during the call, that the ID has no outcome. Otherwise an earlier call may have committed. */
      readonly idChecked: boolean;
      /** Set with `idChecked` in a restored cluster, whose source may have committed the ID after this time. */
      readonly restorePoint?: Date | undefined;
      readonly retryAfterMs: number;
      readonly detail: string;
    }
  | { readonly status: "unknown"; readonly retryAfterMs: number; readonly detail: string };

/** The result of `getOutcome`. An ID that is `not_found` or `pending` may still commit. */
export type RecordedOutcome = FinalOutcome | (Restorable & { readonly status: "not_found" | "pending" });

/** Identifies one state of a row, for `checkVersion`. */
export interface Version {
  readonly timestamp: bigint;
  readonly deltaCount: bigint;
  readonly clusterId: bigint;
}

/** The range of a counter over all outcomes of its undecided transactions. */
export interface Bounds {
  readonly key: string;
  /** Undefined if the row is a counter in no outcome. */
  readonly lowest: bigint | undefined;
  readonly highest: bigint | undefined;
  /** The row is absent or a bytes row in at least one outcome. */
  readonly mayBeMissing: boolean;
}

/** The content of one key. */
export class Row {
  readonly key: string;
  readonly exists: boolean;
  /** A bigint for a counter, a string for valid UTF-8, and otherwise bytes. Undefined if the row is absent. */
  readonly value: bigint | string | Uint8Array | undefined;
  /** The bounds of a counter. `max` is undefined for an unbounded one. */
  readonly min: bigint | undefined;
  readonly max: bigint | undefined;
  /** Undefined if the row is absent, or was read in a transaction function. */
  readonly version: Version | undefined;

  /** @internal */
  constructor({ key, exists, content, version }: api.Row) {
    this.key = key;
    this.exists = exists;
    this.value = content.case === "counter" ? content.value.value : content.value;
    if (content.case === "counter") ({ min: this.min, max: this.max } = content.value);
    this.version = version && { timestamp: version.timestamp, deltaCount: version.deltaCount, clusterId: version.clusterId };
  }

  /** Throws a TypeError unless the row is a counter. */
  getCounter(): bigint {
    return typeof this.value === "bigint" ? this.value : this.throwTypeError("a counter");
  }

  /** Throws a TypeError unless the row is valid UTF-8. */
  getText(): string {
    return typeof this.value === "string" ? this.value : this.throwTypeError("UTF-8 text");
  }

  /** Throws a TypeError if the row is absent or a counter. */
  getBytes(): Uint8Array {
    if (typeof this.value === "string") return new TextEncoder().encode(this.value);
    return typeof this.value === "object" ? this.value : this.throwTypeError("a bytes row");
  }

  private throwTypeError(expected: string): never {
    const kind = typeof this.value === "bigint" ? "a counter" : "a bytes row";
    throw new TypeError(`row ${JSON.stringify(this.key)} is ${this.exists ? kind : "absent"}, expected ${expected}`);
  }
}

/** One row for each key, in the same order. */
export type Rows<Keys extends readonly string[]> = { -readonly [Index in keyof Keys]: Row };

/** @internal */
export function convertRows<Keys extends readonly string[]>(messages: api.Row[]): Rows<Keys> {
  return messages.map((message) => new Row(message)) as Rows<Keys>;
}

/** @internal */
export function convertDelay(delay: Duration | undefined): number {
  return delay ? durationMs(delay) : 0;
}

/** @internal */
export function convertRefusal(
  reason: api.RefusalReason,
  retryAfter: Duration | undefined,
  retryToken: Uint8Array | undefined,
  idCheck?: Restorable,
): AttemptError {
  const refusal = api.RefusalReason[reason] as Refusal;
  return new AttemptError(`refused: ${refusal}`, { refusal, idCheck, retryAfterMs: convertDelay(retryAfter), retryToken });
}

/** @internal */
export function convertCommitDetails({ selections, commitTime }: api.Outcome | api.FeedTransaction): CommitDetails {
  return {
    selections: selections.map(({ operationIndex, key, units }) => ({ operationIndex, key, units })),
    commitTime: commitTime && timestampDate(commitTime),
  };
}

/** @internal Throws an AttemptError unless the status is final. */
export function convertFinalOutcome(message: api.Outcome | undefined): FinalOutcome {
  if (message?.status === api.Status.committed)
    return {
      status: "committed",
      duplicate: message.duplicate,
      rerun: message.rerun,
      ...convertCommitDetails(message),
      ...convertExplanation(message),
    };
  if (message?.status === api.Status.rejected && message.failure) {
    const { key, reason, operationIndex } = message.failure;
    const failure = { key, reason: api.FailureReason[reason] as Failure["reason"], operationIndex };
    return {
      status: "rejected",
      duplicate: message.duplicate,
      rerun: message.rerun,
      failure,
      ...convertRestorePoint(message),
      ...convertExplanation(message),
    };
  }
  if (message?.status === api.Status.aborted) return { status: "aborted", ...convertRestorePoint(message) };
  if (message?.status === api.Status.refused && message.refusal)
    throw convertRefusal(message.refusal, message.retryAfter, message.retryToken, convertIdCheck(message));
  throw new AttemptError("the node could not determine the outcome", { retryAfterMs: convertDelay(message?.retryAfter) });
}

/** @internal */
export function convertRecordedOutcome(message: api.Outcome): RecordedOutcome {
  if (message.holdState !== undefined)
    return {
      status: "committed",
      duplicate: message.duplicate,
      rerun: false,
      ...convertCommitDetails(message),
      hold: convertHold(message.holdState, message.hold),
      ...convertRestorePoint(message),
    };
  if (message.status !== api.Status.not_found && message.status !== api.Status.pending) return convertFinalOutcome(message);
  return { status: message.status === api.Status.pending ? "pending" : "not_found", ...convertRestorePoint(message) };
}

function convertHold(state: api.Hold_State, details: api.HoldDetails | undefined): HoldStatus {
  return {
    state: api.Hold_State[state] as HoldStatus["state"],
    deadline: details?.deadline && timestampDate(details.deadline),
    failedReversals: (details?.failedReversals ?? []).map(({ key, delta, operation, reason }) => ({
      key,
      delta,
      ...(operation && { operation: convertOperation(operation) }),
      reason: api.FailureReason[reason] as FailureReason,
    })),
  };
}

function convertExplanation({ explanation }: api.Outcome): Pick<Recorded, "explanation"> | undefined {
  if (!explanation) return undefined;
  const convertStage = (duration: Duration | undefined): number =>
    duration ? Number(duration.seconds) * 1e3 + duration.nanos / 1e6 : 0;
  const { client, admission, lock, vote, decision, blockingKey, coordinator } = explanation;
  return {
    explanation: {
      clientMs: convertStage(client),
      admissionMs: convertStage(admission),
      lockMs: convertStage(lock),
      voteMs: convertStage(vote),
      decisionMs: convertStage(decision),
      blockingKey,
      coordinator,
    },
  };
}

function convertIdCheck(message: api.Outcome): Restorable | undefined {
  return message.idChecked ? convertRestorePoint(message) : undefined;
}

function convertRestorePoint({ restorePoint }: api.Outcome): Restorable {
  return restorePoint ? { restorePoint: timestampDate(restorePoint) } : {};
}
