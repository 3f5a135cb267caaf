package bulk

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// The markers of format 1 have only a hash of the file's bytes, so any of its runs may have had the rows of a new file in another form.

var errBatchIsFull = errors.New("the first batch is full")

// checkNoFormat1Overwrite fails if format 1 ran an overwrite of any file with options.ID.
func (i *importer) checkNoFormat1Overwrite(ctx context.Context) error {
	if batchPrefixes, err := i.listFormat1Runs(ctx); err != nil || len(batchPrefixes) == 0 {
		return err
	}
	return fmt.Errorf("%w: format 1 ran an overwrite, and did not record which rows its file had", ErrPossibleRepeat)
}

// checkNoFormat1Rows fails if format 1 ran an import with options.ID, and that began with the rows of source, or a
// row of source exists. The absent rows may then have been deleted since that import.
func (i *importer) checkNoFormat1Rows(ctx context.Context, source *Source) error {
	batchPrefixes, err := i.listFormat1Runs(ctx)
	if err != nil || len(batchPrefixes) == 0 {
		return err
	}
	for shardCount, prefixes := range batchPrefixes {
		if err := i.checkFirstBatchDiffers(ctx, source, shardCount, prefixes); err != nil {
			return err
		}
	}
	return i.checkExistingRows(ctx, source, func(existing *kv.Row, record *rowfile.Record) error {
		if !existing.Exists() {
			return nil
		}
		return fmt.Errorf("%w: key %q exists, and format 1 did not record which rows it imported", ErrPossibleRepeat, record.Operation.Key)
	})
}

// listFormat1Runs maps a shard count to the batchPrefix of each file that format 1 imported with options.ID and options.Overwrite.
func (i *importer) listFormat1Runs(ctx context.Context) (map[int][]string, error) {
	markerPattern := regexp.MustCompile(fmt.Sprintf(`}(import-[0-9a-f]+-([1-9][0-9]{0,3})-%t-%x)-(?:start|end)$`, i.options.Overwrite, hashImportID(i.options.ID)))
	batchPrefixes := map[int][]string{}
	for _, tag := range slices.Compact(listFormat1MarkerTags()) {
		transactionIDs, err := readUntilAnswered(ctx, func(ctx context.Context) ([]string, error) { return i.client.ListImportIDs(ctx, tag) })
		if err != nil {
			return nil, err
		}
		for _, transactionID := range transactionIDs {
			match := markerPattern.FindStringSubmatch(transactionID)
			if match == nil {
				continue
			}
			if shardCount, _ := strconv.Atoi(match[2]); shardCount <= keyspace.SlotCount && !slices.Contains(batchPrefixes[shardCount], match[1]) {
				batchPrefixes[shardCount] = append(batchPrefixes[shardCount], match[1])
			}
		}
	}
	return batchPrefixes, nil
}

// checkFirstBatchDiffers fails if a run with one of batchPrefixes began with the same rows as source, on the shard of its first row.
func (i *importer) checkFirstBatchDiffers(ctx context.Context, source *Source, shardCount int, batchPrefixes []string) error {
	b, err := readFirstBatch(ctx, source, keyspace.Map{ShardCount: shardCount})
	if err != nil {
		return err
	}
	// A batch also ended with its chunk, whose last row depends on the form of the file. So it may have had any length.
	requestHashes := make([]uint64, len(b.records))
	var operations []kv.Operation
	var scratch []byte
	for index := range b.records {
		operations = append(operations, i.buildFormat1Operations(b.records[index:index+1])...)
		requestHashes[index], scratch = format.HashRequest(scratch, operations, nil)
	}
	tag := findTag(shardCount, b.shard)
	for _, batchPrefix := range batchPrefixes {
		b.name = formatBatchName(batchPrefix, 0, 0)
		if outcome, err := i.readOutcome(ctx, tag+b.formatAttemptName(0)); err != nil {
			return err
		} else if outcome.Status.IsFinal() && slices.Contains(requestHashes, outcome.RequestHash) {
			return fmt.Errorf("%w: format 1 imported a file that began with the same rows, such as key %q", ErrPossibleRepeat, b.records[0].Operation.Key)
		}
	}
	return nil
}

// readFirstBatch returns the batch with the first row of source, as if the file were one chunk.
func readFirstBatch(ctx context.Context, source *Source, shards keyspace.Map) (*importBatch, error) {
	b := &importBatch{}
	// One worker visits the chunks in order.
	err := source.visitChunks(ctx, 1, func(_ context.Context, reader *rowfile.Reader, chunk rowfile.Chunk) error {
		err := reader.ParseChunk(chunk, func(record *rowfile.Record) error {
			if shard := shards.GetShard(record.Operation.Key); len(b.records) == 0 || shard == b.shard {
				b.shard, b.records = shard, append(b.records, *record)
			}
			return nil
		})
		if length := getBatchLength(b.records); err == nil && length < len(b.records) {
			b.records, err = b.records[:length], errBatchIsFull
		}
		return err
	})
	if errors.Is(err, errBatchIsFull) {
		return b, nil
	}
	return b, err
}
