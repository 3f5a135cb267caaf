import { timestampDate } from "@bufbuild/protobuf/wkt";
import { Call, WriteCall } from "./call.js";
import { type CredentialOptions, CredentialSource } from "./credentials.js";
import { AttemptError, UnavailableError } from "./errors.js";
import { convertFeedBatch, convertFeedStatus, type FeedBatch, type FeedOptions, type FeedStatus } from "./feed.js";
import { convertOperation, type FeedOperation } from "./feed-operation.js";
import { NodePool } from "./node-pool.js";
import { buildCommit, type Operation, type Tracing } from "./operations.js";
import {
  type Bounds,
  convertRecordedOutcome,
  convertRows,
  type FinalOutcome,
  type Outcome,
  type RecordedOutcome,
  Row,
  type Rows,
} from "./results.js";
import { runTransaction, type TransactionFunction } from "./transaction.js";
import { UnknownIdSet } from "./unknown-ids.js";
import {
  checkInt64,
  checkKeys,
  checkOptions,
  checkPositive,
  checkRequestSize,
  checkString,
  checkTransactionId,
  checkWatchPrefix,
  getTotalLength,
  throwInvalid,
} from "./validation.js";
import { WatchReader, type WatchUpdate } from "./watch.js";

const DEFAULT_TIMEOUT_MS = 10_000;
const COMMIT_OPTION_NAMES = ["timeoutMs", "wasUnknown", "explain", "traceparent"];
const CONNECT_HINT = "is the cluster up? With TLS it needs an https URL and its ca.pem as caFile";

export interface CallOptions {
  /** Limits the call, with all its retries. The default is the client's, or else 10,000. */
  readonly timeoutMs?: number | undefined;
}

export interface ClientOptions extends CallOptions, CredentialOptions {}

export interface WriteOptions extends CallOptions {
  /** A call of another client with the ID was `unknown`, or its result was lost. This call then never ends as `refused`. */
  readonly wasUnknown?: boolean | undefined;
}

export interface CommitOptions extends WriteOptions {
  /** Gives a committed or rejected outcome an `explanation`. */
  readonly explain?: boolean | undefined;
  /** The W3C trace context, which the server logs if the transaction is slow. */
  readonly traceparent?: string | undefined;
}

export interface ReadOptions extends CallOptions {
  /** The result of `openSnapshot`. The default is the current rows. */
  readonly snapshot?: Snapshot | undefined;
}

/** The rows of all shards at one point of the serial order. Any client of the cluster can read it. */
export interface Snapshot {
  readonly id: string;
  /** The snapshot has exactly the commits with a lower timestamp. */
  readonly timestamp: bigint;
}

/** A hold that has not ended in a snapshot. */
export interface ActiveHold {
  readonly transactionId: string;
  readonly deadline: Date | undefined;
  /** What a release or expiry would add to each key. */
  readonly reversal: ReadonlyMap<string, bigint>;
  /** The rest of the reversal: a `release_bits` for each claim, and a `delete` for each held put. */
  readonly otherReversals: readonly FeedOperation[];
}

export interface ScanOptions extends ReadOptions {
  /** The number of rows of one request: 1,000 by default, and at most 10,000. The timeout applies to each request. */
  readonly pageSize?: number | undefined;
  /** The `nextPageToken` of a page with the same prefix, direction and snapshot, from any client. The scan continues after it. */
  readonly pageToken?: string | undefined;
  /** The exclusive lower and upper bound of the keys, in either direction. */
  readonly startAfter?: string | undefined;
  readonly endBefore?: string | undefined;
  /** Returns the highest keys first. */
  readonly reverse?: boolean | undefined;
}

export interface ScanPage {
  readonly rows: readonly Row[];
  /** Undefined on the last page. */
  readonly nextPageToken: string | undefined;
}

export interface SubscribeOptions extends CallOptions {
  /** From 1. It is required if the feed has several partitions, unless `cursor` is set. */
  readonly partition?: number | undefined;
  /** That of the last processed batch. The default is the acknowledged cursor. */
  readonly cursor?: string | undefined;
  /** Without `cursor`, starts with exactly the transactions that this snapshot lacks. It must be younger than the feed. */
  readonly snapshot?: Snapshot | undefined;
  /** Ends once every earlier commit has been delivered, instead of waiting for more. */
  readonly stopAtPresent?: boolean | undefined;
}

/** A client of one cluster. Share it within a process: it batches concurrent calls. */
export class Client {
  readonly #pool: NodePool;
  readonly #timeoutMs: number;
  readonly #unknownIds = new UnknownIdSet();

  private constructor(pool: NodePool, timeoutMs: number) {
    if (!(pool instanceof NodePool)) throw new TypeError("create a client with await Client.connect(url)");
    this.#pool = pool;
    this.#timeoutMs = timeoutMs;
  }

  /** Connects to one of the seed URLs, which are nodes or gateways, and discovers the other nodes. */
  static async connect(seeds: string | readonly string[], options: ClientOptions = {}): Promise<Client> {
    const { timeoutMs = DEFAULT_TIMEOUT_MS, caFile } = checkOptions(options, ["timeoutMs", "token", "tokenFile", "caFile"]);
    const urls = [seeds].flat().map((seed) => parseSeed(seed, caFile !== undefined));
    if (urls.length === 0) throwInvalid("seeds", seeds, "at least one URL");
    const pool = new NodePool(urls, new CredentialSource(options));
    const client = new Client(pool, checkPositive("timeoutMs", timeoutMs));
    try {
      await new Call(pool, client.#timeoutMs).connectPool();
    } catch (error) {
      pool.close();
      throw error instanceof AttemptError ? new UnavailableError(`${error.message} (${CONNECT_HINT})`, "unreachable") : error;
    }
    return client;
  }

  /** Closes the connections, which otherwise keep the process alive. Writes in progress end as `unknown`. */
  close(): void {
    this.#pool.close();
  }

  /** Applies operations atomically and in order, at most once for transactionId. Always check the status. */
  async commit(transactionId: string, operations: readonly Operation[], options: CommitOptions = {}): Promise<Outcome> {
    const call = this.#startWrite(checkTransactionId(transactionId), options, COMMIT_OPTION_NAMES);
    const request = buildCommit(transactionId, operations, getTracing(options));
    try {
      return await call.commitRequest(request);
    } catch (error) {
      return call.convertToOutcome(error);
    }
  }

  /**
   * Commits the operations that transactionFunction returns if the rows that it read are unchanged,
   * and otherwise runs it again. Its error is thrown only if those rows were current and
   * transactionId has not committed. The `fingerprint` describes the request, such as its parameters.
   * Without one, the outcome of an earlier call is a MismatchError unless its operations were equal.
   */
  async transact(
    transactionId: string,
    transactionFunction: TransactionFunction,
    options: CommitOptions & { fingerprint?: string } = {},
  ): Promise<Outcome> {
    const fingerprint = checkString("fingerprint", options.fingerprint ?? "");
    const call = this.#startWrite(checkTransactionId(transactionId), options, [...COMMIT_OPTION_NAMES, "fingerprint"]);
    return runTransaction(call, fingerprint, getTracing(options), transactionFunction);
  }

  /** Reads keys, strictly serializably. */
  async read<const Keys extends readonly string[]>(keys: Keys, options: ReadOptions = {}): Promise<Rows<Keys>> {
    const request = { keys: checkKeys(keys), snapshot: getOptionalSnapshotId(options) };
    if (keys.length === 0) return convertRows([]);
    const { rows } = await this.#startCall(options, ["timeoutMs", "snapshot"]).callLargeUnary((service, callOptions) =>
      service.read(request, callOptions),
    );
    return convertRows(rows);
  }

  /** Returns the lowest and highest possible value of counters. It never waits for a lock. */
  async getBounds<const Keys extends readonly string[]>(
    keys: Keys,
    options: CallOptions = {},
  ): Promise<{ -readonly [Index in keyof Keys]: Bounds }> {
    const request = { request: { keys: checkKeys(keys) }, size: getTotalLength(keys) };
    const call = this.#startCall(options);
    const messages =
      keys.length === 0
        ? []
        : await call.retryRequest((connection, timeoutMs) => connection.getBounds(request, timeoutMs, call.deadline));
    return messages.map(({ key, lowest, highest, mayBeMissing }) => ({ key, lowest, highest, mayBeMissing })) as {
      [Index in keyof Keys]: Bounds;
    };
  }

  /** Yields the rows with prefix in key order, including all that were committed before. Only a snapshot makes them consistent. */
  async *scan(prefix: string, options: ScanOptions = {}): AsyncGenerator<Row, void> {
    let { pageToken } = options;
    do {
      const page = await this.scanPage(prefix, { ...options, pageToken });
      yield* page.rows;
      pageToken = page.nextPageToken;
    } while (pageToken !== undefined);
  }

  /** Returns one page of `scan`. It can be short or empty before the end. */
  async scanPage(prefix: string, options: ScanOptions = {}): Promise<ScanPage> {
    const call = this.#startCall(options, [
      "timeoutMs",
      "pageSize",
      "pageToken",
      "snapshot",
      "startAfter",
      "endBefore",
      "reverse",
    ]);
    const request = {
      prefix: checkString("prefix", prefix),
      limit: checkPositive("pageSize", options.pageSize ?? 1000),
      pageToken: checkString("pageToken", options.pageToken ?? ""),
      snapshot: getOptionalSnapshotId(options),
      startAfter: checkString("startAfter", options.startAfter ?? ""),
      endBefore: checkString("endBefore", options.endBefore ?? ""),
      reverse: Boolean(options.reverse),
    };
    checkRequestSize(getTotalLength([request.prefix, request.pageToken, request.startAfter, request.endBefore]));
    const { rows, nextPageToken } = await call.callLargeUnary((service, callOptions) => service.scan(request, callOptions));
    return { rows: rows.map((message) => new Row(message)), nextPageToken: nextPageToken === "" ? undefined : nextPageToken };
  }

  /**
   * Yields the rows with prefix, which must contain a complete {tag}, and then their changes, at most ten times a second. It lags
   * behind commits, never goes back, and continues through failures. The timeout applies to each update, from when it is due.
   */
  async *watch(prefix: string, options: CallOptions = {}): AsyncGenerator<WatchUpdate, void> {
    const reader = new WatchReader(this.#pool, checkWatchPrefix(prefix), this.#getTimeoutMs(options, ["timeoutMs"]));
    try {
      for (;;) yield await reader.readUpdate();
    } finally {
      reader.closeStreams();
    }
  }

  /** Opens a snapshot for `read` and `scan`. It expires a minute after its last use, or after an hour. Close it sooner. */
  async openSnapshot(options: CallOptions = {}): Promise<Snapshot> {
    const { snapshot, timestamp } = await this.#startCall(options).retryRequest((connection, timeoutMs) =>
      connection.callUnary(timeoutMs, (service, callOptions) => service.openSnapshot({}, callOptions)),
    );
    return { id: snapshot, timestamp };
  }

  /** Yields the holds that are active in a snapshot. A reconciliation adds their reversals to the rows. */
  async *scanHolds(snapshot: Snapshot, options: CallOptions = {}): AsyncGenerator<ActiveHold, void> {
    const request = { snapshot: getSnapshotId(snapshot), pageToken: "" };
    do {
      const page = await this.#startCall(options).callLargeUnary((service, callOptions) =>
        service.scanHolds(request, callOptions),
      );
      for (const { transactionId, deadline, reversal, otherReversals } of page.holds) {
        const additions = new Map(reversal.map(({ key, delta = 0n }) => [key, delta]));
        yield {
          transactionId,
          deadline: deadline && timestampDate(deadline),
          reversal: additions,
          otherReversals: otherReversals.map(convertOperation),
        };
      }
      request.pageToken = page.nextPageToken;
    } while (request.pageToken !== "");
  }

  /** Closes a snapshot for all its readers. */
  async closeSnapshot(snapshot: Snapshot, options: CallOptions = {}): Promise<void> {
    const request = { snapshot: getSnapshotId(snapshot) };
    await this.#startCall(options).retryRequest((connection, timeoutMs) =>
      connection.callUnary(timeoutMs, (service, callOptions) => service.closeSnapshot(request, callOptions)),
    );
  }

  /**
   * Deletes the rows with prefix, and returns their number, which omits a page whose response was lost.
   * Atomicity and the timeout apply to each page of up to 1,000 rows. After an error, call it again.
   */
  async deletePrefix(prefix: string, options: CallOptions = {}): Promise<number> {
    const request = { prefix: checkString("prefix", prefix), pageToken: "" };
    checkRequestSize(request.prefix.length);
    let deletedCount = 0;
    do {
      const page = await this.#startCall(options).retryRequest((connection, timeoutMs) =>
        connection.callUnary(timeoutMs, (service, callOptions) => service.deletePrefix(request, callOptions)),
      );
      deletedCount += page.deletedCount;
      request.pageToken = page.nextPageToken;
    } while (request.pageToken !== "");
    return deletedCount;
  }

  /** Returns the recorded outcome of an ID, without a side effect. */
  async getOutcome(transactionId: string, options: CallOptions = {}): Promise<RecordedOutcome> {
    checkTransactionId(transactionId);
    return this.#startCall(options).retryRequest(async (connection, timeoutMs) =>
      convertRecordedOutcome(
        await connection.callUnary(timeoutMs, (service, callOptions) => service.getOutcome({ transactionId }, callOptions)),
      ),
    );
  }

  /** Returns the final outcome of an ID, and aborts it if it has none. The status is `unknown` if the deadline passes first. */
  async resolveOutcome(
    transactionId: string,
    options: CallOptions = {},
  ): Promise<FinalOutcome | Extract<Outcome, { status: "unknown" }>> {
    const call = this.#startWrite(checkTransactionId(transactionId), options, ["timeoutMs"]);
    try {
      return await call.resolveOutcome();
    } catch (error) {
      if (error instanceof UnavailableError) return call.reportUnknown(error);
      throw error;
    }
  }

  /** Creates a change feed of the transactions that begin afterwards. A repeated call changes nothing. */
  async createFeed(name: string, options: FeedOptions & CallOptions = {}): Promise<void> {
    const call = this.#startCall(options, ["timeoutMs", "prefixes", "partitionCount", "maxBytes"]);
    const request = {
      name: checkString("name", name),
      prefixes: checkKeys(options.prefixes ?? []),
      partitionCount: checkPositive("partitionCount", options.partitionCount ?? 1),
      maxBytes: checkInt64("maxBytes", options.maxBytes ?? 0),
    };
    await call.callUnary((service, callOptions) => service.createFeed(request, callOptions));
  }

  /** Deletes a feed, if it exists, and the transactions that it retains. */
  async deleteFeed(name: string, options: CallOptions = {}): Promise<void> {
    checkString("name", name);
    const call = this.#startCall(options);
    const { feeds } = await call.callUnary((service, callOptions) => service.listFeeds({}, callOptions));
    // With the ID, an attempt that arrives late cannot delete a later feed.
    for (const { feed, id } of feeds) {
      if (feed?.name === name) await call.callUnary((service, callOptions) => service.deleteFeed({ name, id }, callOptions));
    }
  }

  /** Returns the feeds in order of their names. */
  async listFeeds(options: CallOptions = {}): Promise<FeedStatus[]> {
    const { feeds } = await this.#startCall(options).callUnary((service, callOptions) => service.listFeeds({}, callOptions));
    return feeds.map(convertFeedStatus);
  }

  /** Yields the batches of one partition of a feed, and continues through failures. The timeout applies to each request. */
  async *subscribe(name: string, options: SubscribeOptions = {}): AsyncGenerator<FeedBatch, void> {
    const request = {
      name: checkString("name", name),
      partition: options.partition === undefined ? 0 : checkPositive("partition", options.partition),
      cursor: checkString("cursor", options.cursor ?? ""),
      snapshot: getOptionalSnapshotId(options),
      continuation: "",
    };
    for (let isLast = false; !isLast;) {
      const call = this.#startCall(options, ["timeoutMs", "partition", "cursor", "snapshot", "stopAtPresent"]);
      const batch = await call.callLargeUnary((service, callOptions) => service.readFeed(request, callOptions));
      if (batch.cursor !== request.cursor) yield convertFeedBatch(batch);
      Object.assign(request, { cursor: batch.cursor, continuation: batch.continuation });
      isLast = options.stopAtPresent === true && batch.reachedPresent;
    }
  }

  /** Declares that the cursor's partition is processed up to the cursor. The cluster then discards those transactions. */
  async acknowledgeFeed(cursor: string, options: CallOptions = {}): Promise<void> {
    const request = { cursor: checkString("cursor", cursor) };
    await this.#startCall(options).callUnary((service, callOptions) => service.acknowledgeFeed(request, callOptions));
  }

  #startCall(options: CallOptions, optionNames = ["timeoutMs"]): Call {
    return new Call(this.#pool, this.#getTimeoutMs(options, optionNames));
  }

  #startWrite(transactionId: string, options: WriteOptions, optionNames: string[]): WriteCall {
    const timeoutMs = this.#getTimeoutMs(options, optionNames);
    return new WriteCall(this.#pool, timeoutMs, transactionId, this.#unknownIds, options.wasUnknown);
  }

  #getTimeoutMs(options: CallOptions, optionNames: string[]): number {
    const { timeoutMs } = checkOptions(options, optionNames);
    return timeoutMs === undefined ? this.#timeoutMs : checkPositive("timeoutMs", timeoutMs);
  }
}

function getTracing({ explain, traceparent = "" }: CommitOptions): Tracing {
  return { explain: Boolean(explain), traceparent: checkString("traceparent", traceparent) };
}

function getSnapshotId(snapshot: Snapshot | null): string {
  return typeof snapshot?.id === "string" && snapshot.id !== ""
    ? snapshot.id
    : throwInvalid("snapshot", snapshot, "the result of openSnapshot");
}

function getOptionalSnapshotId({ snapshot }: ReadOptions): string {
  return snapshot === undefined ? "" : getSnapshotId(snapshot);
}

function parseSeed(seed: string, hasCaFile: boolean): string {
  if (!/^https?:\/\/[^/?#@]+\/?$/.test(seed) || !URL.canParse(seed))
    throwInvalid("seed", seed, "http://HOST:PORT or https://HOST:PORT");
  if (hasCaFile && seed.startsWith("http:")) throwInvalid("seed", seed, "https://HOST:PORT, because caFile is set");
  return new URL(seed).origin;
}
