package rowstore

import "github.com/puckett-rail/puckett/internal/core/keyspace"

// Presence is what memory alone knows of a key.
type Presence uint8

// The presences.
const (
	Absent Presence = iota
	Present
	// NotCached means that only a read from the disk can tell.
	NotCached
)

// Row is a key and its stored value.
type Row struct {
	Key   string
	Value []byte
}

// Range selects one page of a scan.
type Range struct {
	// StartKey is inclusive. EndKey is exclusive, and at most KeyLimit.
	StartKey, EndKey string
	// The page ends at RowLimit rows, or with the row that takes its keys and values to ByteLimit.
	RowLimit, ByteLimit int
	// IsReverse makes the page descend from EndKey.
	IsReverse bool
	// IsUrgent exempts the page from the pauses with which scans leave the CPU time to transactions.
	IsUrgent bool
	// Slots, unless it is nil, omits the rows of other slots and all system rows. It must not change until the page is delivered.
	Slots *keyspace.SlotSet
	// IsOptional means that no request waits for the page. If it has a damaged block, it is never delivered, and the store stays usable.
	IsOptional bool
}

// Page has all rows from the start of a Range up to NextKey, in ascending order. The work for one
// page is bounded, so among deleted or omitted rows it may be short or empty.
type Page struct {
	Rows []Row
	// NextKey is above StartKey and starts the next page. It is empty if the range has no more rows.
	// A reverse page has all rows from NextKey up to the range's end, in descending order, and NextKey is the EndKey of the next.
	NextKey string
}

// Scanner reads pages without blocking its caller.
type Scanner interface {
	// BeginScan starts to read the rows as they are now. Store.Poll calls onDone, which owns the page.
	BeginScan(selection Range, onDone func(Page))
}

// View is the rows of a store at one moment. It keeps their memory and files until Close, which
// does not affect the reads that have begun.
type View interface {
	Scanner
	// BeginRead starts to read keys, which it retains. Store.Poll calls onDone with their values in order,
	// empty for an absent row. The result ends before a value that would take its size above byteLimit.
	BeginRead(keys []string, byteLimit int, onDone func(values [][]byte))
	Close()
}

// Rows is the part of a Store that the state machine uses.
type Rows interface {
	// GetCached returns the value of key if memory has it. The value is valid until the next call.
	GetCached(key string) (value []byte, presence Presence)
	// PrefetchRows starts to load what GetCached reads for keys into the CPU cache.
	PrefetchRows(keys []string)
	// BeginGet starts to read key. Store.Poll calls onDone with the value that key has at that
	// time, which is valid until the next call on the store.
	BeginGet(key string, onDone func(value []byte, found bool))
	// Get is GetCached, but waits for the disk if it must. The simulator verifies that it never does.
	Get(key string) (value []byte, found bool)
	// Put copies key and value into the store. The key must be below KeyLimit.
	Put(key string, value []byte)
	// Delete removes key if it exists.
	Delete(key string)
	// GetWriteLimit returns the rate within which a leader must keep its writes, or the store may become full.
	GetWriteLimit() WriteLimit
	Scanner
	// OpenView returns the current rows. Later writes, checkpoints and state transfers do not affect it.
	OpenView() View
}
