import type { FinalOutcome, Refusal } from "./results.js";

/** The base class of this package's errors. A write that throws one had no effect, but an earlier one with its ID may have. */
export class PuckettError extends Error {
  override name = this.constructor.name;
}

/** An argument is malformed or past a limit. */
export class InvalidRequestError extends PuckettError {}

/** The token is missing or wrong, or its role is too low. */
export class DeniedError extends PuckettError {}

/** The snapshot was closed or has expired. Open a new one, and repeat all its reads. */
export class SnapshotExpiredError extends PuckettError {}

/** The transaction ID is older than the cluster's outcome retention. It may have committed, and can never commit again. */
export class IdExpiredError extends PuckettError {}

/** The client is closed. */
export class ClosedError extends PuckettError {}

/** The feed does not exist, or is not the one of the cursor. */
export class FeedNotFoundError extends PuckettError {}

/** Transactions after the cursor have been discarded: the feed exceeded its maxBytes, or a later cursor was acknowledged. */
export class FeedExpiredError extends PuckettError {}

/** The transaction ID was used for another transaction, whose result is `outcome`. */
export class MismatchError extends PuckettError {
  constructor(
    message: string,
    readonly outcome: FinalOutcome,
  ) {
    super(message);
  }
}

/** `connect` or a read got no result before its deadline. */
export class UnavailableError extends PuckettError {
  constructor(
    message: string,
    readonly refusal: Refusal,
    /** The delay that an overloaded cluster asks for, or 0. */
    readonly retryAfterMs = 0,
  ) {
    super(message);
  }
}

/** @internal One request failed, and a retry may succeed. */
export class AttemptError extends Error {
  constructor(
    message: string,
    readonly details: {
      /** Undefined if the request may have had an effect. */
      readonly refusal?: Refusal;
      /** Set if the shard of the transaction ID has confirmed that it has no outcome. */
      readonly idCheck?: { readonly restorePoint?: Date | undefined } | undefined;
      readonly retryAfterMs?: number;
      /** Set if a read-then-write transaction must start again, with this token. */
      readonly retryToken?: Uint8Array;
      /** The node has stopped responding, so no further request should go to it. */
      readonly isConnectionLost?: boolean;
    } = {},
  ) {
    super(message);
  }
}

/** @internal Reports whether a server refused a request, before reading it, because of its header puckett-cluster-id. */
export function isClusterMismatch(code: string, message: string): boolean {
  return code === "failed_precondition" && message.startsWith("cluster ID mismatch");
}

/** @internal Converts an API error. Only the listed codes prove that a write had no effect. */
export function convertError(code: string, message: string, retryAfterMs: number, recorded?: FinalOutcome): Error {
  if (code === "invalid_argument") return new InvalidRequestError(message);
  if (code === "unauthenticated" || code === "permission_denied") return new DeniedError(message);
  if (code === "failed_precondition" && message.includes("snapshot expired")) return new SnapshotExpiredError(message);
  if (code === "failed_precondition" && message.includes("transaction ID expired")) return new IdExpiredError(message);
  if (isClusterMismatch(code, message)) return new AttemptError(message, { refusal: "unavailable", isConnectionLost: true });
  if (code === "not_found") return new FeedNotFoundError(message);
  if (code === "out_of_range") return new FeedExpiredError(message);
  if (code === "already_exists" && recorded) return new MismatchError(message, recorded);
  return new AttemptError(message, { retryAfterMs, isConnectionLost: code === "deadline_exceeded" });
}

/** @internal Reports whether the expired ID of error is that of a hold, and not that of its transaction. */
export function isExpiredHoldError(error: unknown): boolean {
  return error instanceof IdExpiredError && error.message.includes("transaction ID expired: hold ");
}
