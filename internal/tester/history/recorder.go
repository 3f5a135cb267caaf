package history

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Interval is the duration of one client call.
type Interval struct{ Invoked, Completed time.Duration }

// Commit is one call of Commit, through all its retries.
type Commit struct {
	Interval
	TransactionID string
	Operations    []kv.Operation
	// Outcome is the answer as received. Use StatusRefused for an error that had no effect, and
	// StatusUnknown for any other error and for a call still running when the run ends.
	Outcome kv.Outcome
	// IsMismatch is true for the error that carries the Outcome recorded for other operations.
	IsMismatch bool
	// Inflow is what the transaction adds to the total assets if it commits.
	Inflow Assets
}

// Attempt is one execution of a Transact function whose commit request was sent.
type Attempt struct {
	// Hash is the kv.Outcome.RequestHash of that request.
	Hash uint64
	// Reads are the rows fetched from the store. A zero Version is not checked.
	Reads      []kv.Entry
	Operations []kv.Operation
}

// Transact is one call of Transact. Outcome, IsMismatch and Inflow are as in Commit.
type Transact struct {
	Interval
	TransactionID string
	// Attempts may omit those that are known to have had no effect.
	Attempts   []Attempt
	Outcome    kv.Outcome
	IsMismatch bool
	Inflow     Assets
}

// OutcomeQuery is one call of GetOutcome or ResolveOutcome. Record failed calls too, with
// StatusUnknown or StatusRefused: they measure the time to resolution.
type OutcomeQuery struct {
	Interval
	TransactionID string
	IsResolve     bool
	Outcome       kv.Outcome
}

// Read is one answered call of Read. Rows follow the order of Keys.
type Read struct {
	Interval
	Keys      []string
	Rows      []kv.Row
	Timestamp uint64
	// OmitsVersions is true for the validated reads of a Transact that did not commit, whose rows
	// have a zero Version.
	OmitsVersions bool
}

// BoundsRead is one answered call of GetBounds. Bounds follow the order of Keys.
type BoundsRead struct {
	Interval
	Keys   []string
	Bounds []kv.Bounds
	// IsIdle is true if no transaction was undecided, so that the bounds must be exact.
	IsIdle bool
}

// Scan is one answered page of a scan over all shards. It covers the keys with Prefix that are above
// StartAfter and, if HasMore, not above its last entry. The checker compares every key of the run
// with every page, so record the final state with RecordFinalRow instead.
type Scan struct {
	Interval
	Prefix, StartAfter string
	Entries            []kv.Entry
	HasMore            bool
}

// Recorder appends records to a History. It is not safe for concurrent use. Its methods copy their
// arguments, and allocate only when a chunk is full.
type Recorder struct {
	// GetHoldOperations returns the request of a hold that a recorded call releases or finds expired, after
	// ResolveOperations with its selections.
	GetHoldOperations func(holdID string) []kv.Operation

	history     *History
	current     *chunk
	buffer      []byte
	hashScratch []byte
	// nextData, if it is not nil, receives the resident memory of the next chunk.
	nextData chan []byte
	// chunkStartTime is when the previous chunk was taken from nextData.
	chunkStartTime time.Time
}

// NewRecorder returns a recorder for one goroutine.
func (h *History) NewRecorder() *Recorder { return &Recorder{history: h} }

// NewLowLatencyRecorder returns a recorder whose memory another goroutine makes resident ahead of use.
// In a virtual machine the first use of a huge page can take 10 ms, which would delay requests.
func (h *History) NewLowLatencyRecorder() *Recorder {
	r := &Recorder{history: h, nextData: make(chan []byte, 1)}
	r.nextData <- allocateChunkData(0)
	return r
}

// RecordCommit records a call of Commit.
func (r *Recorder) RecordCommit(call *Commit) {
	attempt := Attempt{Hash: call.Outcome.RequestHash, Operations: call.Operations}
	if !call.Outcome.Status.IsFinal() || call.IsMismatch {
		attempt.Hash, r.hashScratch = format.HashRequest(r.hashScratch, call.Operations, nil)
	}
	buffer := appendAnswer(r.beginCall(KindCommit, call.Interval), call.TransactionID, &call.Outcome, call.IsMismatch)
	buffer = codec.AppendCount(appendAssets(buffer, call.Inflow), 1)
	r.storeRecord(r.appendAttempt(buffer, call.TransactionID, &attempt, &call.Outcome))
}

// RecordTransact records a call of Transact.
func (r *Recorder) RecordTransact(call *Transact) {
	buffer := appendAnswer(r.beginCall(KindTransact, call.Interval), call.TransactionID, &call.Outcome, call.IsMismatch)
	buffer = codec.AppendCount(appendAssets(buffer, call.Inflow), len(call.Attempts))
	for index := range call.Attempts {
		buffer = r.appendAttempt(buffer, call.TransactionID, &call.Attempts[index], &call.Outcome)
	}
	r.storeRecord(buffer)
}

// RecordOutcomeQuery records a call of GetOutcome or ResolveOutcome.
func (r *Recorder) RecordOutcomeQuery(call *OutcomeQuery) {
	kind := KindGetOutcome
	if call.IsResolve {
		kind = KindResolveOutcome
	}
	r.storeRecord(appendAnswer(r.beginCall(kind, call.Interval), call.TransactionID, &call.Outcome, false))
}

// RecordRead records a call of Read.
func (r *Recorder) RecordRead(call *Read) {
	buffer := codec.AppendUint(r.beginCall(KindRead, call.Interval), call.Timestamp)
	buffer = codec.AppendCount(codec.AppendFlags(buffer, call.OmitsVersions), len(call.Keys))
	for index, key := range call.Keys {
		buffer = r.history.appendEntry(buffer, key, &call.Rows[index])
	}
	r.storeRecord(buffer)
}

// RecordBounds records a call of GetBounds.
func (r *Recorder) RecordBounds(call *BoundsRead) {
	buffer := codec.AppendFlags(r.beginCall(KindBounds, call.Interval), call.IsIdle)
	buffer = codec.AppendCount(buffer, len(call.Keys))
	for index, key := range call.Keys {
		buffer = appendBounds(buffer, key, &call.Bounds[index])
	}
	r.storeRecord(buffer)
}

// RecordScan records one page of a scan.
func (r *Recorder) RecordScan(call *Scan) {
	buffer := codec.AppendFlags(r.beginCall(KindScan, call.Interval), call.HasMore)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, call.Prefix), call.StartAfter)
	r.storeRecord(r.history.appendEntries(buffer, call.Entries))
}

// RecordInitialRow records a row that exists before the run. It overrides an initial range. Its
// version is taken to have an unknown timestamp and no deltas.
func (r *Recorder) RecordInitialRow(key string, row kv.Row) {
	row.Version = kv.Version{}
	r.storeRecord(appendAssets(r.history.appendEntry(r.beginRecord(KindInitialRow), key, &row), r.history.getRowAssets(key, row)))
}

// RecordFinalRow records a row that was read after every outcome was final.
func (r *Recorder) RecordFinalRow(key string, row kv.Row) {
	r.storeRecord(appendAssets(r.history.appendEntry(r.beginRecord(KindFinalRow), key, &row), r.history.getRowAssets(key, row)))
}

// RecordBackupRow records a row of the backup at timestamp.
func (r *Recorder) RecordBackupRow(timestamp uint64, key string, row kv.Row) {
	r.storeRecord(r.history.appendEntry(codec.AppendUint(r.beginRecord(KindBackupRow), timestamp), key, &row))
}

// RecordSnapshotHold records a hold that is active in the snapshot at timestamp.
func (r *Recorder) RecordSnapshotHold(timestamp uint64, hold *kv.ActiveHold) {
	r.RecordBackupRow(timestamp, GetHoldKey(hold.TransactionID), newHoldRow(kv.HoldActive, hold.Timestamp))
}

// RecordBackupOutcome records an outcome row of the backup at timestamp.
func (r *Recorder) RecordBackupOutcome(timestamp uint64, transactionID string, outcome *kv.Outcome) {
	r.storeRecord(appendAnswer(codec.AppendUint(r.beginRecord(KindBackupOutcome), timestamp), transactionID, outcome, false))
}

// RecordStoredBackupRow decodes a row or an outcome row of the backup at timestamp, and records it.
func (r *Recorder) RecordStoredBackupRow(timestamp uint64, stored wire.StoredRow) error {
	if transactionID, isOutcome := strings.CutPrefix(stored.Key, keyspace.OutcomePrefix); isOutcome {
		outcome, err := format.DecodeOutcome(stored.Value)
		r.RecordBackupOutcome(timestamp, transactionID, &outcome)
		return err
	}
	row, err := format.DecodeRow(stored.Value)
	if err == nil && IsHoldKey(stored.Key) {
		var hold *kv.HoldStatus
		hold, err = format.DecodeHoldRow(stored.Key, &row)
		stored.Key, row = GetHoldKey(keyspace.GetHoldID(stored.Key)), newHoldRow(hold.State, row.Version.Timestamp)
	}
	r.RecordBackupRow(timestamp, stored.Key, row)
	return err
}

func (r *Recorder) beginRecord(kind Kind) []byte { return append(r.buffer[:0], byte(kind)) }

func (r *Recorder) beginCall(kind Kind, interval Interval) []byte {
	buffer := codec.AppendInt(r.beginRecord(kind), int64(interval.Invoked))
	return codec.AppendInt(buffer, int64(interval.Completed-interval.Invoked))
}

func (r *Recorder) storeRecord(record []byte) {
	r.buffer = record
	if r.current == nil || !r.current.hasCapacity(len(record)) {
		r.current = r.history.addChunk(slices.Grow(r.takeChunkData(), binary.MaxVarintLen32+len(record)))
	}
	r.current.data = codec.AppendBytes(r.current.data, record)
	r.current.countRecord(Kind(record[0]))
}

func (r *Recorder) takeChunkData() []byte {
	switch {
	case r.nextData != nil:
		data := <-r.nextData
		previousCapacity := cap(data)
		if time.Since(r.chunkStartTime) > maxChunkFillTime {
			previousCapacity /= chunkGrowthFactor
		}
		r.chunkStartTime = time.Now()
		go func() { r.nextData <- populatePages(allocateChunkData(previousCapacity)) }()
		return data
	case r.current != nil:
		return allocateChunkData(cap(r.current.data))
	default:
		return allocateChunkData(0)
	}
}
