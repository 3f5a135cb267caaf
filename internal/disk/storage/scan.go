package storage

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// digestPauseRatio limits a digest to half of a core.
const digestPauseRatio = 1

// Scan implements Store.
func (s *DiskStore) Scan(startKey string, visit func(key string, value []byte) bool) {
	if startKey >= rowstore.KeyLimit {
		return
	}
	s.drainWrites()
	buffered := newRecordIterator(startKey, s.active.getSortedRecords(), s.frozen.getSortedRecords())
	s.requireSuccess("scan", mergeRows(buffered, s.openRowIterator(startKey), visit))
}

// openRowIterator returns an iterator of the rows in the latest ingested checkpoint.
func (s *DiskStore) openRowIterator(startKey string) *pebble.Iterator {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte(max(startKey, minKey)), UpperBound: []byte(rowstore.KeyLimit)})
	s.requireSuccess("open iterator", err)
	return iterator
}

// mergeRows visits the rows of stored as buffered modifies them, and closes stored. It visits no
// row that a read error could have hidden or exposed.
func mergeRows(buffered *recordIterator, stored *pebble.Iterator, visit func(key string, value []byte) bool) error {
	hasStored := stored.First()
	for isVisiting := true; isVisiting; {
		if hasStored && (!buffered.isValid() || viewString(stored.Key()) < buffered.getKey()) {
			value, err := stored.ValueAndErr()
			isVisiting = err == nil && visit(viewString(stored.Key()), value)
			hasStored = isVisiting && stored.Next()
			continue
		}
		if !buffered.isValid() || !hasStored && stored.Error() != nil {
			break
		}
		if hasStored && viewString(stored.Key()) == buffered.getKey() {
			hasStored = stored.Next()
		}
		if value, isDeleted := buffered.getValue(); !isDeleted {
			isVisiting = visit(buffered.getKey(), value)
		}
		buffered.advanceKey()
	}
	return stored.Close()
}

// BeginDigest implements Store. It copies the buffered writes, which can take 30 ms.
func (s *DiskStore) BeginDigest(appliedIndex uint64, onDone func(rowstore.Digest)) {
	s.drainWrites()
	active, frozen := s.active.getSortedRecords().clone(), s.frozen.getSortedRecords().clone()
	stored := s.openRowIterator("")
	s.startJob("compute digest", func(ctx context.Context) error {
		digest := rowstore.Digest{AppliedIndex: appliedIndex}
		pacer := newReadPacer(ctx, func() int { return digestPauseRatio })
		err := mergeRows(newRecordIterator("", active, frozen), stored, func(key string, value []byte) bool {
			addRowToDigest(&digest, key, value)
			return pacer.paceRow(key, value)
		})
		if err == nil && ctx.Err() == nil {
			onDone(digest)
		}
		return err
	})
}
