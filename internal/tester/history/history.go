// Package history records what clients sent to the store and what they received.
//
// A History has small metadata (initial ranges, faults, audits, backups) and a list of chunks of
// encoded records. Chunks contain no pointers, so the garbage collector does not scan them, and
// recording does no I/O. Each goroutine records through its own Recorder.
//
// All times are durations since the start of the run, on one monotonic clock per History.
package history

import (
	"cmp"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// Assets are the quantities that transactions move but do not create or destroy.
type Assets struct {
	Seats int64 `json:"seats"`
	Money int64 `json:"money"`
}

// Add adds multiplier times other to the assets.
func (a *Assets) Add(other Assets, multiplier int64) {
	a.Seats += other.Seats * multiplier
	a.Money += other.Money * multiplier
}

// Config describes a run.
type Config struct {
	// Name identifies the run in reports.
	Name string
	// ListPrefix, if not empty, starts the keys of append-only lists: each write to one follows a
	// read of it in the same Transact, and stores a value that the key never had before.
	ListPrefix string
	// GetAssets returns the assets that an existing row holds. It is called concurrently, for
	// initial and final rows. If it is nil, conservation is not checked.
	GetAssets func(key string, row kv.Row) Assets
	// KeepsValue selects the keys whose values are recorded whole, which a bit operation requires. It is called
	// concurrently, and may be nil.
	KeepsValue func(key string) bool
}

// ExternalFaultKind is the Fault.Kind of a period in which faults may have come from outside the run.
const ExternalFaultKind = "external"

// Fault is one injected fault.
type Fault struct {
	Kind string `json:"kind"`
	// Target is the target as scheduled, and Nodes are the SHARD.REPLICA names that it selected.
	Target string        `json:"target"`
	Nodes  []string      `json:"nodes"`
	Start  time.Duration `json:"start_ns"`
	// End is the time at which the fault was undone.
	End time.Duration `json:"end_ns"`
	// Error says why a scheduled fault did not take effect. It makes the verdict inconclusive.
	Error string `json:"error,omitempty"`
}

// Audit is the state of one replica once the cluster is healed and idle.
type Audit struct {
	Shard        int    `json:"shard"`
	Replica      int    `json:"replica"`
	AppliedIndex uint64 `json:"applied_index"`
	// Digest is a hash of all rows as of AppliedIndex.
	Digest string `json:"digest"`
	// LockCount counts locks, reservations and waiters.
	LockCount     int `json:"lock_count"`
	PreparedCount int `json:"prepared_count"`
	DecisionCount int `json:"decision_count"`
}

// Backup is a completed backup. Its contents are recorded with RecordBackupRow and
// RecordBackupOutcome.
type Backup struct {
	// RestoreTime, if set, selected this restore point, which must have no transaction invoked after it.
	RestoreTime *time.Duration `json:"restore_time,omitempty"`
	Timestamp   uint64         `json:"timestamp"`
	Invoked     time.Duration  `json:"invoked_ns"`
	// MinIDTime, in Unix milliseconds, is 0 unless outcome retention may have deleted the outcomes of the UUIDv7 below it.
	MinIDTime uint64 `json:"min_id_time_ms,omitempty"`
	// Generator is set by Merge.
	Generator int `json:"generator"`
	// Snapshot is nil for a backup.
	Snapshot *Snapshot `json:"snapshot,omitempty"`
}

// MayLackOutcome reports whether outcome retention may have deleted the outcome and the ended hold of transactionID.
func (b *Backup) MayLackOutcome(transactionID string) bool {
	if b.MinIDTime == 0 {
		return false
	}
	idTime, isUUIDv7 := format.GetIDTime(transactionID)
	return isUUIDv7 && idTime < b.MinIDTime
}

// Snapshot marks a Backup as a reader's snapshot, which has no outcome rows.
type Snapshot struct {
	// Opened is the time at which the client received it.
	Opened time.Duration `json:"opened_ns"`
	// Assets is the sum over its rows, which are recorded unless OmitsRows is true.
	Assets    Assets `json:"assets"`
	OmitsRows bool   `json:"omits_rows"`
}

// Metadata is the part of a history that is not in chunks.
type Metadata struct {
	Name          string    `json:"name"`
	ListPrefix    string    `json:"list_prefix"`
	HasAssets     bool      `json:"has_assets"`
	HasFinalState bool      `json:"has_final_state"`
	Partition     Partition `json:"partition,omitzero"`
	// HasHoldLookups is true if all generators have looked up the ends of their holds. HasFinalState implies that.
	HasHoldLookups bool `json:"has_hold_lookups,omitempty"`
	// HasExpiredHoldLookup is true if outcome retention had deleted a hold before its lookup.
	HasExpiredHoldLookup bool `json:"has_expired_hold_lookup,omitempty"`
	// RunID is common to the generators of one run. It is empty in a merged history, and in one of an earlier release.
	RunID string `json:"run_id,omitempty"`
	// LoadTimestamp, unless it is 0, is the highest commit timestamp of the initial rows.
	LoadTimestamp uint64 `json:"load_timestamp,omitempty"`
	// ShardCount is 0 if the history does not record it. It then has no Outages either.
	// With resharding it is the highest, and FinalShardCount, unless it is 0, the last.
	ShardCount      int `json:"shard_count,omitempty"`
	FinalShardCount int `json:"final_shard_count,omitempty"`
	// SlotMap, unless it is nil, replaces the initial map of ShardCount shards until the first of Reshardings, which do not overlap.
	SlotMap     *keyspace.Map `json:"slot_map,omitempty"`
	Reshardings []Resharding  `json:"reshardings,omitempty"`
	// Outages has the effect on the shards of those Faults that name their nodes.
	Outages []Outage `json:"outages,omitempty"`
	// APIOutages are the periods in which faults separated the clients from shards on every route through the run's API nodes.
	APIOutages []Outage `json:"api_outages,omitempty"`
	// ConfirmedOutages has, in order of time, the parts of Outages in which no message can have connected the majorities.
	ConfirmedOutages []Outage `json:"confirmed_outages,omitempty"`
	// HasAcceptedLoss is true if a shard has accepted a loss, after which a write may raise the high 32 bits of a delta count.
	HasAcceptedLoss bool `json:"has_accepted_loss,omitempty"`
	// MaxGeneratorLag is the longest time by which a generator fell behind its schedule. A call's interval can include that much of the generator's own delay.
	MaxGeneratorLag time.Duration `json:"max_generator_lag_ns,omitempty"`
	// GeneratorCount is the number of merged histories. Times compare only within one generator.
	GeneratorCount      int                  `json:"generator_count"`
	InitialRanges       []InitialRange       `json:"initial_ranges"`
	Faults              []Fault              `json:"faults"`
	Audits              []Audit              `json:"audits"`
	Backups             []Backup             `json:"backups"`
	Feeds               []Feed               `json:"feeds,omitempty"`
	WatchViolations     []WatchViolation     `json:"watch_violations,omitempty"`
	PastOrderViolations []PastOrderViolation `json:"past_order_violations,omitempty"`
	// Measurements has the latencies and counts of each generator, as package runner encodes them.
	Measurements []json.RawMessage `json:"measurements,omitempty"`
}

// History is the record of one run. NewRecorder and the Add and Mark methods are safe for concurrent
// use. Everything else requires that recording has ended.
type History struct {
	Metadata Metadata

	getAssets  func(key string, row kv.Row) Assets
	keepsValue func(key string) bool
	mutex      sync.Mutex
	chunks     []*chunk
}

// New returns an empty history.
func New(config Config) *History {
	return &History{
		Metadata: Metadata{
			Name:           config.Name,
			ListPrefix:     config.ListPrefix,
			HasAssets:      config.GetAssets != nil,
			GeneratorCount: 1,
		},
		getAssets: config.GetAssets, keepsValue: config.KeepsValue,
	}
}

// AddFault records a fault that has ended or has failed.
func (h *History) AddFault(fault Fault) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Metadata.Faults = append(h.Metadata.Faults, fault)
}

// AddAudit records the idle state of one replica. Record all three replicas of each shard, after
// waiting for their applied indexes to converge.
func (h *History) AddAudit(audit Audit) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Metadata.Audits = append(h.Metadata.Audits, audit)
}

// AddBackup records a completed backup of the whole cluster.
func (h *History) AddBackup(backup Backup) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Metadata.Backups = append(h.Metadata.Backups, backup)
}

// MarkFinalStateComplete declares that RecordFinalRow has been called for every row of the run.
// Without it the verdict is at best inconclusive.
func (h *History) MarkFinalStateComplete() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Metadata.HasFinalState = true
}

// Merge combines the histories of several load generators that ran against one cluster. The result
// shares their memory. The initial and final state must be in exactly one of them.
func Merge(histories ...*History) *History {
	merged := &History{}
	for _, part := range histories {
		for _, source := range part.chunks {
			shifted := *source
			shifted.generator += merged.Metadata.GeneratorCount
			merged.chunks = append(merged.chunks, &shifted)
		}
		merged.Metadata.mergePart(&part.Metadata)
	}
	return merged
}

func (m *Metadata) mergePart(part *Metadata) {
	if m.GeneratorCount == 0 {
		m.Name, m.ListPrefix, m.HasAssets = part.Name, part.ListPrefix, part.HasAssets
	}
	m.HasFinalState = m.HasFinalState || part.HasFinalState
	m.HasHoldLookups, m.HasExpiredHoldLookup = m.HasHoldLookups || part.HasHoldLookups, m.HasExpiredHoldLookup || part.HasExpiredHoldLookup
	m.InitialRanges = slices.Concat(m.InitialRanges, part.InitialRanges)
	m.LoadTimestamp = max(m.LoadTimestamp, part.LoadTimestamp)
	m.Faults = slices.Concat(m.Faults, part.Faults)
	m.ShardCount, m.Outages = max(m.ShardCount, part.ShardCount), slices.Concat(m.Outages, part.Outages)
	m.FinalShardCount, m.SlotMap, m.Reshardings = max(m.FinalShardCount, part.FinalShardCount), cmp.Or(m.SlotMap, part.SlotMap), slices.Concat(m.Reshardings, part.Reshardings)
	m.ConfirmedOutages, m.APIOutages = slices.Concat(m.ConfirmedOutages, part.ConfirmedOutages), slices.Concat(m.APIOutages, part.APIOutages)
	m.HasAcceptedLoss = m.HasAcceptedLoss || part.HasAcceptedLoss
	m.WatchViolations = slices.Concat(m.WatchViolations, part.WatchViolations)
	m.PastOrderViolations = slices.Concat(m.PastOrderViolations, part.PastOrderViolations)
	m.Audits = slices.Concat(m.Audits, part.Audits)
	m.MaxGeneratorLag = max(m.MaxGeneratorLag, part.MaxGeneratorLag)
	m.Measurements = slices.Concat(m.Measurements, part.Measurements)
	for _, backup := range part.Backups {
		backup.Generator += m.GeneratorCount
		m.Backups = append(m.Backups, backup)
	}
	for _, feed := range part.Feeds {
		feed.Generator += m.GeneratorCount
		m.Feeds = append(m.Feeds, feed)
	}
	m.GeneratorCount += part.GeneratorCount
}

func (h *History) getRowAssets(key string, row kv.Row) Assets {
	if h.getAssets == nil || !row.Exists() {
		return Assets{}
	}
	return h.getAssets(key, row)
}
