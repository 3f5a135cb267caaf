// The updates of a watch, and the stream that delivers them.

import { setTimeout as sleep } from "node:timers/promises";
import { Call } from "./call.js";
import type { Connection } from "./connection.js";
import { AttemptError, UnavailableError } from "./errors.js";
import type * as api from "./generated/puckett/v1/store_pb.js";
import type { NodePool } from "./node-pool.js";
import { convertDelay, Row } from "./results.js";
import type { ResponseProgress } from "./session.js";

/** The longest time between two updates of a healthy server. */
const HEARTBEAT_INTERVAL_MS = 1000;
/** The shortest time between two updates. A faster reader has no backlog. */
const MIN_UPDATE_INTERVAL_MS = 100;
/** The longest time for which an update waits for its reader. The reader then gets a reset instead. */
const MAX_UNREAD_MS = 1000;
/** How long a watch waits for the pool's next connection, before it retries at the same server. */
const REPLACEMENT_WAIT_MS = 250;
/** The time in which the messages that the socket has buffered arrive. */
const BUFFER_DRAIN_MS = 10;
/** How often a silent watch looks for the pool's next connection. */
const SILENT_POLL_INTERVAL_MS = 100;
/** A wait that ends later than this after its timeout shows that the program was blocked. */
const MAX_WAKE_DELAY_MS = 100;

/** One step of a watch. A heartbeat, which follows each second without a change, has no rows. */
export interface WatchUpdate {
  /** If true, `rows` has all rows, and replaces the reader's. So does the first update, and one after a delay or a failure. */
  readonly reset: boolean;
  /** In key order. Unless `reset`, these are the rows that have changed, and a deleted one does not exist. */
  readonly rows: readonly Row[];
  /** The time since a replica that has a leader last confirmed the rows. It grows while their shard is unavailable. */
  readonly stalenessMs: number;
}

/** Receives one stream ahead of its reader. Updates that waited in the buffers of HTTP/2 would have an unknown age. */
class UpdateStream {
  readonly unread: { message: api.WatchUpdate; arrivalTime: number }[] = [];
  /** Follows the unread updates. */
  error: Error | undefined;
  readonly progress: ResponseProgress;
  readonly #controller = new AbortController();
  /** The start of a pause of the program, while updates from that pause may remain in the buffers of HTTP/2. */
  #pauseTime: number | undefined;
  #previousArrivalTime = Infinity;

  /** The stream counts as a request, so connection stays open after the pool has left it. */
  constructor(
    pool: NodePool,
    readonly connection: Connection,
    request: { prefix: string; minPosition: string },
    private readonly onArrival: () => void,
  ) {
    this.progress = connection.createProgress();
    const messages = connection.watch(request, this.#controller.signal, this.progress);
    pool
      .runRequest(connection, () => this.#receiveUpdates(messages))
      .catch((error: unknown) => {
        this.error = error as Error;
        this.close();
        onArrival();
      });
  }

  get hasResult(): boolean {
    return this.unread.length > 0 || this.error !== undefined;
  }

  get isReaderBehind(): boolean {
    const [first] = this.unread;
    return first !== undefined && !isHeartbeat(first.message) && performance.now() - first.arrivalTime > MAX_UNREAD_MS;
  }

  recordPause(startTime: number): void {
    this.#pauseTime ??= startTime;
    this.#previousArrivalTime = Infinity;
  }

  /** After a pause, dates buffered heartbeats to its start, and returns undefined for rows, which need a new stream. */
  takeUpdate(): { message: api.WatchUpdate; arrivalTime: number } | undefined {
    const update = this.unread.shift();
    if (update === undefined || this.#pauseTime === undefined) return update;
    if (!isHeartbeat(update.message)) return undefined;
    // Buffered heartbeats arrive together, so a gap shows that the buffers were empty.
    if (update.arrivalTime - this.#previousArrivalTime > HEARTBEAT_INTERVAL_MS / 2) this.#pauseTime = undefined;
    this.#previousArrivalTime = update.arrivalTime;
    return { message: update.message, arrivalTime: this.#pauseTime ?? update.arrivalTime };
  }

  close(): void {
    this.#controller.abort();
    this.progress.close();
  }

  async #receiveUpdates(messages: AsyncIterable<api.WatchUpdate>): Promise<never> {
    try {
      for await (const message of messages) {
        this.progress.recordMessageEnd();
        if (this.isReaderBehind) throw new StreamClosedError();
        const last = this.unread.at(-1);
        if (last && isHeartbeat(last.message)) this.unread.pop();
        this.unread.push({ message, arrivalTime: performance.now() });
        this.onArrival();
      }
    } catch (error) {
      throw this.#controller.signal.aborted ? new StreamClosedError() : error;
    }
    throw new AttemptError("the watch has ended");
  }
}

/** The client itself has ended the stream, so the server has not failed. */
class StreamClosedError extends Error {}

function isHeartbeat({ reset, rows }: api.WatchUpdate): boolean {
  return !reset && rows.length === 0;
}

/**
 * @internal Reads the updates of one prefix through changing connections, and never goes back.
 *
 * A new stream sends nothing during an outage of its shard. So the reader keeps a stream that has delivered, even if the pool
 * moves. While that stream is silent or stale, it opens a candidate at another server, and switches once that has delivered.
 */
export class WatchReader {
  #minPosition = "";
  #stream: UpdateStream | undefined;
  #candidate: UpdateStream | undefined;
  #candidateConnection: Connection | undefined;
  #readTime = 0;
  #wakeReader: (() => void) | undefined;

  constructor(
    private readonly pool: NodePool,
    private readonly prefix: string,
    private readonly timeoutMs: number,
  ) {}

  async readUpdate(): Promise<WatchUpdate> {
    await this.#discardOutdatedStream();
    let call = new Call(this.pool, this.timeoutMs, this.#stream ? HEARTBEAT_INTERVAL_MS : 0);
    let hasPaused = false;
    for (;;) {
      const stream = this.#stream
        ? await this.#waitForResult(call, this.#stream)
        : await call.retryRequest((connection, timeoutMs) => this.#startStream(connection, timeoutMs, call.deadline));
      if (stream === undefined) {
        if (!hasPaused) call = new Call(this.pool, this.timeoutMs, HEARTBEAT_INTERVAL_MS);
        hasPaused = true;
        continue;
      }
      const update = stream.takeUpdate();
      if (update) return this.#acceptUpdate(call, update.message, update.arrivalTime);
      this.closeStreams();
      if (stream.error instanceof AttemptError) await call.waitBeforeRetry(stream.error);
      else if (stream.error && !(stream.error instanceof StreamClosedError)) throw stream.error;
    }
  }

  closeStreams(): void {
    this.#stream?.close();
    this.#stream = undefined;
    this.#closeCandidate();
  }

  async #discardOutdatedStream(): Promise<void> {
    const stream = this.#stream;
    if (stream === undefined) return;
    // A reader that blocks the event loop delays the arrivals too, so the age of the updates since its last read is unknown.
    const absenceMs = performance.now() - this.#readTime;
    const mayHaveBlocked = absenceMs > HEARTBEAT_INTERVAL_MS + MAX_UNREAD_MS;
    // Otherwise each read would let only one message leave the buffers, and the backlog would stay there.
    if (absenceMs > MIN_UPDATE_INTERVAL_MS) await sleep(BUFFER_DRAIN_MS);
    const isBehind = mayHaveBlocked ? stream.unread.some(({ message }) => !isHeartbeat(message)) : stream.isReaderBehind;
    if (isBehind || !this.pool.isOfCurrentCluster(stream.connection)) this.closeStreams();
  }

  #openStream(connection: Connection): UpdateStream {
    const request = { prefix: this.prefix, minPosition: this.#minPosition };
    return new UpdateStream(this.pool, connection, request, () => this.#wakeReader?.());
  }

  /** Returns a stream that has its first update. After any refusal the pool moves, because servers have their own limits. */
  async #startStream(connection: Connection, timeoutMs: number, deadline: number): Promise<UpdateStream> {
    const stream = this.#openStream(connection);
    while (!stream.hasResult) {
      const delayMs = Math.min(timeoutMs - stream.progress.getSilenceMs(), deadline - performance.now());
      if (delayMs < 1) break;
      await this.#waitForArrival(delayMs);
    }
    if (stream.unread.length > 0) return (this.#stream = stream);
    // The first update waits for the shard, so its absence does not prove that the connection is lost.
    const error = stream.error ?? new AttemptError(`no update in ${timeoutMs} ms`, { refusal: "unavailable" });
    stream.close();
    if (error instanceof AttemptError && this.pool.leaveConnection(connection))
      await this.pool.waitForConnection(Math.min(REPLACEMENT_WAIT_MS, deadline - performance.now())).catch(() => undefined);
    throw error;
  }

  /**
   * Returns stream, or the candidate that has replaced it, once that has an update or an error.
   * Returns undefined if the program was blocked past the deadline, or for longer than MAX_UNREAD_MS.
   */
  async #waitForResult(call: Call, stream: UpdateStream): Promise<UpdateStream | undefined> {
    for (;;) {
      const silenceDelayMs = HEARTBEAT_INTERVAL_MS + call.requestTimeoutMs - stream.progress.getSilenceMs();
      const isSilent = silenceDelayMs < 1 && !stream.hasResult;
      const replacement = this.#takeCandidate(call, isSilent);
      if (replacement) {
        stream.close();
        return (this.#stream = replacement);
      }
      if (stream.hasResult) return stream;
      const remainingMs = call.deadline - performance.now();
      if (remainingMs <= 0) throw new UnavailableError(`no update in ${call.timeoutMs} ms`, "unavailable");
      if (isSilent) this.#seekCandidate();
      // Only a late wake shows a pause, so no wait is long.
      const delayMs = Math.min(isSilent ? SILENT_POLL_INTERVAL_MS : silenceDelayMs, remainingMs, HEARTBEAT_INTERVAL_MS);
      const startTime = performance.now();
      await this.#waitForArrival(delayMs);
      const wakeTime = performance.now();
      if (wakeTime - startTime - delayMs > (wakeTime > call.deadline ? MAX_WAKE_DELAY_MS : MAX_UNREAD_MS)) {
        stream.recordPause(startTime);
        this.#closeCandidate();
        // The stream counts as silent until the event loop has read its socket.
        if (stream.unread.length === 0) await this.#waitForArrival(SILENT_POLL_INTERVAL_MS);
        return undefined;
      }
    }
  }

  #acceptUpdate(call: Call, { reset, rows, position, staleness }: api.WatchUpdate, arrivalTime: number): WatchUpdate {
    const stalenessMs = convertDelay(staleness);
    const isStale = stalenessMs > call.requestTimeoutMs;
    // A candidate that was opened with an earlier position could go back.
    if (!isStale || position !== this.#minPosition) this.#closeCandidate();
    this.#minPosition = position;
    if (isStale) this.#seekCandidate();
    this.#readTime = performance.now();
    return { reset, rows: rows.map((row) => new Row(row)), stalenessMs: stalenessMs + Math.floor(this.#readTime - arrivalTime) };
  }

  /** Opens a candidate on the pool's connection, or makes the pool move if the watch has tried that. */
  #seekCandidate(): void {
    const connection = this.pool.getConnection();
    if (this.#candidate || connection === undefined) return;
    if (connection === this.#stream?.connection || connection === this.#candidateConnection)
      this.pool.leaveConnection(connection);
    else this.#candidate = this.#openStream((this.#candidateConnection = connection));
  }

  /** Returns the candidate if its first update is fresh, or the stream is silent. Closes one that has failed. */
  #takeCandidate(call: Call, isStreamSilent: boolean): UpdateStream | undefined {
    const candidate = this.#candidate;
    if (candidate === undefined) return undefined;
    const [first] = candidate.unread;
    if (first && (isStreamSilent || convertDelay(first.message.staleness) <= call.requestTimeoutMs)) {
      this.#candidate = undefined;
      return candidate;
    }
    if (candidate.hasResult || candidate.progress.getSilenceMs() > call.requestTimeoutMs) this.#closeCandidate();
    return undefined;
  }

  #closeCandidate(): void {
    this.#candidate?.close();
    this.#candidate = undefined;
  }

  async #waitForArrival(timeoutMs: number): Promise<void> {
    let timer: NodeJS.Timeout | undefined;
    await new Promise<void>((resolve) => (timer = setTimeout((this.#wakeReader = resolve), timeoutMs)));
    clearTimeout(timer);
  }
}
