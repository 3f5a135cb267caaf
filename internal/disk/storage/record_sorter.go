package storage

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
)

const (
	// abbreviationBytes is the number of key bytes that one pass of the sort compares.
	abbreviationBytes = 8
	// minRadixSortCount is the number of entries from which a radix pass is faster than an insertion sort.
	minRadixSortCount = 32
)

// sortEntry represents a record, so that most steps of the sort do not read the arena.
type sortEntry struct {
	// abbreviation is 8 bytes of the key in big-endian order, padded with zeros.
	abbreviation uint64
	offset       uint32
}

// recordSorter is a most-significant-digit radix sort of records by key, and then newest first.
type recordSorter struct {
	records          recordArena
	entries, scratch []sortEntry
}

func (s *recordSorter) sortOffsets(records recordArena, offsets []uint32) {
	s.records, s.entries = records, s.entries[:0]
	for _, offset := range offsets {
		s.entries = append(s.entries, sortEntry{offset: offset})
	}
	s.scratch = slices.Grow(s.scratch[:0], len(offsets))
	s.sortFromDepth(s.entries, 0)
	for index, entry := range s.entries {
		offsets[index] = entry.offset
	}
	s.records = nil
}

func abbreviateKey(suffix string) uint64 {
	if len(suffix) >= abbreviationBytes {
		return binary.BigEndian.Uint64(viewBytes(suffix))
	}
	var abbreviation uint64
	for index := range len(suffix) {
		abbreviation |= uint64(suffix[index]) << (56 - 8*index)
	}
	return abbreviation
}

// sortFromDepth sorts entries whose keys, padded with zeros, agree in the first depth bytes.
func (s *recordSorter) sortFromDepth(entries []sortEntry, depth int) {
	maxKeyLength := 0
	for index := range entries {
		key := s.records.getKey(entries[index].offset)
		entries[index].abbreviation = abbreviateKey(key[min(depth, len(key)):])
		maxKeyLength = max(maxKeyLength, len(key))
	}
	if maxKeyLength <= depth {
		slices.SortFunc(entries, s.compareKeys)
		return
	}
	s.sortAbbreviations(entries, depth)
}

func (s *recordSorter) compareKeys(left, right sortEntry) int {
	return cmp.Or(strings.Compare(s.records.getKey(left.offset), s.records.getKey(right.offset)), cmp.Compare(right.offset, left.offset))
}

// sortAbbreviations distributes entries by the highest 8 bits in which their abbreviations differ.
func (s *recordSorter) sortAbbreviations(entries []sortEntry, depth int) {
	if len(entries) < minRadixSortCount {
		s.sortByInsertion(entries)
		return
	}
	var differences uint64
	for _, entry := range entries {
		differences |= entry.abbreviation ^ entries[0].abbreviation
	}
	if differences == 0 {
		s.sortFromDepth(entries, depth+abbreviationBytes)
		return
	}
	start := uint16(0)
	for _, end := range s.distributeEntries(entries, max(bits.Len64(differences)-8, 0)) {
		if end-start > 1 {
			s.sortAbbreviations(entries[start:end], depth)
		}
		start = end
	}
}

// distributeEntries orders entries by the 8 bits above shift, and returns where each group ends.
func (s *recordSorter) distributeEntries(entries []sortEntry, shift int) (ends [256]uint16) {
	for _, entry := range entries {
		ends[uint8(entry.abbreviation>>shift)]++
	}
	start := uint16(0)
	for digit, count := range &ends {
		ends[digit], start = start, start+count
	}
	for _, entry := range append(s.scratch[:0], entries...) {
		end := &ends[uint8(entry.abbreviation>>shift)]
		entries[*end] = entry
		*end++
	}
	return ends
}

func (s *recordSorter) sortByInsertion(entries []sortEntry) {
	for index, entry := range entries {
		for ; index > 0; index-- {
			previous := entries[index-1]
			if previous.abbreviation < entry.abbreviation || previous.abbreviation == entry.abbreviation && s.compareKeys(previous, entry) <= 0 {
				break
			}
			entries[index] = previous
		}
		entries[index] = entry
	}
}
