package placement

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// MaxNodeCount is above the address of every node.
const MaxNodeCount = keyspace.SlotCount * keyspace.ReplicaCount

// Revision is the content of a Table at one time. It must not be modified.
type Revision struct {
	// Locations is indexed by wire.Address. It grows with the cluster and never shrinks. An unknown node has the zero value.
	Locations []Location
	// Digest is a hash of the generations. Two processes with the same digest have no entry to exchange.
	Digest uint64
	// Replaced is closed once the table has a later revision.
	Replaced chan struct{}
}

func newRevision(locations []Location) *Revision {
	var generations []byte
	for _, location := range locations {
		generations = codec.AppendUint(generations, uint64(location.Generation))
	}
	return &Revision{Locations: locations, Digest: xxhash.Sum64(generations), Replaced: make(chan struct{})}
}

// GetLocation returns the zero value for an unknown node.
func (s *Revision) GetLocation(node wire.Address) Location {
	if uint64(node) >= uint64(len(s.Locations)) {
		return Location{}
	}
	return s.Locations[node]
}

// HasNode reports whether the location of node is known.
func (s *Revision) HasNode(node wire.Address) bool { return s.GetLocation(node).Host != "" }

// GetEntry returns the entry of node.
func (s *Revision) GetEntry(node wire.Address) Entry {
	return Entry{Node: node, Location: s.GetLocation(node)}
}

// GetMovedEntries returns the entries whose generation is above that in previous, or above 0 if previous is nil.
func (s *Revision) GetMovedEntries(previous *Revision) []Entry {
	entries := []Entry{}
	for node, location := range s.Locations {
		if location.Generation > 0 && (previous == nil || location.Generation > previous.GetLocation(wire.Address(node)).Generation) {
			entries = append(entries, s.GetEntry(wire.Address(node)))
		}
	}
	return entries
}

// Table has the latest location of every node that a process knows. It is safe for concurrent use.
type Table struct {
	// mutex serializes the changes of current.
	mutex   sync.Mutex
	current atomic.Pointer[Revision]
}

// NewTable returns a table with a copy of locations, which is indexed by wire.Address.
func NewTable(locations []Location) *Table {
	table := &Table{}
	table.current.Store(newRevision(slices.Clone(locations)))
	return table
}

// GetRevision returns the current content.
func (t *Table) GetRevision() *Revision { return t.current.Load() }

// MergeEntries adopts those of entries that have a higher generation. The nodes of an added shard begin above generation 0.
func (t *Table) MergeEntries(entries []Entry) {
	t.updateLocations(entries, func(known, other Location) bool { return other.Generation > known.Generation })
}

// MergeConfigured adopts the locations of a cluster file, unless their generation is lower. So an
// edited address takes effect, and an outdated file has none.
func (t *Table) MergeConfigured(locations []Location) {
	entries := make([]Entry, len(locations))
	for node, location := range locations {
		entries[node] = Entry{Node: wire.Address(node), Location: location}
	}
	t.updateLocations(entries, func(known, other Location) bool { return other.Generation >= known.Generation && other != known })
}

func (t *Table) updateLocations(entries []Entry, isAdopted func(known, other Location) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.current.Load()
	locations, isChanged := previous.Locations, false
	for _, entry := range entries {
		if entry.Node >= MaxNodeCount || !isAdopted((&Revision{Locations: locations}).GetLocation(entry.Node), entry.Location) {
			continue
		}
		if !isChanged {
			locations, isChanged = slices.Clone(locations), true
		}
		if int(entry.Node) >= len(locations) {
			locations = append(locations, make([]Location, (int(entry.Node.GetShard())+1)*keyspace.ReplicaCount-len(locations))...)
		}
		locations[entry.Node] = entry.Location
	}
	if isChanged {
		t.current.Store(newRevision(locations))
		close(previous.Replaced)
	}
}
