// The types of change feeds, and their conversion from protobuf messages.

import { convertOperation, type FeedOperation } from "./feed-operation.js";
import * as api from "./generated/puckett/v1/store_pb.js";
import { type CommitDetails, convertCommitDetails } from "./results.js";

/** The definition of a change feed. */
export interface FeedOptions {
  /** If any is given, the feed has only the transactions that write a key with one of them. */
  readonly prefixes?: readonly string[] | undefined;
  /** The number of consumers that divide the feed: 1 by default, and at most the number of shards. */
  readonly partitionCount?: number | undefined;
  /** The feed expires when the unacknowledged records of one shard exceed this. 1 GiB by default. */
  readonly maxBytes?: number | bigint | undefined;
}

export interface FeedStatus {
  readonly name: string;
  readonly prefixes: readonly string[];
  readonly partitionCount: number;
  readonly maxBytes: bigint;
  readonly state: "active" | "expired" | "incomplete";
  /** The highest among the shards. */
  readonly unacknowledgedBytes: bigint;
}

export interface FeedTransaction extends CommitDetails {
  readonly transactionId: string;
  readonly timestamp: bigint;
  readonly operations: readonly FeedOperation[];
}

/** Exactly the transactions of one partition between two checkpoints, in timestamp order. There may be none. */
export interface FeedBatch {
  readonly transactions: readonly FeedTransaction[];
  /** Resumes the feed after this batch. */
  readonly cursor: string;
}

/** @internal */
export function convertFeedStatus({ feed, state, unacknowledgedBytes }: api.FeedStatus): FeedStatus {
  const { name = "", prefixes = [], partitionCount = 0, maxBytes = 0n } = feed ?? {};
  const stateName = api.FeedState[state].replace("feed_", "") as FeedStatus["state"];
  return { name, prefixes, partitionCount, maxBytes, state: stateName, unacknowledgedBytes };
}

/** @internal */
export function convertFeedBatch({ transactions, cursor }: api.FeedBatch): FeedBatch {
  return {
    cursor,
    transactions: transactions.map((message) => ({
      transactionId: message.transactionId,
      timestamp: message.timestamp,
      operations: message.operations.map(convertOperation),
      ...convertCommitDetails(message),
    })),
  };
}
