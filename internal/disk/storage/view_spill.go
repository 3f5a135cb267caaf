package storage

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

// maxSpillDelay is the pause after each chunk of a spill, for 25 MB/s.
const maxSpillDelay = 10 * time.Millisecond

// viewSpill writes the buffered records of a view to a temporary table. Once the store has emptied a write buffer,
// its memory budget no longer counts those records.
type viewSpill struct {
	job *job
	// isAwaited ends the pauses.
	isAwaited atomic.Bool
	// The job owns these until it ends.
	writer *tableWriter
	reader *sstable.Reader
}

// beginSpills starts the spill of each view that keeps an emptied write buffer.
func (s *DiskStore) beginSpills() {
	for _, view := range s.views {
		for _, region := range view.buffered.regions {
			if view.spill == nil && region != s.active.recordRegion && region != s.immutable.recordRegion {
				view.spill = s.beginSpill(view.buffered)
			}
		}
	}
}

func (s *DiskStore) beginSpill(buffered sharedRecords) *viewSpill {
	spill := &viewSpill{}
	buffered.addReference()
	spill.job = s.startJob("write table of view", func(ctx context.Context) error {
		defer buffered.removeReference()
		spill.writer = s.newTableWriter(writePacer{ctx: ctx, chunkBytes: chunkBytes, maxDelay: maxSpillDelay, getBacklogPercent: func() int {
			if spill.isAwaited.Load() {
				return 100
			}
			return 0
		}})
		return spill.writeTable(ctx, newRecordIterator("", buffered.buffers...))
	})
	return spill
}

// writeTable requires at least one record.
func (p *viewSpill) writeTable(ctx context.Context, records *recordIterator) error {
	p.writer.isSingleTable = true
	if err := errors.Join(p.writer.writeRecords(records), p.writer.closeTable()); err != nil {
		return err
	}
	file, err := tablefile.FS{FS: p.writer.fs}.Open(p.writer.paths[0])
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		p.reader, err = sstable.NewReader(ctx, readable, sstable.ReaderOptions{})
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return nil
}

// pollSpills releases the records of the views whose table is complete.
func (s *DiskStore) pollSpills() {
	for _, view := range s.views {
		if view.table == nil && view.spill != nil && view.spill.job.hasSucceeded.Load() {
			view.buffered.removeReference()
			view.buffered, view.table = sharedRecords{}, view.spill.reader
		}
	}
}

func (s *DiskStore) listSpills() (spills []*viewSpill) {
	for _, view := range s.views {
		if view.spill != nil {
			spills = append(spills, view.spill)
		}
	}
	return spills
}

// waitForSpills precedes a checkpoint, so that on a slow disk the views keep at most one emptied buffer.
func waitForSpills(spills []*viewSpill) {
	for _, spill := range spills {
		spill.isAwaited.Store(true)
		<-spill.job.done
	}
}

// discardSpill removes the table after the reads that have begun.
func (s *DiskStore) discardSpill(spill *viewSpill) {
	spill.job.cancel()
	readsDone := make(chan struct{})
	s.scans.submitTask(func(context.Context) (func(), error) {
		close(readsDone)
		return func() {}, nil
	})
	s.startJob("discard table of view", func(context.Context) (err error) {
		<-readsDone
		if <-spill.job.done; spill.reader != nil {
			err = spill.reader.Close()
		}
		return errors.Join(err, spill.writer.discardTables())
	})
}

// visitTableRecords visits the records of table from startKey, until visit returns false.
func visitTableRecords(table *sstable.Reader, startKey string, visit func(key string, value []byte, isDeleted bool) bool) error {
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for record := iterator.SeekGE([]byte(startKey), 0); record != nil; record = iterator.Next() {
		var value []byte
		if value, _, err = record.Value(nil); err != nil || !visit(viewString(record.K.UserKey), value, record.Kind() == pebble.InternalKeyKindDelete) {
			break
		}
	}
	return errors.Join(err, iterator.Error(), iterator.Close())
}
