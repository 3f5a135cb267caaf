package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

var errFileChanged = errors.New("the file changed during the import")

// ImportOptions configures Import.
type ImportOptions struct {
	// ID distinguishes imports of the same rows. It may be empty.
	ID string
	// Overwrite replaces existing rows. By default they are kept.
	Overwrite bool
	// Redefine lets Overwrite change the kind of a row, and reset the bounds that its record omits.
	Redefine bool
	// IsDryRun stops before the first write.
	IsDryRun bool
	// OnStart is called once the checks have passed, before any row is written.
	OnStart func(ImportKind)
	// OnProgress receives the row count of each finished batch, from one goroutine at a time.
	OnProgress func(rowCount int)
}

// ImportResult counts the rows of an import.
type ImportResult struct {
	Kind         ImportKind `json:"kind"`
	WrittenCount int        `json:"written"`
	// KeptCount rows already existed, and were not changed.
	KeptCount int `json:"kept"`
	// ResumedCount rows belong to batches that an earlier call had finished.
	ResumedCount int `json:"resumed"`
}

type importer struct {
	importState
	options ImportOptions
	// isIDReused is true if an overwrite with options.ID has completed, whose file differed only in default bounds.
	isIDReused bool
	mutex      sync.Mutex
	result     ImportResult
}

// importBatch is the records of one transaction.
type importBatch struct {
	shard keyspace.ShardID
	// name is unique among the batches of a shard.
	name    string
	records []rowfile.Record
}

func formatBatchName(batchPrefix string, chunkIndex, startIndex int) string {
	return fmt.Sprintf("%s-%d-%d", batchPrefix, chunkIndex, startIndex)
}

func (b *importBatch) formatAttemptName(attempt int) string {
	return fmt.Sprintf("%s-%d", b.name, attempt)
}

// Import stores each row of source at most once for options.ID and options.Overwrite. The
// transaction ID of each batch is derived from the file's content, so a call after an interruption
// resumes, and a call after the completion writes nothing.
func Import(ctx context.Context, c *client.Client, source *Source, options ImportOptions) (ImportResult, error) {
	i := &importer{importState: newImportState(c, source, options), options: options}
	if source.options.KeepsMin && !i.keepsDefinitions() {
		return ImportResult{}, errors.New("a source with KeepsMin needs Overwrite without Redefine")
	}
	kind, err := i.loadKind(ctx, source)
	if err == nil && kind == ImportResume {
		err = i.checkResumable(ctx)
	} else if err == nil && kind == ImportNew && options.Overwrite {
		kind, err = i.compareStatedDefaults(ctx, source)
	}
	if err != nil {
		return ImportResult{}, err
	}
	i.result.Kind = kind
	switch {
	case kind == ImportNew && options.Overwrite && (!options.Redefine || !i.hasNewID()):
		err = i.checkExistingRows(ctx, source, i.newOverwriteCheck(ctx))
	case kind == ImportNew && !options.Overwrite:
		err = i.checkNoFormat1Rows(ctx, source)
	case kind == ImportResume && i.keepsDefinitions():
		err = i.checkExistingRows(ctx, source, i.checkDefinition)
	case i.isRepeatUncertain && source.boundsDigest != 0:
		err = i.checkExistingRows(ctx, source, checkStatedDefaults)
	}
	isWriting := kind != ImportRepeat && !options.IsDryRun
	if err == nil && isWriting {
		err = i.markStart(ctx)
	}
	if err != nil {
		return i.result, err
	}
	if options.OnStart != nil {
		options.OnStart(kind)
	}
	if isWriting {
		err = i.writeRows(ctx, source)
	}
	return i.result, err
}

// compareStatedDefaults returns ImportRepeat if a completed overwrite differs from source only in default bounds
// that make no difference. An export states them, for example, where the original file did not.
func (i *importer) compareStatedDefaults(ctx context.Context, source *Source) (ImportKind, error) {
	if isCompleted, err := i.hasOutcome(ctx, i.getRowsMarker()); err != nil {
		return ImportNew, err
	} else if !isCompleted {
		return ImportNew, i.checkNoEarlierOverwrite(ctx)
	}
	err := i.checkExistingRows(ctx, source, checkStatedDefaults)
	if errors.Is(err, ErrPossibleRepeat) {
		i.isIDReused = true
		return ImportNew, nil
	}
	// The marker keeps this call a repeat after a bound has changed.
	if err == nil && !i.options.IsDryRun {
		err = i.markEnd(ctx)
	}
	return ImportRepeat, err
}

// checkNoEarlierOverwrite fails if an overwrite whose batches are unknown may have written these rows.
func (i *importer) checkNoEarlierOverwrite(ctx context.Context) error {
	if isStarted, err := i.hasOutcome(ctx, i.getRowsStartMarker()); err != nil {
		return err
	} else if isStarted {
		return ErrCannotResume
	}
	return i.checkNoFormat1Overwrite(ctx)
}

func (i *importer) writeRows(ctx context.Context, source *Source) error {
	if err := visitBatches(ctx, source, i.client.GetShardCount(), i.batchPrefix, i.writeBatch); err != nil {
		return err
	}
	return i.markEnd(ctx)
}

// visitBatches calls visit concurrently for the batches of source, which are the same in every call.
func visitBatches(ctx context.Context, source *Source, shardCount int, batchPrefix string, visit func(context.Context, *importBatch) error) error {
	var chunkCount atomic.Int64
	err := source.visitChunks(ctx, chunkWorkerCount, func(ctx context.Context, reader *rowfile.Reader, chunk rowfile.Chunk) error {
		if xxhash.Sum64(chunk.GetText()) != source.chunkHashes[chunk.Index] {
			return errFileChanged
		}
		chunkCount.Add(1)
		return visitChunkBatches(ctx, reader, chunk, shardCount, batchPrefix, visit)
	})
	if err == nil && chunkCount.Load() != int64(len(source.chunkHashes)) {
		return errFileChanged
	}
	return err
}

func visitChunkBatches(ctx context.Context, reader *rowfile.Reader, chunk rowfile.Chunk, shardCount int, batchPrefix string, visit func(context.Context, *importBatch) error) error {
	shardRecords := make([][]rowfile.Record, shardCount)
	err := reader.ParseChunk(chunk, func(record *rowfile.Record) error {
		shard := keyspace.Map{ShardCount: shardCount}.GetShard(record.Operation.Key)
		shardRecords[shard] = append(shardRecords[shard], *record)
		return nil
	})
	if err != nil {
		return err
	}
	shards, ctx := errgroup.WithContext(ctx)
	for shard, records := range shardRecords {
		shards.Go(func() error {
			for start := 0; start < len(records); {
				end := start + getBatchLength(records[start:])
				name := formatBatchName(batchPrefix, chunk.Index, start)
				if err := visit(ctx, &importBatch{shard: keyspace.ShardID(shard), name: name, records: records[start:end]}); err != nil {
					return err
				}
				start = end
			}
			return nil
		})
	}
	return shards.Wait()
}

// getBatchLength returns how many of records fit in one batch.
func getBatchLength(records []rowfile.Record) int {
	length, byteCount := 0, 0
	for length < min(len(records), defaultBatchRowCount) && byteCount < maxBatchBytes {
		byteCount += len(records[length].Operation.Key) + len(records[length].Operation.Value)
		length++
	}
	return length
}

// writeBatch commits the records of b that no earlier call has committed.
func (i *importer) writeBatch(ctx context.Context, b *importBatch) error {
	if isFinished, err := i.isBatchFinished(ctx, b); err != nil {
		return err
	} else if isFinished {
		i.addResult(ImportResult{ResumedCount: len(b.records)})
		return nil
	}
	if i.result.Kind == ImportResume && i.options.Overwrite {
		if outcome, err := i.readOutcome(ctx, i.getSplitMarker(b)); err != nil {
			return err
		} else if outcome.Status == kv.StatusCommitted {
			return i.writeHalves(ctx, b)
		}
	}
	return i.commitBatch(ctx, b)
}

// commitBatch drops the records of all existing rows and tries again, if a row exists and must be kept.
func (i *importer) commitBatch(ctx context.Context, b *importBatch) error {
	records, isContended := b.records, false
	for attempt := 0; ; attempt++ {
		outcome, err := i.commitRecords(ctx, i.tags[b.shard]+b.formatAttemptName(attempt), records, isContended)
		// An earlier call may have found other rows to exist.
		if mismatch, isMismatch := errors.AsType[*client.MismatchError](err); isMismatch {
			outcome, err = mismatch.Outcome, nil
			outcome.IsDuplicate = true
		}
		switch {
		// The existing rows exceed kv.MaxReadBytes, so one transaction cannot lock them.
		case isContended && errors.Is(err, kv.ErrInvalid) && len(records) > 1:
			return i.writeHalves(ctx, b)
		case err != nil:
			return err
		// In a new import, a duplicate only means that the client had to send the batch twice.
		case outcome.Status == kv.StatusCommitted && outcome.IsDuplicate && i.result.Kind == ImportResume:
			i.addResult(ImportResult{ResumedCount: len(b.records)})
			return nil
		case outcome.Status == kv.StatusCommitted:
			i.addResult(ImportResult{WrittenCount: len(records), KeptCount: len(b.records) - len(records)})
			return nil
		case !i.options.Overwrite:
			if records, err = i.selectAbsent(ctx, records); err != nil {
				return err
			}
		// After the rejection of an earlier call, the operator may have changed the bound.
		// Any other reason is that of a guard, whose row the next attempt reads again.
		case !outcome.IsDuplicate && (outcome.Failure.Reason == kv.FailureBelowMinimum || outcome.Failure.Reason == kv.FailureAboveMaximum):
			return fmt.Errorf("key %q was rejected with %v: change its bounds first", outcome.Failure.Key, outcome.Failure.Reason)
		case i.keepsDefinitions() && slices.ContainsFunc(records, func(record rowfile.Record) bool {
			return record.Operation.Key == outcome.Failure.Key && record.Operation.Kind == kv.OperationPut
		}):
			isContended = true
		}
	}
}

// writeHalves replaces b by two batches. It first records that, so that a resume looks for those.
func (i *importer) writeHalves(ctx context.Context, b *importBatch) error {
	if _, err := i.commitUntilFinal(ctx, i.getSplitMarker(b), nil); err != nil {
		return err
	}
	middle := len(b.records) / 2
	if err := i.writeBatch(ctx, &importBatch{shard: b.shard, name: b.name + "a", records: b.records[:middle]}); err != nil {
		return err
	}
	return i.writeBatch(ctx, &importBatch{shard: b.shard, name: b.name + "b", records: b.records[middle:]})
}

func (i *importer) getSplitMarker(b *importBatch) string { return i.tags[b.shard] + b.name + "-split" }

// commitRecords makes one attempt. With isContended, the guard of a bytes row has failed before, and would do so for as
// long as other clients write those rows. So a transaction reads them instead, which locks them after a conflict.
func (i *importer) commitRecords(ctx context.Context, transactionID string, records []rowfile.Record, isContended bool) (kv.Outcome, error) {
	var rows []kv.Row
	var err error
	if i.keepsDefinitions() {
		if rows, err = i.readRows(ctx, records); err != nil {
			return kv.Outcome{}, err
		}
	}
	operations, err := i.buildOperations(records, rows)
	if err != nil {
		return kv.Outcome{}, err
	}
	if !isContended {
		return i.commitUntilFinal(ctx, transactionID, operations)
	}
	lockedKeys := map[string]bool{}
	for index := range records {
		if put := &records[index].Operation; put.Kind == kv.OperationPut {
			lockedKeys[put.Key] = true
		}
	}
	readKeys := slices.Sorted(maps.Keys(lockedKeys))
	operations = slices.DeleteFunc(operations, func(operation kv.Operation) bool {
		return operation.Kind != kv.OperationPut && lockedKeys[operation.Key]
	})
	return runUntilFinal(ctx, transactionID, func(ctx context.Context) (kv.Outcome, error) {
		return i.client.Transact(ctx, transactionID, func(txn *client.Txn) error {
			txn.SetFingerprint(transactionID)
			rows, err := txn.GetMany(readKeys...)
			if index := slices.IndexFunc(rows, func(row kv.Row) bool { return row.Kind == kv.RowCounter }); err == nil && index >= 0 {
				err = buildKindChangeError(readKeys[index])
			}
			if err == nil {
				txn.Write(operations...)
			}
			return err
		})
	})
}

func buildKindChangeError(key string) error {
	return fmt.Errorf("key %q has become a row of the other kind during the import: delete the row, or pass --redefine", key)
}

// isBatchFinished reports whether the interrupted import that this call resumes has committed b.
func (i *importer) isBatchFinished(ctx context.Context, b *importBatch) (bool, error) {
	for attempt := 0; i.result.Kind == ImportResume; attempt++ {
		outcome, err := i.readOutcome(ctx, i.tags[b.shard]+b.formatAttemptName(attempt))
		if err != nil || outcome.Status != kv.StatusRejected {
			return outcome.Status == kv.StatusCommitted, err
		}
	}
	return false, nil
}

func (i *importer) readOutcome(ctx context.Context, transactionID string) (kv.Outcome, error) {
	return readUntilAnswered(ctx, func(ctx context.Context) (kv.Outcome, error) { return i.client.GetOutcome(ctx, transactionID) })
}

func (i *importer) hasNewID() bool { return i.options.ID != "" && !i.isIDReused }

func (i *importer) keepsDefinitions() bool { return i.options.Overwrite && !i.options.Redefine }

// buildOperations needs the current rows of records only if keepsDefinitions is true.
func (i *importer) buildOperations(records []rowfile.Record, rows []kv.Row) ([]kv.Operation, error) {
	operations := make([]kv.Operation, 0, 2*len(records))
	for index := range records {
		put := i.buildPut(&records[index])
		switch {
		case !i.options.Overwrite, i.keepsDefinitions() && !rows[index].Exists():
			operations = append(operations, kv.CheckAbsent(put.Key))
		case !i.keepsDefinitions():
		case (rows[index].Kind == kv.RowCounter) != (put.Kind == kv.OperationPutCounter):
			return nil, fmt.Errorf("line %d: %w", records[index].Line, buildKindChangeError(put.Key))
		case put.Kind == kv.OperationPutCounter:
			operations = append(operations, BuildCounterGuard(put.Key))
		default:
			operations = append(operations, kv.CheckVersion(put.Key, rows[index].Version))
		}
		operations = append(operations, put)
	}
	return operations, nil
}

func (i *importer) buildPut(record *rowfile.Record) kv.Operation {
	put := record.Operation
	if put.Kind == kv.OperationPutCounter && i.keepsDefinitions() {
		put.KeepsMin, put.KeepsMax = !record.HasMin, !record.HasMax
	}
	return put
}

// selectAbsent returns the records whose rows do not exist.
func (i *importer) selectAbsent(ctx context.Context, records []rowfile.Record) (absent []rowfile.Record, _ error) {
	rows, err := i.readRows(ctx, records)
	if err != nil {
		return nil, err
	}
	for index, row := range rows {
		if !row.Exists() {
			absent = append(absent, records[index])
		}
	}
	return absent, nil
}

// readRows returns the current row of each record. It halves a read whose values exceed kv.MaxReadBytes.
func (i *importer) readRows(ctx context.Context, records []rowfile.Record) ([]kv.Row, error) {
	if len(records) == 0 {
		return nil, nil
	}
	keys := make([]string, len(records))
	for index := range records {
		keys[index] = records[index].Operation.Key
	}
	result, err := readUntilAnswered(ctx, func(ctx context.Context) (client.ReadResult, error) { return i.client.Read(ctx, keys...) })
	if errors.Is(err, kv.ErrInvalid) && len(records) > 1 {
		firstHalf, firstErr := i.readRows(ctx, records[:len(records)/2])
		secondHalf, secondErr := i.readRows(ctx, records[len(records)/2:])
		return append(firstHalf, secondHalf...), errors.Join(firstErr, secondErr)
	}
	return result.Rows, err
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
