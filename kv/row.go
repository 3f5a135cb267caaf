package kv

import (
	"cmp"
	"math"
)

// UndecidedTimestamp is the version timestamp of a write that has not committed. No stored row has it.
const UndecidedTimestamp = math.MaxUint64

// RowKind is the type of a row's content.
type RowKind uint8

// The row kinds. The numeric values are part of the stored format.
const (
	RowAbsent RowKind = iota
	RowBytes
	RowCounter
)

// String returns the name of the kind in the API.
func (k RowKind) String() string { return getEnumName(uint8(k), "absent", "bytes", "counter") }

// Version identifies one state of an existing row. It is the same under every leader.
type Version struct {
	// Timestamp is the commit timestamp of the last put, create or change of bounds.
	Timestamp uint64
	// DeltaCount is the number of additions or bit operations applied since then. It skips ahead after a shard has lost data.
	DeltaCount uint64
	// ClusterID identifies the cluster from which the row was read. In any other, such as one restored
	// from its backup, the version matches no row. It is not stored, so it is 0 inside a node.
	ClusterID uint64
}

// Row is the content of one key. The zero value is an absent row.
type Row struct {
	Kind    RowKind
	Value   []byte
	Counter int64
	// Min and Max are the inclusive bounds of Counter.
	Min, Max int64
	Version  Version
	// CreationTimestamp is the commit timestamp of the write that created or last replaced a counter, if set_bounds
	// or an update has changed Version.Timestamp since, or if that write was an addition other than 0. A bytes row has
	// it if an update has followed a bit operation. Otherwise it is 0.
	CreationTimestamp uint64
}

// HasHadBitOperation reports whether the row is a bytes row that a claim_bits or release_bits has changed since its creation.
func (r Row) HasHadBitOperation() bool {
	return r.Kind == RowBytes && r.Version.DeltaCount|r.CreationTimestamp != 0
}

func (r Row) getCreationTimestamp() uint64 { return cmp.Or(r.CreationTimestamp, r.Version.Timestamp) }

// Exists reports whether the row is present.
func (r Row) Exists() bool { return r.Kind != RowAbsent }

// Entry is a row with its key.
type Entry struct {
	Key string
	Row Row
}

// Bounds is the range of a counter over all outcomes of its undecided transactions.
type Bounds struct {
	// MayBeCounter is true if the row is a counter in at least one outcome. Lowest and Highest
	// cover those outcomes.
	MayBeCounter bool
	// MayBeMissing is true if the row is absent or a bytes row in at least one outcome.
	MayBeMissing    bool
	Lowest, Highest int64
	// Timestamp is the logical time, on the row's shard, at which the bounds held.
	Timestamp uint64
}
