package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/merge"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// Each of up to maxSorterCount goroutines sorts the changes of defaultSortBytes of entries in memory.
	defaultSortBytes, maxSorterCount = 64 << 20, 12
	// runPageBytes is small, because a merge has a page of every run in memory.
	runPageBytes = 16 << 10
)

// changeRuns is an external sort of the change log by shard and key. A run has pages of keys and changes, as a
// shard file has pages of rows. The changes of one key keep their order, within a run and from one run to the next.
type changeRuns struct {
	shardMap keyspace.Map
	// isOmitted marks the shards whose changes are discarded.
	isOmitted []bool
	// file has no name, so it disappears with the process.
	file      *os.File
	fileBytes atomic.Int64
	// batches are in the order of the log.
	batches []*changeBatch
}

// changeBatch is the changes that are sorted together, by shard.
type changeBatch struct {
	shards    []shardChanges
	isOmitted []bool
	byteCount int
}

type shardChanges struct {
	// buffer has the unsorted keys and changes, which start at offsets, until they become run.
	buffer  []byte
	offsets []int
	run     *io.SectionReader
}

// sortChanges fills runs with the changes between the full copy and Point.
func (b *Backup) sortChanges(ctx context.Context, runs *changeRuns) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxSorterCount))
	var pendingFrames []*frame
	pendingBytes := 0
	startSorter := func() {
		batch, frames := runs.addBatch(), pendingFrames
		pendingFrames, pendingBytes = nil, 0
		group.Go(func() error { return b.sortFrames(frames, runs, batch) })
	}
	addFrame := func(f *frame) error {
		if pendingFrames, pendingBytes = append(pendingFrames, f), pendingBytes+f.countEntryBytes(); pendingBytes >= cmp.Or(b.sortBytes, defaultSortBytes) {
			startSorter()
		}
		return ctx.Err()
	}
	err := b.chain[0].visitFrameParts(ctx, changePartPrefix, b.Manifest.ChangeParts, addFrame)
	if err == nil {
		err = b.visitLogFrames(ctx, b.Manifest.getFirstTimestamp(), addFrame)
	}
	startSorter()
	return cmp.Or(group.Wait(), err)
}

// visitLogFrames calls visit, in order, for the frames that may have an entry above minTimestamp and up to Point.
func (b *Backup) visitLogFrames(ctx context.Context, minTimestamp uint64, visit func(*frame) error) error {
	for index := range b.logs {
		_, err := b.chain[index].visitLog(ctx, &b.logs[index], func(f *frame) error {
			if f.timestamp < minTimestamp || f.previousTimestamp >= b.Point.Timestamp {
				return nil
			}
			return visit(f)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isChange reports whether entry is after the last cut of the full copy, and not after Point.
func (b *Backup) isChange(entry *format.FeedEntry) bool {
	return entry.Timestamp > b.Manifest.Timestamp && entry.Timestamp <= b.Point.Timestamp
}

func (b *Backup) sortFrames(frames []*frame, runs *changeRuns, batch *changeBatch) error {
	var entries, scratch []byte
	var timestamp uint64
	addChange := func(key string, change []byte) {
		if timestamp > b.Manifest.Timestamp || timestamp > b.Manifest.findCutTimestamp(key) {
			batch.addChange(runs.shardMap.GetShard(key), key, change)
		}
	}
	firstTimestamp := b.Manifest.getFirstTimestamp()
	for _, f := range frames {
		err := f.visitEntries(&entries, func(entry *format.FeedEntry) (err error) {
			if timestamp = entry.Timestamp; timestamp > firstTimestamp && timestamp <= b.Point.Timestamp {
				scratch, err = entry.VisitChanges(scratch, addChange)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return runs.writeBatch(batch)
}

func (c *changeRuns) addBatch() *changeBatch {
	batch := &changeBatch{shards: make([]shardChanges, c.shardMap.GetShardCount()), isOmitted: c.isOmitted}
	c.batches = append(c.batches, batch)
	return batch
}

func (b *changeBatch) addChange(shardID keyspace.ShardID, key string, change []byte) {
	if b.isOmitted[shardID] {
		return
	}
	shard := &b.shards[shardID]
	shard.offsets = append(shard.offsets, len(shard.buffer))
	shard.buffer = codec.AppendBytes(codec.AppendBytes(shard.buffer, key), change)
	b.byteCount += len(key) + len(change)
}

// writeBatch may run concurrently for different batches.
func (c *changeRuns) writeBatch(batch *changeBatch) error {
	var encoded []byte
	for index := range batch.shards {
		encoded = batch.shards[index].appendRun(encoded[:0])
		length := int64(len(encoded))
		offset := c.fileBytes.Add(length) - length
		if _, err := c.file.WriteAt(encoded, offset); err != nil {
			return err
		}
		batch.shards[index] = shardChanges{run: io.NewSectionReader(c.file, offset, length)}
	}
	return nil
}

func (s *shardChanges) getChange(offset int) wire.StoredRow {
	r := codec.NewReader(s.buffer[offset:])
	return wire.StoredRow{Key: r.ReadString(), Value: r.ReadBytes()}
}

// appendRun appends the sorted pages of the buffer.
func (s *shardChanges) appendRun(encoded []byte) []byte {
	slices.SortFunc(s.offsets, func(a, b int) int { return cmp.Or(strings.Compare(s.getChange(a).Key, s.getChange(b).Key), a-b) })
	var page []byte
	for index, offset := range s.offsets {
		change := s.getChange(offset)
		if page = codec.AppendBytes(codec.AppendBytes(page, change.Key), change.Value); len(page) >= runPageBytes || index == len(s.offsets)-1 {
			encoded, page = codec.AppendBytes(encoded, page), page[:0]
		}
	}
	return encoded
}

// openRuns returns a source for each run of shard, in the order of the log.
func (c *changeRuns) openRuns(shard keyspace.ShardID) (sources []merge.Source[wire.StoredRow]) {
	for _, batch := range c.batches {
		run := batch.shards[shard].run
		input := bufio.NewReader(io.NewSectionReader(run, 0, run.Size()))
		var page []byte
		var changes []wire.StoredRow
		sources = append(sources, func() (_ []wire.StoredRow, err error) {
			if page, changes, err = readPairs(input, page, changes); errors.Is(err, io.EOF) {
				return nil, nil
			}
			return changes, err
		})
	}
	return sources
}
