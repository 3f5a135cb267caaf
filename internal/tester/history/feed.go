package history

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// Feed is a change feed whose consumers processed each checkpoint once. RecordFeedBatch records what they received.
type Feed struct {
	Name     string   `json:"name"`
	Prefixes []string `json:"prefixes"`
	// Created is the time at which the creation was complete.
	Created time.Duration `json:"created_ns"`
	// Drained is the time at which the consumers began to read up to the present, or 0 if the feed expired.
	Drained time.Duration `json:"drained_ns"`
	// FirstTimestamp is the initial checkpoint, and LastTimestamp the lowest final one among the partitions.
	FirstTimestamp uint64 `json:"first_timestamp"`
	LastTimestamp  uint64 `json:"last_timestamp"`
	// Generator is set by Merge.
	Generator int `json:"generator"`
}

// FeedDelivery is the position of a transaction in a feed.
type FeedDelivery struct {
	Name string
	// MinTimestamp is above the previous checkpoint, and at least the timestamp of the previous transaction.
	MinTimestamp, Checkpoint uint64
}

// AddFeed records a feed whose consumers have ended.
func (h *History) AddFeed(feed Feed) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Metadata.Feeds = append(h.Metadata.Feeds, feed)
}

// RecordFeedBatch records the batch that follows previousCheckpoint in one partition of a feed.
func (r *Recorder) RecordFeedBatch(name string, previousCheckpoint uint64, batch *kv.FeedBatch) {
	minTimestamp, maxTimestamp := previousCheckpoint+1, batch.Timestamp
	if len(batch.Transactions) > 0 && batch.Transactions[0].Timestamp > maxTimestamp {
		maxTimestamp++ // The batch has only a part of the next timestamp.
	}
	for _, transaction := range batch.Transactions {
		buffer := appendName(codec.AppendBytes(r.beginRecord(KindFeedTransaction), name), transaction.TransactionID, "")
		buffer = codec.AppendUint(buffer, transaction.Timestamp)
		buffer = codec.AppendInt(codec.AppendInt(buffer, int64(transaction.Timestamp-minTimestamp)), int64(maxTimestamp-transaction.Timestamp))
		buffer = appendSelections(buffer, transaction.Selections)
		r.storeRecord(codec.AppendList(buffer, transaction.Operations, func(buffer []byte, operation *kv.Operation) []byte {
			return r.appendRequestedOperation(buffer, transaction.TransactionID, operation)
		}))
		minTimestamp = max(minTimestamp, transaction.Timestamp)
	}
}

func (record *Record) readFeedTransaction(r *codec.Reader) {
	record.Delivery.Name, record.TransactionID, record.Timestamp = r.ReadString(), record.readName(r), r.ReadUint()
	record.Delivery.MinTimestamp, record.Delivery.Checkpoint = record.Timestamp-uint64(r.ReadInt()), record.Timestamp+uint64(r.ReadInt())
	record.Selections, record.Requests = Selections(r.ReadString()), resizeUncleared(record.Requests, 1)
	request := &record.Requests[0]
	request.Hash, request.Reads, request.Operations = 0, request.Reads[:0], resizeUncleared(request.Operations, readItemCount(r))
	for index := range request.Operations {
		record.readOperation(r, &request.Operations[index])
	}
}
