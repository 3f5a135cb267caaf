// The updates of a watch, and the stream that delivers them.

import type { Connection } from "./connection.js";
import { AttemptError } from "./errors.js";
import type * as api from "./generated/puckett/v1/store_pb.js";
import { convertDelay, Row } from "./results.js";

/** The longest time between two updates of a healthy server. */
const HEARTBEAT_INTERVAL_MS = 1000;
/** The longest time for which an update waits for its reader. The reader then gets a reset instead. */
const MAX_UNREAD_MS = 1000;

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
  readonly #controller = new AbortController();
  readonly #unread: { message: api.WatchUpdate; arrivalTime: number }[] = [];
  #readTime = performance.now();
  /** Follows the unread updates. */
  #error: Error | undefined;
  #wakeReader: (() => void) | undefined;

  constructor(
    readonly connection: Connection,
    request: { prefix: string; minPosition: string },
  ) {
    void this.#receiveUpdates(connection.watch(request, this.#controller.signal));
  }

  /** A reader that blocks the event loop delays the arrivals too, but a heartbeat has been waiting for it. */
  get isReaderBehind(): boolean {
    const arrivalTime = Math.min(this.#unread[0]?.arrivalTime ?? Infinity, this.#readTime + HEARTBEAT_INTERVAL_MS);
    return this.#wakeReader === undefined && performance.now() - arrivalTime > MAX_UNREAD_MS;
  }

  /** Returns the next update with the time for which it has waited, or undefined after timeoutMs. */
  async takeUpdate(timeoutMs: number): Promise<{ message: api.WatchUpdate; unreadMs: number } | undefined> {
    if (this.#unread.length === 0 && this.#error === undefined) {
      let timer: NodeJS.Timeout | undefined;
      await new Promise<void>((resolve) => (timer = setTimeout((this.#wakeReader = resolve), timeoutMs)));
      clearTimeout(timer);
      this.#wakeReader = undefined;
    }
    this.#readTime = performance.now();
    const update = this.#unread.shift();
    if (update) return { message: update.message, unreadMs: Math.floor(this.#readTime - update.arrivalTime) };
    if (this.#error) throw this.#error;
    return undefined;
  }

  close(): void {
    this.#controller.abort();
  }

  async #receiveUpdates(messages: AsyncIterable<api.WatchUpdate>): Promise<void> {
    try {
      for await (const message of messages) {
        if (this.isReaderBehind) break;
        this.#unread.push({ message, arrivalTime: performance.now() });
        this.#wakeReader?.();
      }
      this.#error = new AttemptError("the watch has ended");
    } catch (error) {
      this.#error = error as Error;
    }
    this.close();
    this.#wakeReader?.();
  }
}

/** @internal Reads the updates of one prefix through changing connections, and never goes back. */
export class WatchReader {
  #minPosition = "";
  #stream: UpdateStream | undefined;

  constructor(private readonly prefix: string) {}

  async readUpdate(connection: Connection, timeoutMs: number): Promise<WatchUpdate> {
    const wasOpen = this.#stream?.connection === connection && !this.#stream.isReaderBehind;
    if (!wasOpen) this.closeStream();
    this.#stream ??= new UpdateStream(connection, { prefix: this.prefix, minPosition: this.#minPosition });
    try {
      const update = await this.#stream.takeUpdate(timeoutMs + HEARTBEAT_INTERVAL_MS);
      // Only the first update waits for the shard, so only a later one proves that the server is silent.
      if (!update) throw new AttemptError(`no update in ${timeoutMs} ms`, { refusal: "unavailable", isConnectionLost: wasOpen });
      const { reset, rows, position, staleness } = update.message;
      this.#minPosition = position;
      return { reset, rows: rows.map((row) => new Row(row)), stalenessMs: convertDelay(staleness) + update.unreadMs };
    } catch (error) {
      this.closeStream();
      throw error;
    }
  }

  closeStream(): void {
    this.#stream?.close();
    this.#stream = undefined;
  }
}
