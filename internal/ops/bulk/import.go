package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// The suffixes of the transaction IDs that mark a run.
const (
	startMarker      = "-start"
	completionMarker = "-end"
)

var errFileChanged = errors.New("the file changed during the import")

// ImportOptions configures Import.
type ImportOptions struct {
	// Overwrite replaces existing rows. By default they are kept.
	Overwrite bool
	// OnProgress receives the row count of each finished batch, from one goroutine at a time.
	OnProgress func(rowCount int)
}

// ImportResult counts the rows of an import.
type ImportResult struct {
	WrittenCount int `json:"written"`
	// KeptCount rows already existed, and were not changed.
	KeptCount int `json:"kept"`
	// ResumedCount rows belong to batches that an interrupted run had finished.
	ResumedCount int `json:"resumed"`
}

type importer struct {
	*committer
	options ImportOptions
	runID   string
	// isResumed is true if an earlier call started the run. Otherwise a duplicate outcome only means
	// that the client had to send the batch twice.
	isResumed bool
	mutex     sync.Mutex
	result    ImportResult
}

// Import stores the rows of source. The transaction ID of each batch is derived from the file's
// content, so a second Import after an interruption resumes: it never applies a batch twice, even
// with Overwrite. Once an import has completed, another of the same file starts afresh.
func Import(ctx context.Context, c *client.Client, source *Source, options ImportOptions) (ImportResult, error) {
	i := &importer{committer: newCommitter(c), options: options}
	if err := i.startRun(ctx, source); err != nil {
		return ImportResult{}, err
	}
	chunkCount := 0
	err := source.visitChunks(ctx, chunkWorkerCount, func(ctx context.Context, reader *rowfile.Reader, chunk rowfile.Chunk) error {
		if xxhash.Sum64(chunk.GetText()) != source.chunkHashes[chunk.Index] {
			return errFileChanged
		}
		i.mutex.Lock()
		chunkCount++
		i.mutex.Unlock()
		return i.importChunk(ctx, reader, chunk)
	})
	if err == nil && chunkCount != len(source.chunkHashes) {
		err = errFileChanged
	}
	if err == nil {
		err = i.commitMarker(ctx, completionMarker)
	}
	return i.result, err
}

// startRun starts or resumes the first run of this import that has not completed. Two empty
// transactions mark the start and the completion of a run.
func (i *importer) startRun(ctx context.Context, source *Source) (err error) {
	for runNumber, isComplete := 0, true; isComplete && err == nil; runNumber++ {
		i.runID = fmt.Sprintf("import-%s-%d-%t-%d", source.digest, i.client.GetShardCount(), i.options.Overwrite, runNumber)
		isComplete, err = i.hasMarker(ctx, completionMarker)
	}
	if err == nil {
		i.isResumed, err = i.hasMarker(ctx, startMarker)
	}
	if err != nil {
		return err
	}
	return i.commitMarker(ctx, startMarker)
}

func (i *importer) hasMarker(ctx context.Context, marker string) (bool, error) {
	outcome, err := i.client.GetOutcome(ctx, i.tags[0]+i.runID+marker)
	if err == nil && outcome.Status == kv.StatusRefused {
		err = &client.RefusedError{Reason: outcome.Refusal}
	}
	return outcome.Status.IsFinal(), err
}

func (i *importer) commitMarker(ctx context.Context, marker string) error {
	_, err := i.commitBatch(ctx, 0, i.runID+marker, nil)
	return err
}

func (i *importer) importChunk(ctx context.Context, reader *rowfile.Reader, chunk rowfile.Chunk) error {
	shardMap := keyspace.Map{ShardCount: i.client.GetShardCount()}
	shardPuts := make([][]kv.Operation, shardMap.ShardCount)
	err := reader.ParseChunk(chunk, func(_ int, operation kv.Operation) error {
		shard := shardMap.GetShard(operation.Key)
		shardPuts[shard] = append(shardPuts[shard], operation)
		return nil
	})
	if err != nil {
		return err
	}
	shards, ctx := errgroup.WithContext(ctx)
	for shard, puts := range shardPuts {
		shards.Go(func() error {
			for start := 0; start < len(puts); {
				end := start + getBatchLength(puts[start:])
				batchName := fmt.Sprintf("%s-%d-%d", i.runID, chunk.Index, start)
				if err := i.importBatch(ctx, keyspace.ShardID(shard), batchName, puts[start:end]); err != nil {
					return err
				}
				start = end
			}
			return nil
		})
	}
	return shards.Wait()
}

// getBatchLength returns how many of puts fit in one batch.
func getBatchLength(puts []kv.Operation) int {
	length, byteCount := 0, 0
	for length < min(len(puts), defaultBatchRowCount) && byteCount < maxBatchBytes {
		byteCount += len(puts[length].Key) + len(puts[length].Value)
		length++
	}
	return length
}

// importBatch commits puts. If a row exists, it drops the puts of all existing rows and tries again.
func (i *importer) importBatch(ctx context.Context, shard keyspace.ShardID, batchName string, puts []kv.Operation) error {
	rowCount := len(puts)
	for attempt := 0; ; attempt++ {
		outcome, err := i.commitBatch(ctx, shard, fmt.Sprintf("%s-%d", batchName, attempt), i.addGuards(puts))
		// An interrupted run may have found other rows to exist.
		if mismatch, isMismatch := errors.AsType[*client.MismatchError](err); isMismatch {
			outcome, err = mismatch.Outcome, nil
			outcome.IsDuplicate = true
		}
		switch {
		case err != nil:
			return err
		case outcome.Status == kv.StatusCommitted && outcome.IsDuplicate && i.isResumed:
			i.addResult(ImportResult{ResumedCount: rowCount})
			return nil
		case outcome.Status == kv.StatusCommitted:
			i.addResult(ImportResult{WrittenCount: len(puts), KeptCount: rowCount - len(puts)})
			return nil
		}
		if puts, err = i.selectAbsent(ctx, puts); err != nil {
			return err
		}
	}
}

func (i *importer) addGuards(puts []kv.Operation) []kv.Operation {
	if i.options.Overwrite {
		return puts
	}
	operations := make([]kv.Operation, 0, 2*len(puts))
	for _, put := range puts {
		operations = append(operations, kv.CheckAbsent(put.Key), put)
	}
	return operations
}

// selectAbsent returns the puts whose rows do not exist. It halves a read whose values exceed kv.MaxReadBytes.
func (i *importer) selectAbsent(ctx context.Context, puts []kv.Operation) ([]kv.Operation, error) {
	if len(puts) == 0 {
		return nil, nil
	}
	keys := make([]string, len(puts))
	for index := range puts {
		keys[index] = puts[index].Key
	}
	result, err := i.client.Read(ctx, keys...)
	if errors.Is(err, kv.ErrInvalid) && len(puts) > 1 {
		firstHalf, firstErr := i.selectAbsent(ctx, puts[:len(puts)/2])
		secondHalf, secondErr := i.selectAbsent(ctx, puts[len(puts)/2:])
		return append(firstHalf, secondHalf...), errors.Join(firstErr, secondErr)
	}
	var absent []kv.Operation
	for index, row := range result.Rows {
		if !row.Exists() {
			absent = append(absent, puts[index])
		}
	}
	return absent, err
}

func (i *importer) addResult(batch ImportResult) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.result.WrittenCount += batch.WrittenCount
	i.result.KeptCount += batch.KeptCount
	i.result.ResumedCount += batch.ResumedCount
	if i.options.OnProgress != nil {
		i.options.OnProgress(batch.WrittenCount + batch.KeptCount + batch.ResumedCount)
	}
}
