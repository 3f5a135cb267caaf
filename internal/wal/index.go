package wal

import "fmt"

// entryLocation says where an entry is stored.
type entryLocation struct {
	term, frameNumber uint64
	// offset is relative to the entries of the frame.
	offset, dataSize uint32
}

func locateEntry(entry Entry, frameNumber uint64, offset int) entryLocation {
	return entryLocation{entry.Term, frameNumber, uint32(offset), uint32(len(entry.Data))}
}

// entryIndex locates the entries of the log. locations[i] is the entry base.Index+1+i.
type entryIndex struct {
	base      Position
	locations []entryLocation
}

func (x *entryIndex) getLastIndex() uint64 { return x.base.Index + uint64(len(x.locations)) }

func (x *entryIndex) getLocation(index uint64) entryLocation {
	if index <= x.base.Index || index > x.getLastIndex() {
		panic(fmt.Sprintf("wal: index %d, expected above %d and at most %d", index, x.base.Index, x.getLastIndex()))
	}
	return x.locations[index-x.base.Index-1]
}

// add replaces the entries from index on.
func (x *entryIndex) add(index uint64, location entryLocation) {
	x.locations = append(x.locations[:index-x.base.Index-1], location)
}

func (x *entryIndex) compact(base Position) {
	x.locations = x.locations[base.Index-x.base.Index:]
	x.base = base
}
