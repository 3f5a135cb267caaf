import { DurationSchema } from "@bufbuild/protobuf/wkt";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { codeToString } from "@connectrpc/connect/protocol-connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { BatchStream } from "./batch-stream.js";
import type { Credentials } from "./credentials.js";
import { convertError } from "./errors.js";
import * as api from "./generated/puckett/v1/store_pb.js";
import type { Sized } from "./operations.js";
import { convertDelay, convertFinalOutcome, type FinalOutcome } from "./results.js";
import { ProgressTable, ResponseProgress, SessionManager } from "./session.js";

type Service = Client<typeof api.StoreService>;

export type UnaryInvocation<Response> = (
  service: Service,
  options: { timeoutMs: number; headers: Record<string, string>; signal?: AbortSignal },
) => Promise<Response>;

/** The header grpc-timeout has at most eight digits. */
const MAX_GRPC_TIMEOUT_MS = 99_999_999;
/** Limits the time until a response begins. The deadline of the request also covers its transfer. */
const WORK_TIMEOUT_HEADER = "puckett-timeout-ms";
/** A server allows 1,024 streams on a session. Further ones would wait, and the client's other requests behind them. */
const MAX_SESSION_WATCH_COUNT = 512;

interface Session {
  readonly manager: SessionManager;
  readonly service: Service;
  watchCount: number;
}

/** An HTTP/2 connection to a node or gateway, which the library reopens without a handshake. Its methods never retry. */
export class Connection {
  readonly createdAt = performance.now();
  /** The number of requests in progress, which NodePool maintains. */
  requestCount = 0;
  /** A request got no response. */
  isLost = false;
  clusterId: bigint | undefined;

  readonly #progressTable = new ProgressTable();
  /** All but the first have only watches. */
  readonly #sessions: Session[] = [];
  readonly #service: Service;
  readonly #headers: Record<string, string>;
  #commitStream: BatchStream<api.CommitRequest, api.CommitResult> | undefined;
  #boundsStream: BatchStream<{ keys: string[] }, api.GetBoundsResult> | undefined;

  constructor(
    readonly url: string,
    readonly credentials: Credentials,
  ) {
    this.#service = this.#addSession().service;
    this.#headers = credentials.token ? { authorization: `Bearer ${credentials.token}` } : {};
  }

  get isUsable(): boolean {
    return !this.isLost && !this.#commitStream?.hasEnded && !this.#boundsStream?.hasEnded;
  }

  /** Makes the server refuse all later requests unless it belongs to the cluster with clusterId. */
  setClusterId(clusterId: bigint): void {
    this.clusterId = clusterId;
    this.#headers["puckett-cluster-id"] = clusterId.toString(16).padStart(16, "0");
  }

  async commit(request: Sized<api.CommitRequest>, timeoutMs: number, deadline: number): Promise<FinalOutcome> {
    this.#commitStream ??= new BatchStream((batches) => this.#service.commitStream(batches, { headers: this.#headers }));
    const { outcome, error } = await this.#commitStream.send(request, timeoutMs, deadline);
    if (error)
      throw convertError(error.code, error.message, convertDelay(error.retryAfter), outcome && convertFinalOutcome(outcome));
    return convertFinalOutcome(outcome);
  }

  async getBounds(request: Sized<{ keys: string[] }>, timeoutMs: number, deadline: number): Promise<api.Bounds[]> {
    this.#boundsStream ??= new BatchStream((batches) => this.#service.getBoundsStream(batches, { headers: this.#headers }));
    const { bounds, error } = await this.#boundsStream.send(request, timeoutMs, deadline);
    if (error) throw convertError(error.code, error.message, convertDelay(error.retryAfter));
    return bounds;
  }

  async callUnary<Response>(timeoutMs: number, invoke: UnaryInvocation<Response>): Promise<Response> {
    try {
      return await invoke(this.#service, { timeoutMs, headers: this.#headers });
    } catch (reason) {
      throw convertCallError(reason);
    }
  }

  createProgress(): ResponseProgress {
    return new ResponseProgress(this.#progressTable);
  }

  async *watch(
    request: { prefix: string; minPosition: string },
    signal: AbortSignal,
    progress: ResponseProgress,
  ): AsyncGenerator<api.WatchUpdate, void> {
    const session = this.#sessions.find(({ watchCount }) => watchCount < MAX_SESSION_WATCH_COUNT) ?? this.#addSession();
    session.watchCount++;
    try {
      yield* session.service.watch(request, { headers: { ...this.#headers, ...progress.headers }, signal });
    } catch (reason) {
      throw convertCallError(reason);
    } finally {
      session.watchCount--;
    }
  }

  /** The server gets timeoutMs for the request. The request waits until deadline, unless its response is silent for timeoutMs. */
  async callLargeUnary<Response>(timeoutMs: number, deadline: number, invoke: UnaryInvocation<Response>): Promise<Response> {
    const [controller, progress] = [new AbortController(), this.createProgress()];
    const checkSilence = () => {
      const delayMs = timeoutMs - progress.getSilenceMs();
      if (delayMs >= 1) timer = setTimeout(checkSilence, delayMs);
      else controller.abort(new ConnectError(`no byte of a response in ${timeoutMs} ms`, Code.DeadlineExceeded));
    };
    let timer = setTimeout(checkSilence, timeoutMs);
    const remainingMs = Math.min(Math.max(Math.ceil(deadline - performance.now()), 1), MAX_GRPC_TIMEOUT_MS);
    const headers = { ...this.#headers, ...progress.headers, [WORK_TIMEOUT_HEADER]: String(timeoutMs) };
    try {
      return await this.callUnary(remainingMs, (service, options) =>
        invoke(service, { ...options, headers, signal: controller.signal }),
      );
    } finally {
      clearTimeout(timer);
      progress.close();
    }
  }

  close(): void {
    this.#commitStream?.end("the connection was closed");
    this.#boundsStream?.end("the connection was closed");
    // A continuation of a response runs inside a callback of nghttp2. If it destroys the session, Node.js 20
    // frees the stream that the callback's caller still uses.
    setImmediate(() => this.#sessions.forEach(({ manager }) => manager.abort()));
  }

  #addSession(): Session {
    const manager = new SessionManager(this.url, { ca: this.credentials.ca }, this.#progressTable);
    const transport = createGrpcTransport({ baseUrl: this.url, sessionManager: manager, acceptCompression: [] });
    const session = { manager, service: createClient(api.StoreService, transport), watchCount: 0 };
    this.#sessions.push(session);
    return session;
  }
}

function convertCallError(reason: unknown): Error {
  const error = ConnectError.from(reason);
  const [recorded] = error.findDetails(api.OutcomeSchema);
  const [retryAfter] = error.findDetails(DurationSchema);
  // The library gives that code to a truncated response too, which has no status of the server.
  const isTruncated = error.code === Code.InvalidArgument && !error.metadata.has("grpc-status");
  return convertError(
    codeToString(isTruncated ? Code.Internal : error.code),
    error.rawMessage,
    convertDelay(retryAfter),
    recorded && convertFinalOutcome(recorded),
  );
}
