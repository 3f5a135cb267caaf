export { type CallOptions, Client, type ClientOptions, type ScanOptions, type WriteOptions } from "./client.js";
export { ClosedError, DeniedError, InvalidRequestError, MismatchError, PuckettError, UnavailableError } from "./errors.js";
export { add, checkAbsent, checkExists, checkVersion, deleteRow, put, putCounter, setBounds } from "./operations.js";
export type { CounterBounds, Integer, Operation } from "./operations.js";
export type { Bounds, Failure, FinalOutcome, Outcome, RecordedOutcome, Refusal, Row, Rows, Version } from "./results.js";
export type { Transaction, TransactionFunction } from "./transaction.js";
export type { ReadOptions, Snapshot } from "./client.js";
export { SnapshotExpiredError } from "./errors.js";
