/** The number of IDs that a client remembers at least. It remembers at most twice as many. */
const GENERATION_SIZE = 100_000;
/** The time after the status unknown in which no call with that ID is refused, even if the ID has been evicted. */
const RETENTION_MS = 600_000;

interface Generation {
  readonly ids: Set<string>;
  /** That of the last ID that was added, on the clock of performance.now(). */
  retentionEnd: number;
}

/** The transaction IDs that a client has reported as unknown. */
export class UnknownIdSet {
  #current: Generation = { ids: new Set(), retentionEnd: 0 };
  #previous: Generation = { ids: new Set(), retentionEnd: 0 };
  /** The end of the retention of the evicted IDs. */
  #evictedUntil = 0;

  constructor(private readonly generationSize = GENERATION_SIZE) {}

  addId(transactionId: string): void {
    if (this.#current.ids.size === this.generationSize) {
      this.#evictedUntil = this.#previous.retentionEnd;
      this.#previous = this.#current;
      this.#current = { ids: new Set(), retentionEnd: 0 };
    }
    this.#current.ids.add(transactionId);
    this.#current.retentionEnd = performance.now() + RETENTION_MS;
  }

  hasId(transactionId: string): boolean {
    return this.#current.ids.has(transactionId) || this.#previous.ids.has(transactionId);
  }

  /** Reports whether the ID is in the set, or may have been evicted within its retention. */
  mayHaveId(transactionId: string): boolean {
    return this.hasId(transactionId) || performance.now() < this.#evictedUntil;
  }
}
