package format

// Version numbers the set of records that a shard's log may contain. A shard's version is part of
// its replicated state, and its leader raises it only once all three replicas support the next one.
// Nodes can therefore be upgraded one at a time.
type Version uint8

// The versions.
const (
	// Version1 has rows, prepare records and decision records.
	Version1 Version = iota + 1
	// Version2 adds the version record itself, cuts, escrow blocks, feeds, holds, operations that set or keep bounds, the
	// fingerprints of outcomes, and the exclusion and progress in a replica's state record.
	Version2
	// Version3 adds the records and fields that docs/storage-format.md marks with format 3.
	Version3
	// Version4 adds the records and fields that docs/storage-format.md marks with format 4.
	Version4
	// Version5 adds the records and fields that docs/storage-format.md marks with format 5.
	Version5
)

const (
	// CurrentVersion is the highest version that this build reads and writes.
	CurrentVersion = Version5
	// MinPeerVersion is supported by every node that this build accepts as a peer. A leader raises its
	// shard to this version before it handles a request.
	MinPeerVersion = Version5
)
