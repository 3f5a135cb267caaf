import { DurationSchema } from "@bufbuild/protobuf/wkt";
import { type Client, ConnectError, createClient } from "@connectrpc/connect";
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
  options: { timeoutMs: number; headers: Record<string, string> },
) => Promise<Response>;

/** One HTTP/2 connection to a node or gateway. Its methods make one request, and never retry. */
export class Connection {
  readonly createdAt = performance.now();
  /** The number of requests in progress, which NodePool maintains. */
  requestCount = 0;
  /** A request got no response. */
  isLost = false;

  readonly #session: Http2SessionManager;
  readonly #service: Service;
  readonly #headers: Record<string, string>;
  #commitStream: BatchStream<api.CommitRequest, api.CommitResult> | undefined;
  #boundsStream: BatchStream<{ keys: string[] }, api.GetBoundsResult> | undefined;

  constructor(
    readonly url: string,
    readonly credentials: Credentials,
  ) {
    const { token, ca } = credentials;
    this.#session = new Http2SessionManager(url, {}, { ca });
    this.#service = createClient(
      api.StoreService,
      createGrpcTransport({ baseUrl: url, sessionManager: this.#session, acceptCompression: [] }),
    );
    this.#headers = token ? { authorization: `Bearer ${token}` } : {};
  }

  get isUsable(): boolean {
    return !this.isLost && !this.#commitStream?.hasEnded && !this.#boundsStream?.hasEnded;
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
      const error = ConnectError.from(reason);
      const [recorded] = error.findDetails(api.OutcomeSchema);
      const [retryAfter] = error.findDetails(DurationSchema);
      throw convertError(
        codeToString(error.code),
        error.rawMessage,
        convertDelay(retryAfter),
        recorded && convertFinalOutcome(recorded),
      );
    }
  }

  close(): void {
    this.#commitStream?.end("the connection was closed");
    this.#boundsStream?.end("the connection was closed");
    this.#session.abort();
  }
}
