import { Connection } from "./connection.js";
import type { CredentialSource } from "./credentials.js";
import { AttemptError, ClosedError, DeniedError } from "./errors.js";

const HANDSHAKE_TIMEOUT_MS = 3000;
/** The number of nodes that are dialed at once, so that a silent one costs no time. */
const CONCURRENT_DIAL_COUNT = 3;
/** Limits the switching between responsive nodes while a shard is unreachable from all of them. */
const MIN_CONNECTION_AGE_MS = 1000;
/** Far less than it takes to add hosts and to remove all the former ones. */
const REFRESH_INTERVAL_MS = 1000;

/**
 * Discovers the nodes and keeps one connection, so that all commits share batches. A node gets
 * requests only after a handshake, so a failure to connect never makes an outcome unknown.
 */
export class NodePool {
  readonly #connections = new Set<Connection>();
  #current: Connection | undefined;
  #replacement: Promise<Connection> | undefined;
  #nodes: { url: string; isLeader: boolean }[] = [];
  #clusterId: bigint | undefined;
  /** The IDs of the clusters that the client has used, and of those from which they were restored. */
  readonly #lineageIds = new Set<bigint>();
  /** The servers that have been current since the last return to one of them. */
  readonly #usedUrls = new Set<string>();
  #hasHandshakeTimedOut = false;
  #refreshTimer: NodeJS.Timeout | undefined;
  #isClosed = false;

  constructor(
    private readonly seedUrls: readonly string[],
    private readonly credentialSource: CredentialSource,
  ) {}

  /** Connects to a seed, and then moves to a follower in the background, which spreads the clients. */
  async connect(timeoutMs?: number): Promise<void> {
    await (timeoutMs === undefined ? this.#replaceConnection() : this.waitForConnection(timeoutMs));
    if (this.#nodes.length > 0) void this.#replaceConnection();
    this.#refreshTimer = setTimeout(() => void this.#refreshNodes(), REFRESH_INTERVAL_MS).unref();
  }

  close(): void {
    this.#isClosed = true;
    clearTimeout(this.#refreshTimer);
    this.#current = undefined;
    for (const connection of this.#connections) connection.close();
  }

  /** Returns the current connection if it is usable. */
  getConnection(): Connection | undefined {
    return this.#current?.isUsable ? this.#current : undefined;
  }

  async waitForConnection(timeoutMs: number): Promise<Connection> {
    let timer: NodeJS.Timeout | undefined;
    const timeout = new Promise<never>((_, reject) => {
      timer = setTimeout(
        () => reject(new AttemptError("no node responded before the deadline", { refusal: "unreachable" })),
        timeoutMs,
      );
    });
    try {
      return await Promise.race([this.#replaceConnection(), timeout]);
    } finally {
      clearTimeout(timer);
    }
  }

  /** Runs request, and switches to another node after a failure that this one may have caused. */
  async runRequest<Result>(connection: Connection, request: () => Promise<Result>): Promise<Result> {
    connection.requestCount++;
    try {
      return await request();
    } catch (error) {
      if (error instanceof AttemptError) this.#handleFailure(connection, error);
      if (error instanceof DeniedError && this.#hasOutdatedCredentials(connection)) {
        connection.isLost = true;
        throw new AttemptError(error.message, { refusal: "unavailable" });
      }
      throw error;
    } finally {
      connection.requestCount--;
      this.#closeIfUnused(connection);
    }
  }

  /** Starts to replace connection if it is current and not new, and reports whether it is. Its requests continue. */
  leaveConnection(connection: Connection): boolean {
    const isLeaving = connection === this.#current && performance.now() - connection.createdAt > MIN_CONNECTION_AGE_MS;
    if (isLeaving) void this.#replaceConnection();
    return isLeaving;
  }

  isOfCurrentCluster(connection: Connection): boolean {
    return connection.clusterId === this.#clusterId;
  }

  #hasOutdatedCredentials(connection: Connection): boolean {
    return connection.credentials !== this.credentialSource.reloadCredentials();
  }

  /** Follows moves and the credentials' files even without calls. Once all known nodes have moved, none could be asked. */
  async #refreshNodes(): Promise<void> {
    const connection = this.getConnection();
    try {
      if (connection === undefined || this.#hasOutdatedCredentials(connection)) void this.#replaceConnection();
      else if (this.#nodes.length > 0) await this.#performHandshake(connection);
    } catch {
      if (connection === this.#current) void this.#replaceConnection();
    }
    if (!this.#isClosed) this.#refreshTimer?.refresh();
  }

  #handleFailure(connection: Connection, { details }: AttemptError): void {
    if (details.isConnectionLost) connection.isLost = true;
    const mayBePartitioned = !details.retryAfterMs && [undefined, "unavailable", "unreachable"].includes(details.refusal);
    if (mayBePartitioned) this.leaveConnection(connection);
  }

  #closeIfUnused(connection: Connection): void {
    if (connection !== this.#current && connection.requestCount === 0 && this.#connections.delete(connection)) connection.close();
  }

  /** The current connection serves until its replacement is ready, and closes after its last request. */
  #replaceConnection(): Promise<Connection> {
    if (this.#replacement === undefined) {
      this.#replacement = this.#dialCandidates().finally(() => (this.#replacement = undefined));
      this.#replacement.catch(() => undefined); // Only the calls that wait for it report its error.
    }
    return this.#replacement;
  }

  async #dialCandidates(): Promise<Connection> {
    const errors: Error[] = [];
    const credentials = this.credentialSource.reloadCredentials();
    for (const urls of this.#listCandidateGroups()) {
      this.#checkOpen();
      const dialed = urls.map((url) => new Connection(url, credentials));
      for (const connection of dialed) this.#connections.add(connection);
      const previous = this.#current;
      try {
        return this.#setCurrent(await Promise.any(dialed.map((connection) => this.#performHandshake(connection))));
      } catch (error) {
        errors.push(...(error instanceof AggregateError ? (error.errors as Error[]) : []));
      } finally {
        for (const connection of previous ? [previous, ...dialed] : dialed) this.#closeIfUnused(connection);
      }
    }
    this.#checkOpen();
    for (const error of errors) if (error instanceof DeniedError) throw error;
    const messages = errors.slice(0, CONCURRENT_DIAL_COUNT).map((error) => error.message);
    const retryAfterMs = Math.max(
      0,
      ...errors.map((error) => (error instanceof AttemptError ? (error.details.retryAfterMs ?? 0) : 0)),
    );
    const refusal = retryAfterMs > 0 ? "overloaded" : "unreachable";
    throw new AttemptError(`cannot connect: ${messages.join("; ")}`, { refusal, retryAfterMs });
  }

  #setCurrent(connection: Connection): Connection {
    this.#checkOpen();
    if (this.#usedUrls.has(connection.url)) this.#usedUrls.clear();
    this.#usedUrls.add(connection.url);
    return (this.#current = connection);
  }

  #checkOpen(): void {
    if (this.#isClosed) throw new ClosedError("the client is closed");
  }

  /**
   * Followers have the most CPU time. A partitioned server can win a handshake, so the used ones come after the
   * others, and the current one last and alone. But a client behind a proxy has no route to the nodes, so no seed
   * waits for more than one group of them.
   */
  #listCandidateGroups(): string[][] {
    const current = this.#current;
    const nodeUrls = this.#nodes
      .map(({ url, isLeader }) => ({ url, rank: Number(isLeader) + Math.random() }))
      .sort((first, second) => first.rank - second.rank)
      .map(({ url }) => url);
    const isUnused = (url: string) => !this.#usedUrls.has(url);
    const isOther = (url: string) => url !== current?.url;
    const proxyUrls = nodeUrls.length > 0 ? this.seedUrls.filter((url) => !isOther(url) && !nodeUrls.includes(url)) : [];
    // Calls wait for this search, and the nodes would probably time out again.
    const urgentUrls = this.#hasHandshakeTimedOut && !current?.isUsable ? proxyUrls : [];
    return groupCandidates([
      [...urgentUrls, ...nodeUrls.filter(isUnused).slice(0, CONCURRENT_DIAL_COUNT), ...this.seedUrls.filter(isUnused)],
      this.seedUrls.filter(isOther),
      proxyUrls,
      nodeUrls.filter(isUnused),
      nodeUrls.filter(isOther),
      current ? [current.url] : [],
    ]);
  }

  /**
   * Any other cluster has no record of the IDs, so a retry there would commit twice. The exception is a restore
   * that a seed leads to, unless it is an ancestor of the current cluster or the client has left it.
   */
  #checkCluster(connection: Connection, clusterId: bigint, sourceClusterIds: readonly bigint[]): void {
    const isNewRestore = !this.#lineageIds.has(clusterId) && sourceClusterIds.some((id) => this.#lineageIds.has(id));
    if (isNewRestore && this.seedUrls.includes(connection.url)) this.#clusterId = clusterId;
    if (clusterId !== (this.#clusterId ??= clusterId)) {
      connection.isLost = true;
      throw new AttemptError(
        `the cluster ID is ${clusterId.toString(16)}, expected ${this.#clusterId.toString(16)}; only a new client can use that cluster`,
      );
    }
    for (const id of [clusterId, ...sourceClusterIds]) this.#lineageIds.add(id);
    connection.setClusterId(clusterId);
  }

  async #performHandshake(connection: Connection): Promise<Connection> {
    try {
      const { nodes, clusterId, sourceClusterIds, fromGateway } = await connection.callUnary(
        HANDSHAKE_TIMEOUT_MS,
        (service, options) => service.listNodes({}, options),
      );
      this.#checkCluster(connection, clusterId, sourceClusterIds);
      const { protocol } = new URL(connection.url);
      this.#nodes = fromGateway
        ? []
        : nodes.map((node) => ({ url: `${protocol}//${node.address}`, isLeader: node.preferredLeader }));
      return connection;
    } catch (error) {
      if (error instanceof AttemptError && error.details.isConnectionLost) this.#hasHandshakeTimedOut = true;
      if (error instanceof Error) error.message = `${connection.url}: ${error.message.trim()}`;
      throw error;
    }
  }
}

/** Splits each tier into the groups that are dialed at once. A URL belongs to the first tier that has it. */
function groupCandidates(tiers: readonly (readonly string[])[]): string[][] {
  const groups: string[][] = [];
  for (const tier of tiers) {
    const earlierUrls = new Set(groups.flat());
    const urls = [...new Set(tier)].filter((url) => !earlierUrls.has(url));
    while (urls.length > 0) groups.push(urls.splice(0, CONCURRENT_DIAL_COUNT));
  }
  return groups;
}
