package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// Format 1 numbered the runs of a file from 0, and began the next one after each completion. Its markers
// omit the CSV header, so only the request hashes of a run's batches show which rows it had.

var errOtherRows = errors.New("a batch of format 1 had other rows")

// loadFormat1Kind finds the last run of source in a cluster with shardCount shards, and returns its batchPrefix for an ImportResume.
func (i *importer) loadFormat1Kind(ctx context.Context, source *Source, shardCount int) (_ ImportKind, batchPrefix string, _ error) {
	markerTag, endedCount := findTag(shardCount, 0), 0
	for ; ; endedCount++ {
		batchPrefix = i.formatFormat1Prefix(shardCount, endedCount)
		isEnded, err := i.hasOutcome(ctx, markerTag+batchPrefix+"-end")
		if err != nil {
			return ImportNew, "", err
		} else if !isEnded {
			break
		}
	}
	isStarted, err := i.hasOutcome(ctx, markerTag+batchPrefix+"-start")
	if err != nil {
		return ImportNew, "", err
	}
	if isStarted {
		// A later format that resumed the run has written batches with other guards, and a marker that identifies the rows.
		isResumed, isMismatch, err := i.compareRequest(ctx, i.format3Prefixes.markerPrefix+"-start", buildStartMarker(batchPrefix))
		if err == nil && (!isResumed || isMismatch) {
			err = i.checkFormat1Batches(ctx, source, shardCount, batchPrefix)
		}
		if !errors.Is(err, errOtherRows) {
			return ImportResume, batchPrefix, err
		}
	}
	for runNumber := endedCount - 1; runNumber >= 0; runNumber-- {
		if err := i.checkFormat1Batches(ctx, source, shardCount, i.formatFormat1Prefix(shardCount, runNumber)); !errors.Is(err, errOtherRows) {
			return ImportRepeat, "", err
		}
	}
	if i.options.Overwrite && (isStarted || endedCount > 0) {
		// The file may be unchanged, because format 1 read some cells differently.
		return ImportNew, "", fmt.Errorf("%w: format 1 imported the same lines as other rows, as with another header", ErrPossibleRepeat)
	}
	return ImportNew, "", nil
}

// checkFormat1Batches returns errOtherRows if the first attempt of a batch had other operations than source gives.
func (i *importer) checkFormat1Batches(ctx context.Context, source *Source, shardCount int, batchPrefix string) error {
	return visitBatches(ctx, source, shardCount, batchPrefix, func(ctx context.Context, b *importBatch) error {
		_, isMismatch, err := i.compareRequest(ctx, findTag(shardCount, b.shard)+b.formatAttemptName(0), i.buildFormat1Operations(b.records))
		if isMismatch {
			return errOtherRows
		}
		return err
	})
}

func (i *importer) buildFormat1Operations(records []rowfile.Record) (operations []kv.Operation) {
	for index := range records {
		put := records[index].Operation
		if !i.options.Overwrite {
			operations = append(operations, kv.CheckAbsent(put.Key))
		}
		operations = append(operations, put)
	}
	return operations
}

// findRestoredFormat1Import looks for the markers of format 1 under every shard count, because the
// cluster may have been restored onto another one since, and nothing records the earlier count.
func (i *importer) findRestoredFormat1Import(ctx context.Context, source *Source) (ImportKind, error) {
	const concurrentLookupCount = 512
	var mutex sync.Mutex
	var shardCounts []int
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookupCount)
	for index, tag := range listFormat1MarkerTags() {
		shardCount := index + 1
		startMarker := tag + i.formatFormat1Prefix(shardCount, 0) + "-start"
		group.Go(func() error {
			isStarted, err := i.hasOutcome(groupContext, startMarker)
			if isStarted && shardCount != i.client.GetShardCount() {
				mutex.Lock()
				defer mutex.Unlock()
				shardCounts = append(shardCounts, shardCount)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return ImportNew, err
	}
	result := ImportNew
	for _, shardCount := range shardCounts {
		switch kind, _, err := i.loadFormat1Kind(ctx, source, shardCount); {
		case err != nil:
			return kind, err
		case kind == ImportResume:
			return kind, ErrCannotResume
		case kind == ImportRepeat:
			result = kind
		}
	}
	return result, nil
}

// listFormat1MarkerTags returns the tag of shard 0 for each shard count from 1.
func listFormat1MarkerTags() (tags []string) {
	for shardCount, tagNumber := 1, 0; shardCount <= keyspace.SlotCount; shardCount++ {
		// Shard 0 shrinks as the count grows, so the number of its first tag never decreases.
		tagNumber = findTagNumber(shardCount, 0, tagNumber)
		tags = append(tags, formatTag(tagNumber))
	}
	return tags
}

// findTag returns the element of committer.tags for shard in a cluster with shardCount shards.
func findTag(shardCount int, shard keyspace.ShardID) string {
	return formatTag(findTagNumber(shardCount, shard, 0))
}

// findTagNumber returns the first number from minNumber whose tag belongs to shard.
func findTagNumber(shardCount int, shard keyspace.ShardID, minNumber int) int {
	number := minNumber
	for (keyspace.Map{ShardCount: shardCount}).GetTransactionShard(formatTag(number)) != shard {
		number++
	}
	return number
}
