import { DurationSchema } from "@bufbuild/protobuf/wkt";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { codeToString } from "@connectrpc/connect/protocol-connect";
import { createGrpcTransport, Http2SessionManager } from "@connectrpc/connect-node";
import { BatchStream } from "./batch-stream.js";
import type { Credentials } from "./credentials.js";
import { convertError } from "./errors.js";
import * as api from "./generated/puckett/v1/store_pb.js";
import type { Sized } from "./operations.js";
import { convertDelay, convertFinalOutcome, type FinalOutcome } from "./results.js";

type Service = Client<typeof api.StoreService>;

export type UnaryInvocation<Response> = (
  service: Service,
  options: { timeoutMs: number; headers: Record<string, string>; signal?: AbortSignal },
) => Promise<Response>;

/** The header grpc-timeout has at most eight digits. */
const MAX_GRPC_TIMEOUT_MS = 99_999_999;
/** Limits the time until a response begins. The deadline of the request also covers its transfer. */
const WORK_TIMEOUT_HEADER = "puckett-timeout-ms";

/**
 * The library removes its error listener from a session that it leaves, even if a GOAWAY or a reset has destroyed that session
 * and the error event is still due. Without another listener, the event would end the process. Requests get their own errors.
 */
class SessionManager extends Http2SessionManager {
  /** The number of responses to callLargeUnary that have begun, and not ended. */
  transferCount = 0;
  readonly #knownSessions = new WeakSet<object>();

  override async request(...parameters: Parameters<Http2SessionManager["request"]>): ReturnType<Http2SessionManager["request"]> {
    const stream = await super.request(...parameters);
    if (stream.session && !this.#knownSessions.has(stream.session))
      this.#knownSessions.add(stream.session.on("error", () => undefined));
    if (WORK_TIMEOUT_HEADER in parameters[2])
      stream.once("response", () => {
        this.transferCount++;
        stream.once("close", () => this.transferCount--);
      });
    return stream;
  }
}

/** An HTTP/2 connection to a node or gateway, which the library reopens without a handshake. Its methods never retry. */
export class Connection {
  readonly createdAt = performance.now();
  /** The number of requests in progress, which NodePool maintains. */
  requestCount = 0;
  /** A request got no response. */
  isLost = false;

  readonly #session: SessionManager;
  readonly #service: Service;
  readonly #headers: Record<string, string>;
  #commitStream: BatchStream<api.CommitRequest, api.CommitResult> | undefined;
  #boundsStream: BatchStream<{ keys: string[] }, api.GetBoundsResult> | undefined;

  constructor(
    readonly url: string,
    readonly credentials: Credentials,
  ) {
    const { token, ca } = credentials;
    this.#session = new SessionManager(url, {}, { ca });
    this.#service = createClient(
      api.StoreService,
      createGrpcTransport({ baseUrl: url, sessionManager: this.#session, acceptCompression: [] }),
    );
    this.#headers = token ? { authorization: `Bearer ${token}` } : {};
  }

  get isUsable(): boolean {
    return !this.isLost && !this.#commitStream?.hasEnded && !this.#boundsStream?.hasEnded;
  }

  /** Makes the server refuse all later requests unless it belongs to the cluster with clusterId. */
  setClusterId(clusterId: bigint): void {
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

  async *watch(request: { prefix: string; minPosition: string }, signal: AbortSignal): AsyncGenerator<api.WatchUpdate, void> {
    try {
      yield* this.#service.watch(request, { headers: this.#headers, signal });
    } catch (reason) {
      throw convertCallError(reason);
    }
  }

  /** The server gets timeoutMs for the request. While responses are being transferred, the request waits until deadline. */
  async callLargeUnary<Response>(timeoutMs: number, deadline: number, invoke: UnaryInvocation<Response>): Promise<Response> {
    const controller = new AbortController();
    const timer = setInterval(() => {
      if (this.#session.transferCount === 0)
        controller.abort(new ConnectError(`no response in ${timeoutMs} ms`, Code.DeadlineExceeded));
    }, timeoutMs);
    const remainingMs = Math.min(Math.max(Math.ceil(deadline - performance.now()), 1), MAX_GRPC_TIMEOUT_MS);
    const headers = { ...this.#headers, [WORK_TIMEOUT_HEADER]: String(timeoutMs) };
    try {
      return await this.callUnary(remainingMs, (service, options) =>
        invoke(service, { ...options, headers, signal: controller.signal }),
      );
    } finally {
      clearInterval(timer);
    }
  }

  close(): void {
    this.#commitStream?.end("the connection was closed");
    this.#boundsStream?.end("the connection was closed");
    // A continuation of a response runs inside a callback of nghttp2. If it destroys the session, Node.js 20
    // frees the stream that the callback's caller still uses.
    setImmediate(() => this.#session.abort());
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
