package wal

import "fmt"

// entryLocation is the position of an entry on disk.
type entryLocation struct {
	term, frameNumber uint64
	// offset is relative to the entries of the frame.
	offset, dataSize uint32
}

func locateEntry(entry logEntry, frameNumber uint64, offset int) entryLocation {
	return entryLocation{entry.term, frameNumber, uint32(offset), uint32(len(entry.data))}
}

// entryIndex locates the entries of the log. locations[i] is the entry baseIndex+1+i.
type entryIndex struct {
	baseIndex uint64
	locations []entryLocation
}

func (x *entryIndex) getLastIndex() uint64 { return x.baseIndex + uint64(len(x.locations)) }

func (x *entryIndex) getLocation(index uint64) entryLocation {
	if index <= x.baseIndex || index > x.getLastIndex() {
		panic(fmt.Sprintf("wal: index %d, expected above %d and at most %d", index, x.baseIndex, x.getLastIndex()))
	}
	return x.locations[index-x.baseIndex-1]
}

// addEntry replaces the entries from index on.
func (x *entryIndex) addEntry(index uint64, location entryLocation) {
	x.locations = append(x.locations[:index-x.baseIndex-1], location)
}

func (x *entryIndex) truncatePrefix(baseIndex uint64) {
	x.locations = x.locations[baseIndex-x.baseIndex:]
	x.baseIndex = baseIndex
}
