import { setTimeout as sleep } from "node:timers/promises";
import type { Connection, UnaryInvocation } from "./connection.js";
import { AttemptError, IdExpiredError, MismatchError, PuckettError, UnavailableError } from "./errors.js";
import type { CommitRequest } from "./generated/puckett/v1/store_pb.js";
import type { NodePool } from "./node-pool.js";
import type { Sized } from "./operations.js";
import { convertFinalOutcome, type FinalOutcome, type Outcome } from "./results.js";
import type { UnknownIdSet } from "./unknown-ids.js";

const FIRST_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 250;
/** A retry with less time would tend to end as unknown, although the earlier requests were refused. */
const MIN_RETRY_TIMEOUT_MS = 50;
/** A request gets a third of the call's timeout, but at least this, so that a silent node leaves time for another. */
const MIN_REQUEST_TIMEOUT_MS = 1000;
/** A server answers within this time, whatever the timeout. The header grpc-timeout also has at most eight digits. */
const MAX_REQUEST_TIMEOUT_MS = 60_000;
/** A commit with less than a sixteenth of its call's timeout, up to this, would tend to end as unknown. */
const MAX_COMMIT_MARGIN_MS = 50;

/** The deadline and retry state of one call of a client method. */
export class Call {
  /** On the clock of performance.now(). */
  readonly deadline: number;
  readonly requestTimeoutMs: number;
  #backoffMs = FIRST_BACKOFF_MS;

  /** The timeout begins after delayMs. */
  constructor(
    private readonly pool: NodePool,
    readonly timeoutMs: number,
    delayMs = 0,
  ) {
    this.deadline = performance.now() + delayMs + timeoutMs;
    this.requestTimeoutMs = Math.min(Math.max(timeoutMs / 3, MIN_REQUEST_TIMEOUT_MS), MAX_REQUEST_TIMEOUT_MS);
  }

  /** Retries only a handshake that is refused as overloaded, until the deadline. Any other AttemptError escapes at once. */
  async connectPool(): Promise<void> {
    for (let isRetry = false; ; isRetry = true) {
      try {
        // The first dial has only the handshake's timeout, because a timeout chosen for calls can be too short for it.
        await this.pool.connect(isRetry ? this.#getRemainingMs() : undefined);
        return;
      } catch (error) {
        if (!(error instanceof AttemptError) || error.details.refusal !== "overloaded") throw error;
        await this.waitBeforeRetry(error);
      }
    }
  }

  /**
   * Repeats request until it has a result. Throws an UnavailableError at the deadline. An
   * AttemptError escapes only if it has a retryToken, after its retry delay.
   */
  async retryRequest<Result>(
    request: (connection: Connection, timeoutMs: number) => Promise<Result>,
    observeError?: (error: AttemptError) => void,
  ): Promise<Result> {
    for (;;) {
      try {
        const connection = this.pool.getConnection() ?? (await this.pool.waitForConnection(this.#getRemainingMs()));
        const timeoutMs = Math.ceil(Math.min(this.#getRemainingMs(), this.requestTimeoutMs));
        return await this.pool.runRequest(connection, () => request(connection, timeoutMs));
      } catch (error) {
        if (!(error instanceof AttemptError)) throw error;
        observeError?.(error);
        await this.waitBeforeRetry(error);
        if (error.details.retryToken) throw error;
      }
    }
  }

  callUnary<Response>(invoke: UnaryInvocation<Response>): Promise<Response> {
    return this.retryRequest((connection, timeoutMs) => connection.callUnary(timeoutMs, invoke));
  }

  /** Is callUnary for a response that can take longer to arrive than the timeout of a request. */
  callLargeUnary<Response>(invoke: UnaryInvocation<Response>): Promise<Response> {
    return this.retryRequest((connection, timeoutMs) => connection.callLargeUnary(timeoutMs, this.deadline, invoke));
  }

  #getRemainingMs(): number {
    const remainingMs = this.deadline - performance.now();
    if (remainingMs <= 0) throw new UnavailableError("the deadline passed before the request was sent", "timeout");
    return remainingMs;
  }

  /** Throws an UnavailableError if no time would remain for the retry. */
  async waitBeforeRetry({ message, details: { refusal, retryAfterMs = 0 } }: AttemptError): Promise<void> {
    // After a conflict the retry waits in the row's lock queue instead.
    const delayMs = refusal === "conflict" ? 0 : Math.max(retryAfterMs, this.#backoffMs) * (1 + Math.random() / 2);
    if (performance.now() + delayMs + MIN_RETRY_TIMEOUT_MS > this.deadline) {
      throw new UnavailableError(message, refusal ?? (retryAfterMs > 0 ? "overloaded" : "unavailable"), retryAfterMs);
    }
    if (delayMs === 0) return;
    this.#backoffMs = Math.min(2 * this.#backoffMs, MAX_BACKOFF_MS);
    await sleep(delayMs);
  }
}

/** A call that can give a transaction ID its outcome. */
export class WriteCall extends Call {
  /** A request of this call, and not only an earlier one, may have had an effect. */
  #hasUnknownRequest = false;
  #idCheck: AttemptError["details"]["idCheck"];

  constructor(
    pool: NodePool,
    timeoutMs: number,
    readonly transactionId: string,
    private readonly unknownIds: UnknownIdSet,
    /** The caller knows of an earlier request that may have had an effect. */
    private readonly hasUnknownCall = false,
  ) {
    super(pool, timeoutMs);
  }

  /** A request with the transaction ID may have had an effect, or may still have one. */
  get wasUnknown(): boolean {
    return this.hasUnknownCall || this.#hasUnknownRequest || this.unknownIds.hasId(this.transactionId);
  }

  commitRequest(request: Sized<CommitRequest>): Promise<FinalOutcome> {
    return this.retryRequest(
      (connection, timeoutMs) => {
        if (timeoutMs < Math.min(this.timeoutMs / 16, MAX_COMMIT_MARGIN_MS) && !this.wasUnknown)
          throw new UnavailableError(`the commit was not sent, because only ${timeoutMs} ms remained`, "timeout");
        return connection.commit(request, timeoutMs, this.deadline);
      },
      ({ details }) => {
        this.#hasUnknownRequest ||= details.refusal === undefined;
        this.#idCheck ??= details.idCheck;
      },
    );
  }

  resolveOutcome(): Promise<FinalOutcome> {
    const request = { transactionId: this.transactionId };
    return this.retryRequest(async (connection, timeoutMs) =>
      convertFinalOutcome(await connection.callUnary(timeoutMs, (service, options) => service.resolveOutcome(request, options))),
    );
  }

  /** Returns the outcome of a write that error ended, or throws error if the write certainly had no effect. */
  convertToOutcome(error: unknown): Outcome {
    if (!(error instanceof PuckettError) || error instanceof MismatchError) throw error;
    // A caller that repeats an unknown call must learn that no retry can succeed.
    if (error instanceof IdExpiredError && !this.#hasUnknownRequest) throw error;
    if (this.wasUnknown) return this.reportUnknown(error);
    if (!(error instanceof UnavailableError)) throw error;
    const { refusal, retryAfterMs, message: detail } = error;
    // This call had no effect, so its ID is not added. Otherwise refusals would keep the set full.
    if (this.unknownIds.mayHaveId(this.transactionId)) return { status: "unknown", retryAfterMs, detail };
    return { status: "refused", refusal, idChecked: this.#idCheck !== undefined, ...this.#idCheck, retryAfterMs, detail };
  }

  reportUnknown(error: PuckettError): Extract<Outcome, { status: "unknown" }> {
    this.unknownIds.addId(this.transactionId);
    return { status: "unknown", retryAfterMs: error instanceof UnavailableError ? error.retryAfterMs : 0, detail: error.message };
  }
}
