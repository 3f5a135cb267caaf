package history

import (
	"encoding/hex"
	"math"

	"github.com/puckett-rail/puckett/kv"
)

// Kind is the type of a Record.
type Kind uint8

// The record kinds. The numeric values are part of the file format.
const (
	KindCommit Kind = iota + 1
	KindTransact
	KindGetOutcome
	KindResolveOutcome
	KindRead
	KindBounds
	KindScan
	KindInitialRow
	KindFinalRow
	KindBackupRow
	KindBackupOutcome
	KindFeedTransaction
	KindWatchedRow
)

// KindSet has bit k set for each Kind k in it.
type KindSet uint16

// Sets of related kinds.
const (
	TransactionKinds KindSet = 1<<KindCommit | 1<<KindTransact
	QueryKinds       KindSet = 1<<KindGetOutcome | 1<<KindResolveOutcome
	// CallKinds are the client calls, which have an Interval.
	CallKinds KindSet = TransactionKinds | QueryKinds | 1<<KindRead | 1<<KindBounds | 1<<KindScan | 1<<KindWatchedRow
	RowKinds  KindSet = 1<<KindInitialRow | 1<<KindFinalRow | 1<<KindBackupRow
	AllKinds  KindSet = math.MaxUint16
)

// Contains reports whether kind is in the set.
func (s KindSet) Contains(kind Kind) bool { return s&(1<<kind) != 0 }

// maxVerbatimBytes is the length up to which a Value always has its Content.
const maxVerbatimBytes = 8

// Value stands for the content of a bytes row. The checker only compares most values, so a history keeps
// a 64-bit hash of a long one unless Config.KeepsValue selects its key.
type Value struct {
	Length int `json:"length"`
	// Only one of Hash and Content is set.
	Hash    uint64  `json:"hash"`
	Content Content `json:"content"`
}

// HasContent is false for a value that the history has only as a hash.
func (v *Value) HasContent() bool { return len(v.Content) == v.Length }

// Content is any bytes.
type Content string

// MarshalText returns the content in hexadecimal, because JSON has only valid UTF-8.
func (c Content) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(c)), nil }

// UnmarshalText reverses MarshalText.
func (c *Content) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	*c = Content(decoded)
	return err
}

// Row is a kv.Row in comparable form. The fields that its Kind does not use are zero.
type Row struct {
	Kind kv.RowKind `json:"kind"`
	// IsUnobserved is not recorded. In the checker's model it is true from a write of a counter or a bit operation until its version is observed.
	IsUnobserved bool       `json:"-"`
	Value        Value      `json:"value"`
	Counter      int64      `json:"counter"`
	Min          int64      `json:"min"`
	Max          int64      `json:"max"`
	Version      kv.Version `json:"-"`
	// CreationTimestamp is not recorded. In the checker's model it is the timestamp of the transaction that
	// created or last replaced the row, and 0 for an initial one.
	CreationTimestamp uint64 `json:"-"`
}

// Entry is a Row with its key.
type Entry struct {
	Key string
	Row Row
}

// Operation is a kv.Operation in comparable form. The fields that its Kind does not use are zero.
type Operation struct {
	Kind                    kv.OperationKind
	Create                  bool
	KeepsMin, KeepsMax      bool
	IsHeld, HasResultBounds bool
	StoresSelections        bool
	// IsReversal marks an operation that the preceding release_hold or expire_hold implies. The checker sets its
	// Version to the timestamp of the hold.
	IsReversal bool
	// These are not recorded. The checker sets them when it divides an operation with OtherKeys by key.
	IsSkipped, IsOptional, IsPreferred bool

	UnitBits         uint8
	Count, GroupSize uint16
	Mask             uint64
	Units            Units

	Key                  string
	OtherKeys            OtherKeys
	Value                Value
	Number, Min, Max     int64
	ResultMin, ResultMax int64
	Version              kv.Version
}

// Request is the content of a Commit call, or of one Attempt.
type Request struct {
	Hash       uint64
	Reads      []Entry
	Operations []Operation
}

// KeyBounds is the answer of GetBounds for one key.
type KeyBounds struct {
	Key string
	kv.Bounds
}

// Record is a decoded record. Only the fields of its Kind are set. The next decoding into the same Record
// reuses its slices and, without a call of RetainStrings, the memory of its strings.
type Record struct {
	Kind      Kind
	Position  Position
	Generator int
	Interval

	// These belong to transactions, outcome queries and backup outcomes.
	TransactionID string
	Outcome       kv.Outcome
	// Selections replaces that of Outcome.
	Selections Selections
	IsMismatch bool
	Requests   []Request

	// Timestamp is that of a read or of a backup.
	Timestamp uint64
	// Entries are the rows of a read or scan, or the single initial, final, backup or watched row.
	Entries       []Entry
	OmitsVersions bool
	// Assets are the inflow of a transaction, or what an initial or final row holds.
	Assets Assets

	// Delivery belongs to a transaction of a feed, which also has a TransactionID, a Timestamp, Selections and one request.
	Delivery FeedDelivery

	Bounds []KeyBounds
	IsIdle bool

	Prefix, StartAfter string
	HasMore            bool

	// names is the memory of the keys and IDs that the history does not store verbatim.
	names []byte
}
