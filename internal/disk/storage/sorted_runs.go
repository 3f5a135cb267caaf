package storage

import (
	"slices"
	"strings"
)

const (
	// runLength is the number of records that are sorted together. It bounds the pause of a write
	// or scan that sorts, and the records are still in the CPU cache at that time.
	runLength = 4096
	// maxInsertionCount is the number of new offsets up to which binary insertion is faster than a sort.
	maxInsertionCount = 256
)

// sortedRuns lists the records of an arena as consecutive runs that are each sorted by key.
type sortedRuns struct {
	offsets []uint32
	// sortedCount is the length of the prefix of offsets that is in order. The rest belongs to the
	// last run.
	sortedCount int
	sorter      recordSorter
}

func (r *sortedRuns) removeAllOffsets() { r.offsets, r.sortedCount = r.offsets[:0], 0 }

func (r *sortedRuns) addOffset(records recordArena, offset uint32) {
	r.offsets = append(r.offsets, offset)
	if len(r.offsets)%runLength == 0 {
		r.getSortedOffsets(records)
	}
}

// getSortedOffsets sorts the last run and returns all runs.
func (r *sortedRuns) getSortedOffsets(records recordArena) []uint32 {
	runStart := r.sortedCount / runLength * runLength
	run := r.offsets[runStart:]
	if len(r.offsets)-r.sortedCount > maxInsertionCount {
		r.sorter.sortOffsets(records, run)
	} else {
		for index := r.sortedCount - runStart; index < len(run); index++ {
			offset := run[index]
			position := searchOffsets(records, run[:index], records.getKey(offset))
			copy(run[position+1:], run[position:index])
			run[position] = offset
		}
	}
	r.sortedCount = len(r.offsets)
	return r.offsets
}

// searchOffsets returns the index in a sorted run of the first key that is not below key.
func searchOffsets(records recordArena, run []uint32, key string) int {
	index, _ := slices.BinarySearchFunc(run, key, func(offset uint32, key string) int {
		return strings.Compare(records.getKey(offset), key)
	})
	return index
}
