// Package verify checks a record of API calls against the promises of the user documentation.
//
// Every transaction of a record adds to counters, and stores one order row that names its ID. The final
// order rows therefore show which transactions took effect, whatever the store answered. An absent
// counter counts as 0, and no counter may be negative.
//
// The properties are:
//
//   - durability, atomicity, counter_bounds: Exactly the transactions that were reported as committed took effect, each one whole
//     and once, and within the bounds of its counters.
//   - final_outcomes, duplicates, refusals: All final answers for an ID agree, and none is forgotten. Other operations under a
//     used ID get no outcome. A refused request has no effect.
//   - true_rejections: The named guard can have failed during a request, and a counter's guard fails at the rejection's
//     timestamp.
//   - reads, snapshots: The rows and active holds are exactly those of the commits below the returned timestamp.
//   - bounds, scans: Each value is within what the row can have held during the call, and bounds are exact at the end. A scan has
//     every earlier commit, and nothing uncommitted.
//   - strict_order: One order of all commits, reads, snapshots and backups agrees with real time and with what each of them saw.
//   - selections, watches: Each choice follows its request, skips no fare and is in its order row. A watch reaches the final
//     rows. Each bit also counts as two counters.
//   - holds: Each hold has exactly one end, every reported state agrees with it, and no hold expires before its timeout or
//     extension unless clocks are wrong.
//   - feeds: The feed has each commit and expiry once, whole and in order, although its consumers resume from a cursor every 4 s.
//   - restores: A restored cluster has whole transactions with their outcomes and holds, including all that were acknowledged
//     before its restore point.
//   - deletions: DeletePrefix removes its rows, and its repeated requests remove no row that was written later.
//   - resolution, shard_isolation: No outcome stays unknown for 10 s while the shards of its ID and rows have connected
//     majorities. Transactions commit while another shard is cut off.
package verify

import (
	"cmp"
	"fmt"
	"time"
)

// Interval is a period on the recording process's monotonic clock.
type Interval struct{ Start, End time.Duration }

func (i Interval) overlapsInterval(other Interval) bool {
	return i.Start <= other.End && other.Start <= i.End
}

func (i Interval) formatPeriod() string {
	return fmt.Sprintf("%.6fs to %.6fs", i.Start.Seconds(), i.End.Seconds())
}

// Record is what the clients of one run sent and received.
type Record struct {
	Transactions []*Transaction
	// Observations has exactly one of KindFinal.
	Observations []*Observation
	// FeedPartitions has the deliveries of each partition, in the order of their receipt.
	FeedPartitions [][]Delivery
	// ShardCount is needed only for faults with a Shard.
	ShardCount int `json:",omitempty"`
	// Faults are in the order of time, and do not overlap.
	Faults    []Fault
	Deletions []Deletion
	// MalformedAnswers describes answers that do not fit their request.
	MalformedAnswers []string
}

// Transaction is one transaction ID with all calls that used it.
type Transaction struct {
	ID string
	// OrderKey is the key of its order row.
	OrderKey string `json:",omitempty"`
	// Deltas is the effect on counters if it commits. That of a release includes the reversal.
	Deltas map[string]int64
	// UniqueKey is a key of Deltas that the transaction requires to be absent.
	UniqueKey string `json:",omitempty"`
	// ResultMinimums has the result_min of keys of Deltas, and HeldKey is such a key with a held put.
	ResultMinimums map[string]int64 `json:",omitempty"`
	HeldKey        string           `json:",omitempty"`
	// Deltas includes a Claim once a commit is answered. SelectionDigest is then what its operations add to Call.Digest.
	Claim           *Claim `json:",omitempty"`
	SelectionDigest uint64 `json:",omitempty"`
	// VersionTimestamp is the timestamp of the read whose version the transaction checks.
	VersionTimestamp uint64        `json:",omitempty"`
	HoldTimeout      time.Duration `json:",omitempty"`
	// EndedHoldID names a hold that gets EndState if the transaction commits.
	EndedHoldID string    `json:",omitempty"`
	EndState    HoldState `json:",omitempty"`
	// ExtendedHoldID names a hold whose timeout restarts as ExtendedTimeout.
	ExtendedHoldID  string        `json:",omitempty"`
	ExtendedTimeout time.Duration `json:",omitempty"`
	Calls           []Call
}

// getHoldID returns the hold that the transaction ends or extends.
func (t *Transaction) getHoldID() string { return cmp.Or(t.EndedHoldID, t.ExtendedHoldID) }

// Method is the purpose of a Call.
type Method string

// The methods. MethodReuse is a Commit of other operations under an ID that has an outcome.
const (
	MethodCommit  Method = "commit"
	MethodReuse   Method = "reuse"
	MethodGet     Method = "get"
	MethodResolve Method = "resolve"
)

// Status is a status of the API. StatusUnknown also stands for any error.
type Status string

// The statuses.
const (
	StatusCommitted Status = "committed"
	StatusRejected  Status = "rejected"
	StatusAborted   Status = "aborted"
	StatusRefused   Status = "refused"
	StatusUnknown   Status = "unknown"
	StatusNotFound  Status = "not_found"
	StatusPending   Status = "pending"
)

// IsFinal reports whether the status of an ID can no longer change.
func (s Status) IsFinal() bool {
	return s == StatusCommitted || s == StatusRejected || s == StatusAborted
}

// HoldState is a hold_state of the API.
type HoldState string

// The states that the checks distinguish.
const (
	HoldActive    HoldState = "active"
	HoldConfirmed HoldState = "confirmed"
	HoldReleased  HoldState = "released"
	HoldExpired   HoldState = "expired"
)

// IsFinal reports whether the hold has ended.
func (s HoldState) IsFinal() bool { return s == HoldConfirmed || s == HoldReleased || s == HoldExpired }

// Call is one request with a transaction ID, and its answer.
type Call struct {
	Interval
	Method Method
	// Digest identifies the operations of a MethodCommit, as a feed must deliver them.
	Digest        uint64 `json:",omitempty"`
	Status        Status
	IsDuplicate   bool        `json:",omitempty"`
	Timestamp     uint64      `json:",omitempty"`
	FailureKey    string      `json:",omitempty"`
	FailureReason string      `json:",omitempty"`
	HoldState     HoldState   `json:",omitempty"`
	Selections    []Selection `json:",omitempty"`
}

// Kind is the source of an Observation.
type Kind string

// The kinds. KindFinal is a snapshot of all rows, taken after every transaction and hold has ended. KindWatch is the last
// state of a watch, with the timestamp of that snapshot.
const (
	KindWatch    Kind = "watch"
	KindRead     Kind = "read"
	KindBounds   Kind = "bounds"
	KindScan     Kind = "scan"
	KindSnapshot Kind = "snapshot"
	KindRestore  Kind = "restore"
	KindFinal    Kind = "final"
)

// Range is an inclusive range of counter values.
type Range struct{ Lowest, Highest int64 }

// Observation is the result of a successful read. The interval of a snapshot is that of OpenSnapshot. That of
// a restore runs from its restore point to the time after which no transaction of the backup may have begun.
type Observation struct {
	Interval
	Kind      Kind
	Timestamp uint64           `json:",omitempty"`
	Counters  map[string]int64 `json:",omitempty"`
	Bounds    map[string]Range `json:",omitempty"`
	// MissingKeys has the keys of Bounds that were answered with may_be_missing.
	MissingKeys []string `json:",omitempty"`
	// Orders, unless it is nil, has the IDs of all order rows whose ID ends with OrderSuffix.
	Orders      map[string]bool `json:",omitzero"`
	OrderSuffix string          `json:",omitempty"`
	// OrderSelections has the last line of those rows that have selections.
	OrderSelections map[string]string `json:",omitempty"`
	// ActiveHolds, unless it is nil, maps the ID of each active hold to its reversal.
	ActiveHolds map[string]map[string]int64 `json:",omitzero"`
	// Outcomes has the answers of a restored cluster to GetOutcome.
	Outcomes map[string]Status `json:",omitempty"`
}

func (o *Observation) String() string {
	return fmt.Sprintf("%s from %s at timestamp %d", o.Kind, o.formatPeriod(), o.Timestamp)
}

// ExpiryPrefix precedes the ID of a hold in the ID of its expiry.
const ExpiryPrefix = " expiry:"

// Delivery is one transaction of a feed.
type Delivery struct {
	ID                string
	Timestamp, Digest uint64
	// Deltas has the reversal of an expiry.
	Deltas map[string]int64 `json:",omitempty"`
}

// Deletion is a completed DeletePrefix of committed rows, which no other client uses. Afterwards the client
// wrote RowCount rows again, and repeated all requests of the deletion.
type Deletion struct {
	Prefix string
	// RemainingCount rows existed after the deletion, and RewrittenCount after its repetition.
	RowCount, RemainingCount, RewrittenCount int
}

// Fault lasts from before its injection until its removal.
type Fault struct {
	Interval
	Name string
	// MayChangeClocks suspends the check for early expiries.
	MayChangeClocks bool
	// KeepsMajorities is true if every shard keeps two connected replicas, so that the fault excuses no late resolution.
	KeepsMajorities bool
	// Shard, unless it is nil, is the only shard whose nodes the fault affects.
	Shard *int `json:",omitempty"`
	// IsolatesOneShard is true if all other shards stay connected.
	IsolatesOneShard bool
}
