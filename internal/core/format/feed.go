package format

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// SingleBackupFeedPrefix begins the name of the feed that exists during a single backup. Nothing acknowledges it.
const SingleBackupFeedPrefix = "single-backup-"

// Feed is one shard's state of a change feed.
type Feed struct {
	kv.Feed
	// HasOutcomes marks the feed of a backup, which has every decision and its outcome row.
	HasOutcomes bool
	IsExpired   bool
	// RecordingStart is the timestamp above which this shard has recorded every transaction of the feed. A
	// deletion advances the clock to it, so it is higher in every later feed with the same name.
	RecordingStart uint64
	// Start is the highest RecordingStart of all shards, or 0 until the creation is complete. It tells the
	// feed from an earlier one with the same name.
	Start uint64
	// Acknowledged is the checkpoint up to which the feed no longer needs this shard's entries.
	Acknowledged FeedCheckpoint
	// AcknowledgeTime is the leader's wall clock at the start or the last acknowledgement, in Unix milliseconds.
	// Only monitoring uses it. It is 0 in format 2.
	AcknowledgeTime int64
}

// NeedsEntry reports whether a consumer of the feed may still read entry.
func (f *Feed) NeedsEntry(entry *FeedEntry) bool {
	return !f.IsExpired && !f.Acknowledged.CoversEntry(entry) && f.SelectsEntry(entry)
}

// HasSameDefinition reports whether both feeds result from the same arguments.
func (f *Feed) HasSameDefinition(other *Feed) bool {
	return slices.Equal(f.Prefixes, other.Prefixes) && f.PartitionCount == other.PartitionCount && f.MaxBytes == other.MaxBytes && f.HasOutcomes == other.HasOutcomes
}

// SelectsEntry reports whether entry belongs to the feed.
func (f *Feed) SelectsEntry(entry *FeedEntry) bool {
	if f.HasOutcomes || !entry.IsCommitted || len(f.Prefixes) == 0 {
		return f.HasOutcomes || entry.IsCommitted
	}
	for r := codec.NewReader(entry.Operations); r.HasMore(); {
		var operation kv.Operation
		ReadOperation(&r, &operation)
		if operation.Kind.IsWrite() && slices.ContainsFunc(f.Prefixes, func(prefix string) bool { return strings.HasPrefix(operation.Key, prefix) }) {
			return true
		}
	}
	return false
}

// AppendFeed appends feed.
func AppendFeed(buffer []byte, feed *Feed) []byte {
	hasTransactionID := feed.Acknowledged.TransactionID != ""
	buffer = codec.AppendList(codec.AppendBytes(buffer, feed.Name), feed.Prefixes, func(buffer []byte, prefix *string) []byte { return codec.AppendBytes(buffer, *prefix) })
	buffer = codec.AppendFlags(codec.AppendInt(codec.AppendCount(buffer, feed.PartitionCount), feed.MaxBytes), feed.HasOutcomes, feed.IsExpired, hasTransactionID, feed.AcknowledgeTime != 0)
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, feed.RecordingStart), feed.Start), feed.Acknowledged.Timestamp)
	if hasTransactionID {
		buffer = codec.AppendBytes(buffer, feed.Acknowledged.TransactionID)
	}
	if feed.AcknowledgeTime != 0 {
		buffer = codec.AppendInt(buffer, feed.AcknowledgeTime)
	}
	return buffer
}

// ReadFeed reads what AppendFeed wrote. The result does not share the input.
func ReadFeed(r *codec.Reader) (feed Feed) {
	feed.Name = strings.Clone(r.ReadString())
	for range r.ReadBounded(kv.MaxFeedPrefixCount) {
		feed.Prefixes = append(feed.Prefixes, strings.Clone(r.ReadString()))
	}
	feed.PartitionCount, feed.MaxBytes = r.ReadBounded(math.MaxInt32), r.ReadInt()
	var hasTransactionID, hasAcknowledgeTime bool
	r.ReadFlags(&feed.HasOutcomes, &feed.IsExpired, &hasTransactionID, &hasAcknowledgeTime)
	feed.RecordingStart, feed.Start, feed.Acknowledged.Timestamp = r.ReadUint(), r.ReadUint(), r.ReadUint()
	if hasTransactionID {
		feed.Acknowledged.TransactionID = strings.Clone(r.ReadString())
	}
	if hasAcknowledgeTime {
		feed.AcknowledgeTime = r.ReadInt()
	}
	return feed
}

// FeedEntry is the record of one decision, on the shard that took it.
type FeedEntry struct {
	// Timestamp is that at which the decision writes its rows.
	Timestamp   uint64
	IsCommitted bool
	// Shard is not encoded. A reader sets it to the shard that has the entry.
	Shard         keyspace.ShardID
	TransactionID string
	// Outcome is the value of the outcome row. It is empty unless a feed has HasOutcomes.
	Outcome []byte
	// Operations is the result of AppendOperations, and empty unless IsCommitted.
	Operations []byte
	// CommitTime, in Unix milliseconds, and Selections, the result of AppendSelections, are those of a commit. They need Version5.
	CommitTime int64
	Selections []byte
}

// CountBytes approximates the encoded size.
func (e *FeedEntry) CountBytes() int {
	const overheadBytes = 18
	return len(e.TransactionID) + len(e.Outcome) + len(e.Operations) + len(e.Selections) + overheadBytes
}

// AppendOperations appends operations without their count.
func AppendOperations(buffer []byte, operations []kv.Operation) []byte {
	for index := range operations {
		buffer = AppendOperation(buffer, &operations[index])
	}
	return buffer
}

// DecodeOperations appends the entry's operations, which share its memory, to operations.
func (e *FeedEntry) DecodeOperations(operations []kv.Operation) ([]kv.Operation, error) {
	r := codec.NewReader(e.Operations)
	for r.HasMore() {
		operations = append(operations, kv.Operation{})
		ReadOperation(&r, &operations[len(operations)-1])
	}
	return operations, r.Finish()
}

// AppendFeedEntry appends entry.
func AppendFeedEntry(buffer []byte, entry *FeedEntry) []byte {
	buffer = codec.AppendFlags(codec.AppendUint(buffer, entry.Timestamp), entry.IsCommitted, entry.CommitTime != 0, len(entry.Selections) > 0)
	buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(buffer, entry.TransactionID), entry.Outcome), entry.Operations)
	if entry.CommitTime != 0 {
		buffer = codec.AppendInt(buffer, entry.CommitTime)
	}
	if len(entry.Selections) > 0 {
		buffer = codec.AppendBytes(buffer, entry.Selections)
	}
	return buffer
}

// ReadFeedEntry reads what AppendFeedEntry wrote.
func ReadFeedEntry(r *codec.Reader) (entry FeedEntry) {
	entry.Timestamp = r.ReadUint()
	var hasCommitTime, hasSelections bool
	r.ReadFlags(&entry.IsCommitted, &hasCommitTime, &hasSelections)
	entry.TransactionID, entry.Outcome, entry.Operations = r.ReadString(), r.ReadBytes(), r.ReadBytes()
	if hasCommitTime {
		entry.CommitTime = r.ReadInt()
	}
	if hasSelections {
		entry.Selections = r.ReadBytes()
	}
	return entry
}

// DecodeTransaction returns a committed entry without its operations.
func (e *FeedEntry) DecodeTransaction() (kv.FeedTransaction, error) {
	transaction, r := kv.FeedTransaction{TransactionID: e.TransactionID, Timestamp: e.Timestamp}, codec.NewReader(e.Selections)
	if e.CommitTime != 0 {
		transaction.CommitTime = time.UnixMilli(e.CommitTime).UTC()
	}
	if r.HasMore() {
		transaction.Selections = ReadSelections(&r)
	}
	return transaction, r.Finish()
}

// VisitChanges calls visit for each stored row that the entry writes, in order. ApplyChange takes the
// change, which is valid during the call.
func (e *FeedEntry) VisitChanges(scratch []byte, visit func(key string, change []byte)) ([]byte, error) {
	r := codec.NewReader(e.Operations)
	for r.HasMore() {
		var operation kv.Operation
		if ReadOperation(&r, &operation); operation.Kind.IsWrite() {
			key := operation.Key
			operation.Key = ""
			scratch = AppendOperation(codec.AppendUint(scratch[:0], e.Timestamp), &operation)
			visit(key, scratch)
		}
	}
	if len(e.Outcome) > 0 {
		visit(keyspace.OutcomePrefix+e.TransactionID, e.Outcome)
	}
	return scratch, r.Finish()
}

// ApplyChange appends the stored value of key after a change to buffer. An empty value is an absent row.
// The changes of a key must be applied in timestamp order.
func ApplyChange(buffer []byte, key string, value, change []byte) (_ []byte, err error) {
	if keyspace.GetKeyClass(key) >= keyspace.SystemKey {
		return append(buffer, change...), nil
	}
	var row kv.Row
	if len(value) > 0 {
		row, err = DecodeRow(value)
	}
	var operation kv.Operation
	r := codec.NewReader(change)
	timestamp := r.ReadUint()
	ReadOperation(&r, &operation)
	if err = cmp.Or(err, r.Finish()); err != nil {
		return nil, fmt.Errorf("key %q: %w", key, err)
	}
	if reason := row.Apply(&operation, timestamp); reason != kv.FailureNone {
		return nil, fmt.Errorf("the committed %v of key %q at timestamp %d fails with %v", operation.Kind, key, timestamp, reason)
	}
	if !row.Exists() {
		return buffer, nil
	}
	return AppendRow(buffer, &row), nil
}
