import type { Call } from "./call.js";
import { AttemptError, InvalidRequestError } from "./errors.js";
import { Status } from "./generated/puckett/v1/store_pb.js";
import { buildCommit, type Operation } from "./operations.js";
import { convertFinalOutcome, convertRefusal, convertRows, type FinalOutcome, type Outcome, type Rows } from "./results.js";
import { checkKeys } from "./validation.js";

/** Replaces the default fingerprint if the keys of the first read are invalid. No transaction commits with such keys. */
const INVALID_READ_FINGERPRINT = "\0invalid first read";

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
  #hasCalledRead = false;

  constructor(
    private readonly call: Call,
    private readonly transactionId: string,
    private readonly fingerprint: string,
    private readonly retryToken: Uint8Array | undefined,
  ) {}

  async read<const Keys extends readonly string[]>(keys: Keys): Promise<Rows<Keys>> {
    this.#hasCalledRead ||= !Array.isArray(keys) || keys.length > 0;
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
      const request = buildCommit(this.transactionId, operations, this.#token);
      return await this.call.commitRequest(request);
    } catch (error) {
      // Inconsistent rows can lead to invalid operations, or to none.
      if (error instanceof InvalidRequestError) return this.#confirmError(error);
      throw error;
    }
  }

  async #fetchRows<Keys extends readonly string[]>(keys: string[]): Promise<Rows<Keys>> {
    if (keys.length === 0) return convertRows([]);
    return this.#sendFetch({ keys, token: this.#token ?? this.retryToken, fingerprint: this.fingerprint });
  }

  /** Only a token carries a fingerprint, so a run without a read obtains one from a Fetch without keys. */
  async #ensureToken(fingerprint: string): Promise<void> {
    if (this.#token === undefined && fingerprint !== "") await this.#sendFetch({ keys: [], fingerprint });
  }

  #sendFetch<Keys extends readonly string[]>(request: {
    keys: string[];
    token?: Uint8Array;
    fingerprint: string;
  }): Promise<Rows<Keys>> {
    return this.call.retryRequest(async (connection, timeoutMs) => {
      const { rows, token, refusal, retryAfter } = await connection.callUnary(timeoutMs, (service, options) =>
        service.fetch(request, options),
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
    await this.#ensureToken(this.fingerprint || (this.#hasCalledRead ? INVALID_READ_FINGERPRINT : ""));
    const recorded = await (this.#token ? this.#validateReads(this.#token) : this.#findOutcome());
    if (recorded) return recorded;
    if (this.call.wasUnknown) {
      // A delayed commit request could otherwise take effect after the caller has reported the error.
      const resolved = await this.call.resolveOutcome(this.transactionId);
      // ResolveOutcome compares no fingerprint, so its outcome may be that of another transaction.
      if (resolved.status !== "aborted") return this.#confirmError(error);
    }
    return { error };
  }

  /** Returns the outcome of the ID, if it has one. Throws an AttemptError if the reads are stale. */
  #validateReads(token: Uint8Array): Promise<FinalOutcome | undefined> {
    const request = { transactionId: this.transactionId, token };
    return this.call.retryRequest(async (connection, timeoutMs) => {
      const { valid, outcome } = await connection.callUnary(timeoutMs, (service, options) => service.validate(request, options));
      return valid ? undefined : convertFinalOutcome(outcome);
    });
  }

  /** An earlier call may have committed the ID, although this run failed before its first read, without a fingerprint. */
  #findOutcome(): Promise<FinalOutcome | undefined> {
    const request = { transactionId: this.transactionId };
    return this.call.retryRequest(async (connection, timeoutMs) => {
      const outcome = await connection.callUnary(timeoutMs, (service, options) => service.getOutcome(request, options));
      return outcome.status === Status.not_found ? undefined : convertFinalOutcome({ ...outcome, duplicate: true, rerun: true });
    });
  }
}

/** @internal */
export async function runTransaction(
  call: Call,
  transactionId: string,
  fingerprint: string,
  transactionFunction: TransactionFunction,
): Promise<Outcome> {
  let result: Outcome | ConfirmedError | undefined;
  let retryToken: Uint8Array | undefined;
  while (result === undefined) {
    try {
      result = await new Attempt(call, transactionId, fingerprint, retryToken).runFunction(transactionFunction);
    } catch (error) {
      if (error instanceof AttemptError) retryToken = error.details.retryToken;
      else result = call.convertToOutcome(error);
    }
  }
  if ("error" in result) throw result.error;
  return result;
}
