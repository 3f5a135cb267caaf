// HTTP/2 sessions that record when the bytes of each response arrive.

import { Http2SessionManager } from "@connectrpc/connect-node";

/** Links a request to its ResponseProgress, because the library passes only the headers to a session. It is not sent. */
const PROGRESS_HEADER = "puckett-progress-id";

type Stream = Awaited<ReturnType<Http2SessionManager["request"]>>;

/** The responses of one connection whose progress is recorded. */
export class ProgressTable {
  nextId = 0;
  readonly byId = new Map<string, ResponseProgress>();
  /** The responses of which a part of a message has arrived. */
  readonly incomplete = new Set<ResponseProgress>();
}

/** Tells a response that arrives slowly from one that has stopped. The caller must close it. */
export class ResponseProgress {
  readonly #id: string;
  #lastByteTime = performance.now();

  constructor(private readonly table: ProgressTable) {
    this.#id = String(table.nextId++);
    table.byId.set(this.#id, this);
  }

  get headers(): Record<string, string> {
    return { [PROGRESS_HEADER]: this.#id };
  }

  /** Returns the time since the last byte of this response, or of an incomplete message behind which it may be queued. */
  getSilenceMs(): number {
    let lastByteTime = this.#lastByteTime;
    for (const other of this.table.incomplete) lastByteTime = Math.max(lastByteTime, other.#lastByteTime);
    return performance.now() - lastByteTime;
  }

  recordBytes(): void {
    this.#lastByteTime = performance.now();
    if (this.table.byId.has(this.#id)) this.table.incomplete.add(this);
  }

  recordMessageEnd(): void {
    this.table.incomplete.delete(this);
  }

  close(): void {
    this.table.byId.delete(this.#id);
    this.recordMessageEnd();
  }
}

/**
 * The library removes its error listener from a session that it leaves, even if a GOAWAY or a reset has destroyed that session
 * and the error event is still due. Without another listener, the event would end the process. Requests get their own errors.
 */
export class SessionManager extends Http2SessionManager {
  readonly #knownSessions = new WeakSet<object>();
  readonly #progressByStream = new WeakMap<Stream, ResponseProgress>();

  constructor(
    url: string,
    sessionOptions: ConstructorParameters<typeof Http2SessionManager>[2],
    private readonly progressTable: ProgressTable,
  ) {
    super(url, {}, sessionOptions);
  }

  override async request(...[method, path, headers, options]: Parameters<Http2SessionManager["request"]>): Promise<Stream> {
    const { [PROGRESS_HEADER]: progressId, ...sentHeaders } = headers;
    const stream = await super.request(method, path, sentHeaders, options);
    if (stream.session && !this.#knownSessions.has(stream.session))
      this.#knownSessions.add(stream.session.on("error", () => undefined));
    const progress = this.progressTable.byId.get(String(progressId));
    if (progress) {
      this.#progressByStream.set(stream, progress);
      stream.once("response", () => progress.recordBytes());
    }
    return stream;
  }

  override notifyResponseByteRead(stream: Stream): void {
    super.notifyResponseByteRead(stream);
    this.#progressByStream.get(stream)?.recordBytes();
  }
}
