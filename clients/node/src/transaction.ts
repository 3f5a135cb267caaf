import type { WriteCall } from "./call.js";
import { AttemptError, InvalidRequestError, isExpiredHoldError } from "./errors.js";
import { buildCommit, type Operation, type Tracing } from "./operations.js";
import { convertFinalOutcome, convertRefusal, convertRows, type FinalOutcome, type Outcome, type Rows } from "./results.js";
import { checkKeys } from "./validation.js";

/** Obtains a token for the Validate of a run without reads or a fingerprint. No transaction commits with it. */
const FAILED_RUN_FINGERPRINT = "\0failed before a read";

/** One run of a transaction function. */
export interface Transaction {
  /** Reads keys in parallel. The rows are provisional: the transaction commits only if they are still current. */
  read<const Keys extends readonly string[]>(keys: Keys): Promise<Rows<Keys>>;
}

/** Returns the operations to commit, or throws to commit nothing. It can run several times. */
export type TransactionFunction = (transaction: Transaction) => readonly Operation[] | Promise<readonly Operation[]>;

/** An error of the transaction function that is safe to report: its reads were valid, and the ID has not committed. */
interface ConfirmedError {
  readonly error: unknown;
}

class Attempt implements Transaction {
  /** The token of the last successful Fetch. */
  #token: Uint8Array | undefined;
  /** The last Fetch. Each waits for the previous one, so that the token has all reads, and fails if that has failed. */
  #lastFetch: Promise<unknown> = Promise.resolve();
  /** The token has FAILED_RUN_FINGERPRINT, so no later run may continue it. */
  hasFailedRunToken = false;

  constructor(
    private readonly call: WriteCall,
    private readonly fingerprint: string,
    private readonly tracing: Tracing,
    private readonly retryToken: Uint8Array | undefined,
  ) {}

  async read<const Keys extends readonly string[]>(keys: Keys): Promise<Rows<Keys>> {
    const checkedKeys = checkKeys(keys);
    const rows = this.#lastFetch.then(() => this.#fetchRows<Keys>(checkedKeys));
    this.#lastFetch = rows;
    return rows;
  }

  async runFunction(transactionFunction: TransactionFunction): Promise<FinalOutcome | ConfirmedError> {
    let operations: readonly Operation[];
    try {
      operations = await transactionFunction(this);
    } catch (error) {
      return this.#confirmError(error);
    }
    try {
      await this.#lastFetch; // The function may have caught its error.
      await this.#ensureToken(this.fingerprint);
      const request = buildCommit(this.call.transactionId, operations, this.tracing, this.#token);
      return await this.call.commitRequest(request);
    } catch (error) {
      // Inconsistent rows can lead to invalid operations, or to none.
      if (error instanceof InvalidRequestError) return this.#confirmError(error);
      // An earlier request without that hold can still commit.
      if (isExpiredHoldError(error) && this.call.wasUnknown) return this.#confirmError(error);
      throw error;
    }
  }

  async #fetchRows<Keys extends readonly string[]>(keys: string[]): Promise<Rows<Keys>> {
    if (keys.length === 0) return convertRows([]);
    return this.#sendFetch({ keys, token: this.#token ?? this.retryToken, fingerprint: this.fingerprint });
  }

  /**
   * Only a token carries a fingerprint, or without one the hashes of the earlier requests that may have committed.
   * So a run without a read obtains one from a Fetch without keys.
   */
  async #ensureToken(fingerprint: string): Promise<void> {
    const token = this.fingerprint === "" && this.call.wasUnknown ? this.retryToken : undefined;
    if (this.#token !== undefined || (fingerprint === "" && !token)) return;
    this.hasFailedRunToken = fingerprint !== this.fingerprint && !token;
    await this.#sendFetch({ keys: [], token, fingerprint });
  }

  #sendFetch<Keys extends readonly string[]>(request: {
    keys: string[];
    token?: Uint8Array;
    fingerprint: string;
  }): Promise<Rows<Keys>> {
    return this.call.retryRequest(async (connection, timeoutMs) => {
      const { rows, token, refusal, retryAfter } = await connection.callLargeUnary(
        timeoutMs,
        this.call.deadline,
        (service, options) => service.fetch(request, options),
      );
      if (refusal !== undefined) throw convertRefusal(refusal, retryAfter, token);
      this.#token = token;
      return convertRows(rows);
    });
  }

  async #confirmError(error: unknown): Promise<FinalOutcome | ConfirmedError> {
    await this.#lastFetch.catch((fetchError: unknown) => {
      if (!(fetchError instanceof InvalidRequestError)) throw fetchError;
    });
    await this.#ensureToken(this.fingerprint || FAILED_RUN_FINGERPRINT);
    const recorded = await this.#validateReads();
    if (recorded) return recorded;
    if (this.call.wasUnknown) {
      // A delayed commit request could otherwise take effect after the caller has reported the error.
      const resolved = await this.call.resolveOutcome();
      // ResolveOutcome compares no fingerprint, so its outcome may be that of another transaction.
      if (resolved.status !== "aborted") return this.#confirmError(error);
    }
    return { error };
  }

  /** Returns the outcome of the ID, if it has one. Throws an AttemptError if the reads are stale. */
  #validateReads(): Promise<FinalOutcome | undefined> {
    const request = { transactionId: this.call.transactionId, token: this.#token };
    return this.call.retryRequest(async (connection, timeoutMs) => {
      const { valid, outcome } = await connection.callUnary(timeoutMs, (service, options) => service.validate(request, options));
      return valid ? undefined : convertFinalOutcome(outcome);
    });
  }
}

/** @internal */
export async function runTransaction(
  call: WriteCall,
  fingerprint: string,
  tracing: Tracing,
  transactionFunction: TransactionFunction,
): Promise<Outcome> {
  let result: Outcome | ConfirmedError | undefined;
  let retryToken: Uint8Array | undefined;
  while (result === undefined) {
    const attempt = new Attempt(call, fingerprint, tracing, retryToken);
    try {
      result = await attempt.runFunction(transactionFunction);
    } catch (error) {
      if (!(error instanceof AttemptError)) result = call.convertToOutcome(error);
      else if (!attempt.hasFailedRunToken) retryToken = error.details.retryToken;
    }
  }
  if ("error" in result) throw result.error;
  return result;
}
