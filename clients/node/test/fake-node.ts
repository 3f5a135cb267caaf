// A scripted server, for the responses that a cluster does not produce on demand.

import { once } from "node:events";
import { createServer, type Http2Session } from "node:http2";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { MessageInitShape } from "@bufbuild/protobuf";
import { durationFromMs, DurationSchema } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError, type ConnectRouter, type HandlerContext } from "@connectrpc/connect";
import { connectNodeAdapter } from "@connectrpc/connect-node";
import * as api from "../src/generated/puckett/v1/store_pb.js";

interface Result {
  readonly outcome?: MessageInitShape<typeof api.OutcomeSchema>;
  readonly error?: MessageInitShape<typeof api.ErrorSchema>;
}

/** An error ends the stream. */
export type Step = Result | ConnectError | "silence";

export const COMMITTED: Step = { outcome: { status: api.Status.committed } };
export const UNREACHABLE: Step = { outcome: { status: api.Status.refused, refusal: api.RefusalReason.unreachable } };
export const OVERLOADED: Step = {
  outcome: { status: api.Status.refused, refusal: api.RefusalReason.overloaded, retryAfter: { nanos: 300e6 } },
};
export const STREAM_ERROR: Step = new ConnectError("the stream has ended", Code.InvalidArgument);

/** Answers the n-th commit with script[n], and repeats the last step. */
export class FakeNode {
  address = "";
  url = "";
  readonly nodeList = { clusterId: 1n, sourceClusterIds: [] as bigint[], fromGateway: false, nodes: [] as { address: string }[] };
  handshakeDelayMs = 0;
  /** Each ListNodes removes the first delay, and fails as unavailable with it. 0 omits the delay. */
  handshakeRetryDelaysMs: number[] = [];
  /** The header grpc-timeout of each ResolveOutcome. */
  readonly resolveTimeouts: (string | null)[] = [];
  resolvedStatus = api.Status.aborted;
  /** The answer of Validate for a resolved ID. */
  validationError: ConnectError | undefined;
  /** The number of further Validate calls that are refused. */
  refusedValidationCount = 0;
  readonly commits: api.CommitRequest[] = [];
  readonly commitTimes: number[] = [];
  batchCount = 0;
  readonly fetchTokens: string[] = [];
  /** The number of further Fetch calls that get no response. */
  silentFetchCount = 0;
  /** The header puckett-timeout-ms of each Fetch. */
  readonly workTimeouts: (string | null)[] = [];
  readonly resolvedIds = new Set<string>();
  /** The min_position of each Watch. It gets one update, whose position is the node's address, and then silence. */
  readonly watchPositions: string[] = [];
  /** If it is set, each update has this staleness, and heartbeats replace the silence. */
  watchStalenessMs: number | undefined;
  /** A Watch that begins now gets no update, as in an outage of its shard, or is refused, as at the limit of watches. */
  watchFailure: "silence" | "overloaded" | undefined;

  /** The number of further Fetch calls whose response ends inside its message. */
  truncatedFetchCount = 0;

  readonly #adapter = connectNodeAdapter({ routes: (router) => this.#addRoutes(router) });
  readonly #server = createServer({ settings: { maxConcurrentStreams: 1024 } }, (request, response) => {
    if (request.url.endsWith("/Fetch") && this.truncatedFetchCount-- > 0)
      response.writeHead(200, { "content-type": "application/grpc" }).end(Buffer.from([0, 0, 0, 0, 9, 1]));
    else this.#adapter(request, response);
  });
  readonly #sessions: Http2Session[] = [];

  private constructor(public script: readonly Step[]) {}

  static async startServer(context: TestContext, script: readonly Step[] = [COMMITTED]): Promise<FakeNode> {
    const node = new FakeNode(script);
    node.#server.on("session", (session) => node.#sessions.push(session));
    await once(node.#server.listen(0, "127.0.0.1"), "listening");
    node.address = `127.0.0.1:${(node.#server.address() as AddressInfo).port}`;
    node.url = `http://${node.address}`;
    context.after(() => node.stopServer());
    return node;
  }

  stopServer(): void {
    this.#server.close();
    this.closeConnections();
  }

  drainConnections(): void {
    for (const session of this.#sessions) session.goaway();
  }

  closeConnections(): void {
    for (const session of this.#sessions) session.destroy();
  }

  #addRoutes(router: ConnectRouter): void {
    router.service(api.StoreService, {
      listNodes: async () => {
        const delayMs = this.handshakeRetryDelaysMs.shift();
        if (delayMs === undefined) {
          if (this.handshakeDelayMs > 0) await sleep(this.handshakeDelayMs, undefined, { ref: false });
          return this.nodeList;
        }
        const details = delayMs > 0 ? [{ desc: DurationSchema, value: durationFromMs(delayMs) }] : [];
        throw new ConnectError("the handshake is refused", Code.Unavailable, undefined, details);
      },
      commitStream: (batches, context) => this.#answerCommits(batches, context),
      watch: (request, context) => this.#answerWatch(request, context),
      fetch: async ({ keys, token }, { requestHeader, signal }) => {
        this.workTimeouts.push(requestHeader.get("puckett-timeout-ms"));
        if (this.silentFetchCount-- > 0) await once(signal, "abort");
        this.fetchTokens.push(Buffer.from(token).toString());
        return { rows: keys.map((key) => ({ key })), token: Buffer.from(`fetch ${this.fetchTokens.length}`) };
      },
      validate: ({ transactionId }) => {
        if (this.refusedValidationCount-- > 0)
          return {
            outcome: { status: api.Status.refused, refusal: api.RefusalReason.unavailable, retryToken: Buffer.from("retry") },
          };
        if (!this.resolvedIds.has(transactionId)) return { valid: true };
        if (this.validationError) throw this.validationError;
        return { outcome: { status: this.resolvedStatus } };
      },
      resolveOutcome: ({ transactionId }, context) => {
        this.#checkClusterId(context);
        this.resolveTimeouts.push(context.requestHeader.get("grpc-timeout"));
        this.resolvedIds.add(transactionId);
        return { status: this.resolvedStatus };
      },
    });
  }

  async *#answerWatch(
    { minPosition }: api.WatchRequest,
    { signal }: HandlerContext,
  ): AsyncGenerator<MessageInitShape<typeof api.WatchUpdateSchema>> {
    this.watchPositions.push(minPosition);
    if (this.watchFailure === "overloaded")
      throw new ConnectError("overloaded", Code.Unavailable, undefined, [{ desc: DurationSchema, value: durationFromMs(100) }]);
    if (this.watchFailure === undefined) {
      const createUpdate = (reset: boolean) => ({
        reset,
        position: this.address,
        staleness: durationFromMs(this.watchStalenessMs ?? 0),
      });
      yield createUpdate(true);
      while (this.watchStalenessMs !== undefined && !signal.aborted) yield await sleep(50, createUpdate(false));
    }
    if (!signal.aborted) await once(signal, "abort");
  }

  #checkClusterId({ requestHeader }: HandlerContext): void {
    const clusterId = requestHeader.get("puckett-cluster-id");
    if (clusterId !== null && BigInt(`0x${clusterId}`) !== this.nodeList.clusterId)
      throw new ConnectError("cluster ID mismatch", Code.FailedPrecondition);
  }

  async *#answerCommits(
    batches: AsyncIterable<api.CommitBatchRequest>,
    context: HandlerContext,
  ): AsyncGenerator<{ results: (Result & { index: bigint })[] }> {
    this.#checkClusterId(context);
    let index = 0n;
    for await (const { requests } of batches) {
      this.batchCount++;
      const results = [];
      for (const request of requests) {
        const step = this.script[this.commits.length] ?? this.script.at(-1);
        this.commits.push(request);
        this.commitTimes.push(performance.now());
        if (step instanceof ConnectError) throw step;
        if (step !== "silence") results.push({ ...step, index });
        index++;
      }
      if (results.length > 0) yield { results };
    }
  }
}
