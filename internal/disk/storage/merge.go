package storage

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// digestPauseRatio limits a digest to half of a core.
const digestPauseRatio = 1

// openRangeIterator returns an iterator of rows in the latest ingested checkpoint.
func (s *DiskStore) openRangeIterator(startKey, endKey string) *pebble.Iterator {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: []byte(startKey), UpperBound: []byte(endKey)})
	s.requireSuccess("open iterator", err)
	return iterator
}

// mergeRows visits the rows of stored as buffered modifies them, and closes stored. It visits no
// row that a read error could have hidden or exposed. Pebble stops at limit, which may be nil.
func mergeRows(buffered *recordIterator, stored *pebble.Iterator, limit []byte, visit func(key string, value []byte) bool) error {
	hasStored := stored.SeekGEWithLimit([]byte(minKey), limit) == pebble.IterValid
	for isVisiting := true; isVisiting; {
		if hasStored && (!buffered.isValid() || viewString(stored.Key()) < buffered.getKey()) {
			value, err := stored.ValueAndErr()
			isVisiting = err == nil && visit(viewString(stored.Key()), value)
			hasStored = isVisiting && stored.NextWithLimit(limit) == pebble.IterValid
			continue
		}
		if !buffered.isValid() || !hasStored && stored.Error() != nil {
			break
		}
		if hasStored && viewString(stored.Key()) == buffered.getKey() {
			hasStored = stored.NextWithLimit(limit) == pebble.IterValid
		}
		if value, isDeleted := buffered.getValue(); !isDeleted {
			isVisiting = visit(buffered.getKey(), value)
		}
		buffered.advanceKey()
	}
	return stored.Close()
}

// BeginDigest implements Store.
func (s *DiskStore) BeginDigest(appliedIndex uint64, onDone func(rowstore.Digest)) {
	if install := s.install; install != nil {
		install.callbacks = append(install.callbacks, func() { s.BeginDigest(install.checkpoint.Index, onDone) })
		return
	}
	s.drainWrites()
	stored, buffered := s.openRangeIterator(minKey, rowstore.KeyLimit), shareRecords(s.active, s.immutable)
	s.startOptionalJob("compute digest", func(ctx context.Context) error {
		defer buffered.removeReference()
		digest := rowstore.Digest{AppliedIndex: appliedIndex}
		pacer := newReadPacer(ctx, func(chunkTime time.Duration) time.Duration { return min(digestPauseRatio*chunkTime, maxReadDelay) })
		err := mergeRows(newRecordIterator("", buffered.buffers...), stored, nil, func(key string, value []byte) bool {
			addRowToDigest(&digest, key, value)
			return pacer.paceRow(key, value)
		})
		if err == nil && ctx.Err() == nil {
			onDone(digest)
		}
		return err
	})
}
