package backup

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/merge"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// defaultSortBytes is the size of the changes that are sorted in memory at once.
	defaultSortBytes = 256 << 20
	// runPageBytes is small, because a merge has a page of every run in memory.
	runPageBytes = 16 << 10
)

// changeRuns is an external sort of the change log by shard and key. A run has pages of keys and changes, as a
// shard file has pages of rows. The changes of one key keep their order, within a run and from one run to the next.
type changeRuns struct {
	shardMap keyspace.Map
	// file has no name, so it disappears with the process.
	file      *os.File
	fileBytes int64
	shards    []shardChanges
	// bufferedBytes is the size of the unsorted changes of all shards.
	bufferedBytes int
}

type shardChanges struct {
	// buffer has the unsorted keys and changes, which start at offsets.
	buffer  []byte
	offsets []int
	runs    []*io.SectionReader
}

// sortChanges fills runs with the changes up to the backup's Point.
func (b *Backup) sortChanges(ctx context.Context, runs *changeRuns) error {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxFrameBytes))
	if err != nil {
		return err
	}
	defer decoder.Close()
	var entries, scratch []byte
	err = b.visitFrames(b.Point.Timestamp, func(f *frame) (err error) {
		entries, err = decoder.DecodeAll(f.compressedEntries, entries[:0])
		r := codec.NewReader(entries)
		for err == nil && r.HasMore() {
			if entry := format.ReadFeedEntry(&r); entry.Timestamp <= b.Point.Timestamp {
				scratch, err = entry.VisitChanges(scratch, runs.addChange)
			}
		}
		if err = cmp.Or(err, r.Finish()); err != nil {
			return fmt.Errorf("%w: the changes after timestamp %d: %w", ErrDamaged, f.previousTimestamp, err)
		}
		if runs.bufferedBytes >= cmp.Or(b.sortBytes, defaultSortBytes) {
			return runs.writeRuns()
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return runs.writeRuns()
}

func (c *changeRuns) addChange(key string, change []byte) {
	shard := &c.shards[c.shardMap.GetShard(key)]
	shard.offsets = append(shard.offsets, len(shard.buffer))
	shard.buffer = codec.AppendBytes(codec.AppendBytes(shard.buffer, key), change)
	c.bufferedBytes += len(key) + len(change)
}

func (c *changeRuns) writeRuns() error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	encodedRuns := make([][]byte, len(c.shards))
	for index := range c.shards {
		group.Go(func() error {
			encodedRuns[index] = c.shards[index].takeRun()
			return nil
		})
	}
	err := group.Wait()
	for index, encoded := range encodedRuns {
		if len(encoded) > 0 && err == nil {
			_, err = c.file.Write(encoded)
			c.shards[index].runs = append(c.shards[index].runs, io.NewSectionReader(c.file, c.fileBytes, int64(len(encoded))))
			c.fileBytes += int64(len(encoded))
		}
	}
	c.bufferedBytes = 0
	return err
}

func (s *shardChanges) getChange(offset int) wire.StoredRow {
	r := codec.NewReader(s.buffer[offset:])
	return wire.StoredRow{Key: r.ReadString(), Value: r.ReadBytes()}
}

// takeRun empties the buffer, and returns its sorted pages.
func (s *shardChanges) takeRun() (encoded []byte) {
	slices.SortFunc(s.offsets, func(a, b int) int { return cmp.Or(strings.Compare(s.getChange(a).Key, s.getChange(b).Key), a-b) })
	var page []byte
	for index, offset := range s.offsets {
		change := s.getChange(offset)
		if page = codec.AppendBytes(codec.AppendBytes(page, change.Key), change.Value); len(page) >= runPageBytes || index == len(s.offsets)-1 {
			encoded, page = codec.AppendBytes(encoded, page), page[:0]
		}
	}
	s.buffer, s.offsets = s.buffer[:0], s.offsets[:0]
	return encoded
}

// openRuns returns a source for each run of shard, in the order of the log.
func (c *changeRuns) openRuns(shard keyspace.ShardID) (sources []merge.Source[wire.StoredRow]) {
	for _, run := range c.shards[shard].runs {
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
