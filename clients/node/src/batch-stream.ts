import { type Duration, durationFromMs } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError } from "@connectrpc/connect";
import { codeToString } from "@connectrpc/connect/protocol-connect";
import { AttemptError, convertError, isClusterMismatch } from "./errors.js";
import type { Sized } from "./operations.js";

// Small messages let the server work on one while the client encodes the next.
const MAX_BATCH_COUNT = 128;
const MAX_BATCH_SIZE = 64 << 10;
/** The share of a request's timeout that the server gets. The rest is for queues and the response. */
const SERVER_TIMEOUT_SHARE = 0.9;

interface Batch<Request> {
  requests: Request[];
  timeout: Duration;
}

interface Entry<Request, Result> extends Sized<Request> {
  readonly timeoutMs: number;
  readonly deadline: number;
  readonly resolve: (result: Result) => void;
  readonly reject: (error: Error) => void;
  timer: NodeJS.Timeout;
}

/**
 * Sends concurrent requests in batches on one bidirectional stream. Each request has its own result
 * and timeout, so a slow shard delays no other. A request that fails before it is sent is refused.
 */
export class BatchStream<Request, Result extends { index: bigint }> {
  readonly #queued = new Set<Entry<Request, Result>>();
  /** The unanswered requests by their index in the stream, including those that have timed out. */
  readonly #sent = new Map<number, Entry<Request, Result>>();
  #nextIndex = 0;
  /** The time of the creation, of the last response, or of the first request after all were answered. */
  #silenceStart = performance.now();
  /** The library asks for no batch before it has connected. */
  #isConnecting = true;
  #resumeSender: (() => void) | undefined;
  #endReason: string | undefined;

  constructor(open: (batches: AsyncIterable<Batch<Request>>) => AsyncIterable<{ results: Result[] }>) {
    void this.#receiveResults(open(this.#generateBatches()));
  }

  get hasEnded(): boolean {
    return this.#endReason !== undefined;
  }

  /**
   * The server gets timeoutMs for the request. A backlog can delay the result further, so the request
   * waits until deadline unless the stream is silent for timeoutMs.
   */
  send({ request, size }: Sized<Request>, timeoutMs: number, deadline: number): Promise<Result> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => this.#handleTimer(entry), timeoutMs);
      const entry: Entry<Request, Result> = { request, size, timeoutMs, deadline, resolve, reject, timer };
      this.#queued.add(entry);
      if (this.#endReason !== undefined) this.#failEntry(entry, this.#endReason, true);
      // The calls of this iteration of the event loop join the batch.
      if (this.#resumeSender) setImmediate(this.#resumeSender);
      this.#resumeSender = undefined;
    });
  }

  /** Fails all unanswered requests. */
  end(reason: string): void {
    this.#endReason ??= reason;
    for (const entry of [...this.#queued, ...this.#sent.values()]) this.#failEntry(entry, reason, true);
    this.#resumeSender?.();
  }

  #handleTimer(entry: Entry<Request, Result>): void {
    const now = performance.now();
    const silenceMs = this.#isConnecting || this.#sent.size > 0 ? now - this.#silenceStart : 0;
    const delayMs = Math.min(entry.deadline - now, entry.timeoutMs - silenceMs);
    if (delayMs >= 1) entry.timer = setTimeout(() => this.#handleTimer(entry), Math.floor(delayMs));
    else this.#failEntry(entry, "the request timed out", silenceMs > entry.timeoutMs * SERVER_TIMEOUT_SHARE);
  }

  #failEntry(entry: Entry<Request, Result>, reason: string, isConnectionLost: boolean): void {
    clearTimeout(entry.timer);
    const refusal = isConnectionLost ? "unavailable" : "timeout";
    entry.reject(new AttemptError(reason, { refusal: this.#queued.delete(entry) ? refusal : undefined, isConnectionLost }));
  }

  async *#generateBatches(): AsyncGenerator<Batch<Request>> {
    this.#isConnecting = false;
    while (!this.hasEnded) {
      if (this.#queued.size > 0) yield this.#takeBatch();
      else await new Promise<void>((resolve) => (this.#resumeSender = resolve));
    }
  }

  /** A message has one timeout, so a batch ends before a request with another. */
  #takeBatch(): Batch<Request> {
    const now = performance.now();
    if (this.#sent.size === 0) this.#silenceStart = now;
    const requests: Request[] = [];
    let [size, timeoutMs] = [0, 0];
    for (const entry of this.#queued) {
      size += entry.size;
      const entryTimeoutMs = Math.max(Math.min(entry.timeoutMs, entry.deadline - now), 1);
      const isFull = requests.length === MAX_BATCH_COUNT || size > MAX_BATCH_SIZE;
      if (requests.length === 0) timeoutMs = entryTimeoutMs;
      else if (isFull || Math.abs(entryTimeoutMs - timeoutMs) > timeoutMs / 20) break;
      this.#queued.delete(entry);
      this.#sent.set(this.#nextIndex++, entry);
      requests.push(entry.request);
    }
    return { requests, timeout: durationFromMs(Math.ceil(timeoutMs * SERVER_TIMEOUT_SHARE)) };
  }

  async #receiveResults(responses: AsyncIterable<{ results: Result[] }>): Promise<void> {
    let hasResponded = false;
    try {
      for await (const { results } of responses) {
        hasResponded = true;
        this.#silenceStart = performance.now();
        for (const result of results) {
          const index = Number(result.index);
          const entry = this.#sent.get(index);
          if (entry === undefined) throw new Error(`the result with index ${index} answers no request`);
          this.#sent.delete(index);
          clearTimeout(entry.timer);
          entry.resolve(result);
        }
      }
      this.end("the server ended the stream");
    } catch (error) {
      const { code, rawMessage } = ConnectError.from(error);
      // The server checks the token and the cluster ID before it reads a request. Other errors say nothing about the unanswered ones.
      const isDenied = code === Code.Unauthenticated || code === Code.PermissionDenied;
      if (!hasResponded && (isDenied || isClusterMismatch(codeToString(code), rawMessage))) {
        for (const entry of [...this.#queued, ...this.#sent.values()])
          entry.reject(convertError(codeToString(code), rawMessage, 0));
      }
      this.end(rawMessage);
    }
  }
}
