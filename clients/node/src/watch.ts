// The updates of a watch, and the stream that delivers them.

import type { Connection } from "./connection.js";
import { AttemptError } from "./errors.js";
import type * as api from "./generated/puckett/v1/store_pb.js";
import { convertDelay, Row } from "./results.js";

/** The longest time between two updates of a healthy server. */
const HEARTBEAT_INTERVAL_MS = 1000;

/** One step of a watch. A heartbeat, which follows each second without a change, has no rows. */
export interface WatchUpdate {
  /** If true, `rows` has all rows, and replaces the reader's. So does the first update, and one after a delay or a failure. */
  readonly reset: boolean;
  /** In key order. Unless `reset`, these are the rows that have changed, and a deleted one does not exist. */
  readonly rows: readonly Row[];
  /** The time since a replica that has a leader last confirmed the rows. It grows while their shard is unavailable. */
  readonly stalenessMs: number;
}

/** @internal Reads the updates of one prefix through changing connections, and never goes back. */
export class WatchReader {
  #minPosition = "";
  #stream: { connection: Connection; controller: AbortController; updates: AsyncIterator<api.WatchUpdate> } | undefined;

  constructor(private readonly prefix: string) {}

  async readUpdate(connection: Connection, timeoutMs: number): Promise<WatchUpdate> {
    const wasOpen = this.#stream?.connection === connection;
    if (!wasOpen) this.closeStream();
    const { controller, updates } = (this.#stream ??= this.#openStream(connection));
    // Only the first update waits for the shard, so only a later one proves that the server is silent.
    const timeout = new AttemptError(`no update in ${timeoutMs} ms`, { refusal: "unavailable", isConnectionLost: wasOpen });
    const timer = setTimeout(() => controller.abort(), timeoutMs + HEARTBEAT_INTERVAL_MS);
    try {
      const result = await updates.next();
      if (result.done === true) throw new AttemptError("the watch has ended");
      const { reset, rows, position, staleness } = result.value;
      this.#minPosition = position;
      return { reset, rows: rows.map((row) => new Row(row)), stalenessMs: convertDelay(staleness) };
    } catch (error) {
      const hasTimedOut = controller.signal.aborted;
      this.closeStream();
      throw hasTimedOut ? timeout : error;
    } finally {
      clearTimeout(timer);
    }
  }

  closeStream(): void {
    this.#stream?.controller.abort();
    this.#stream = undefined;
  }

  #openStream(connection: Connection) {
    const controller = new AbortController();
    const updates = connection.watch({ prefix: this.prefix, minPosition: this.#minPosition }, controller.signal);
    return { connection, controller, updates };
  }
}
