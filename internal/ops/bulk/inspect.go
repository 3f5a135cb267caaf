package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

// chunkWorkerCount is the number of chunks that are processed at once.
const chunkWorkerCount = 8

// Source is an import file whose every record is valid and has a distinct key.
type Source struct {
	input   io.ReadSeeker
	options rowfile.Options
	// fileDigest identifies the text of the chunks and the options. Stored transaction IDs contain
	// it and rowDigest, so neither definition may change.
	fileDigest string
	// rowDigest identifies the set of rows, in any order and format.
	rowDigest uint64
	// boundsDigest identifies the bounds that the file states although they are the defaults, which rowDigest
	// cannot tell from omitted ones. Stored transaction IDs contain it too.
	boundsDigest uint64
	// mayHaveTotal is true if a record has rowfile.Record.MayBeLabel.
	mayHaveTotal bool
	// chunkHashes detect a change of the file after the inspection.
	chunkHashes map[int]uint64
	// RowCount is the number of records, of which CounterCount are counters.
	RowCount, CounterCount int
}

// visitChunks reads the file from its start, and calls visit concurrently. It continues after an error in
// a record, and returns all such errors in a *rowfile.ErrorList.
func (s *Source) visitChunks(ctx context.Context, workerCount int, visit func(context.Context, *rowfile.Reader, rowfile.Chunk) error) error {
	if _, err := s.input.Seek(0, io.SeekStart); err != nil {
		return err
	}
	reader, err := rowfile.NewReader(s.input, s.options)
	if err != nil {
		return err
	}
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	var lineErrors sharedErrorList
	for workerContext.Err() == nil && err == nil {
		var chunk rowfile.Chunk
		if chunk, err = reader.ReadChunk(); err == nil {
			workers.Go(func() error { return lineErrors.addError(visit(workerContext, reader, chunk)) })
		}
	}
	workerErr := workers.Wait()
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return cmp.Or(workerErr, lineErrors.addError(err), ctx.Err(), lineErrors.list.GetError())
}

// sharedErrorList is a rowfile.ErrorList for concurrent use.
type sharedErrorList struct {
	mutex sync.Mutex
	list  rowfile.ErrorList
}

// addError is rowfile.ErrorList.AddError.
func (l *sharedErrorList) addError(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.list.AddError(err)
}

var errEmptyFile = errors.New("the file is empty, like the output of an export that has failed or has found no row")

// Inspect checks a whole file, so that an import with a bad record changes nothing. It needs 8 bytes
// of memory per row.
func Inspect(ctx context.Context, input io.ReadSeeker, options rowfile.Options) (*Source, error) {
	s := &Source{input: input, options: options, chunkHashes: map[int]uint64{}}
	var mutex sync.Mutex
	// Key hashes are partitioned by their top byte, so that they can be sorted in parallel.
	var partitions [256][]uint64
	err := s.visitChunks(ctx, chunkWorkerCount, func(_ context.Context, reader *rowfile.Reader, chunk rowfile.Chunk) error {
		var hashes []uint64
		var encoded []byte
		var rowDigest, boundsDigest uint64
		counterCount, hasLabel := 0, false
		err := reader.ParseChunk(chunk, func(record *rowfile.Record) error {
			hashes = append(hashes, xxhash.Sum64String(record.Operation.Key))
			encoded = format.AppendOperation(encoded[:0], &record.Operation)
			rowDigest, hasLabel = rowDigest+xxhash.Sum64(encoded), hasLabel || record.MayBeLabel
			if record.Operation.Kind == kv.OperationPutCounter {
				counterCount++
			}
			if statesMin, statesMax := getStatedDefaults(record); statesMin || statesMax {
				boundsDigest += xxhash.Sum64(codec.AppendFlags(encoded, statesMin, statesMax))
			}
			return nil
		})
		chunkHash := xxhash.Sum64(chunk.GetText())
		mutex.Lock()
		defer mutex.Unlock()
		for _, hash := range hashes {
			partitions[hash>>56] = append(partitions[hash>>56], hash)
		}
		s.RowCount, s.CounterCount, s.chunkHashes[chunk.Index] = s.RowCount+len(hashes), s.CounterCount+counterCount, chunkHash
		s.rowDigest, s.boundsDigest, s.mayHaveTotal = s.rowDigest+rowDigest, s.boundsDigest+boundsDigest, s.mayHaveTotal || hasLabel
		return err
	})
	// The second pass finds the errors of the first again.
	if err = cmp.Or(s.checkDistinctKeys(ctx, findRepeatedHashes(partitions[:])), err); err != nil {
		return nil, err
	}
	if size, err := input.Seek(0, io.SeekEnd); err != nil || size == 0 {
		return nil, cmp.Or(err, errEmptyFile)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %v", formatOptions(options), s.chunkHashes))
	s.fileDigest = hex.EncodeToString(digest[:12])
	return s, nil
}

// getStatedDefaults reports which bounds record states with their default values.
func getStatedDefaults(record *rowfile.Record) (statesMin, statesMax bool) {
	return record.HasMin && record.Operation.Min == 0, record.HasMax && record.Operation.Max == math.MaxInt64
}

// formatOptions returns the text of format 1 unless options has a field that it lacked.
func formatOptions(options rowfile.Options) string {
	if options.Encoding == "" && options.KeyTemplate == "" && options.Numbers == (rowfile.NumberFormat{}) {
		return fmt.Sprintf("{%v %v %v}", options.Format, options.Columns, options.ChunkBytes)
	}
	return fmt.Sprintf("{%v %v %v %q %q %v}", options.Format, options.Columns, options.ChunkBytes, options.Encoding, options.KeyTemplate, options.Numbers)
}

func findRepeatedHashes(partitions [][]uint64) map[uint64]bool {
	var sorters sync.WaitGroup
	for _, hashes := range partitions {
		sorters.Go(func() { slices.Sort(hashes) })
	}
	sorters.Wait()
	repeated := map[uint64]bool{}
	for _, hashes := range partitions {
		for index := 1; index < len(hashes); index++ {
			if hashes[index] == hashes[index-1] {
				repeated[hashes[index]] = true
			}
		}
	}
	return repeated
}

// checkDistinctKeys compares the keys that have one of repeatedHashes, in the order of the file.
func (s *Source) checkDistinctKeys(ctx context.Context, repeatedHashes map[uint64]bool) error {
	if len(repeatedHashes) == 0 {
		return nil
	}
	firstLines := map[string]int{}
	return s.visitRecords(ctx, func(record *rowfile.Record) error {
		key := record.Operation.Key
		if firstLine, found := firstLines[key]; found {
			return fmt.Errorf("key %q repeats line %d", key, firstLine)
		}
		if repeatedHashes[xxhash.Sum64String(key)] {
			firstLines[key] = record.Line
		}
		return nil
	})
}

// CheckTotals fails with a *rowfile.TotalError if a row may be a spreadsheet's total of others.
func (s *Source) CheckTotals(ctx context.Context) error {
	if !s.mayHaveTotal {
		return nil
	}
	var detector rowfile.TotalDetector
	if err := s.visitRecords(ctx, detector.CheckRecord); err != nil {
		return err
	}
	return detector.CheckEnd()
}

// visitRecords calls visit for one record at a time, in the order of the file.
func (s *Source) visitRecords(ctx context.Context, visit func(*rowfile.Record) error) error {
	return s.visitChunks(ctx, 1, func(ctx context.Context, reader *rowfile.Reader, chunk rowfile.Chunk) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return reader.ParseChunk(chunk, visit)
	})
}
