package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/disk/readretry"
	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

// Every checkpoint adds one sublevel to Pebble's level 0, and a compaction merges many of them at
// once. More sublevels lower the write amplification and slow down reads from disk.
const (
	// Compaction starts at a random sublevel count in this range, so that the stores on one
	// machine do not compact at the same time.
	minCompactionSublevelCount = 9
	maxCompactionSublevelCount = 14
	// unpacedSublevelCount is the count from which compactions no longer pause.
	unpacedSublevelCount = 40
	// maxSublevelCount is the count at which checkpoints wait for compaction. The write limit keeps a leader below it.
	maxSublevelCount = 48
	// maxLevel0TableCount also starts a compaction. It allows for the small tables of rows that arrived just too late
	// to be appended, which stay in level 0 until the store has baseLevelBytes.
	maxLevel0TableCount = 4000
)

const (
	// pebbleFormat is the last with row-oriented tables, which are faster to write than columnar ones.
	pebbleFormat = pebble.FormatFlushableIngestExcises
	// memtableBytes is small because all writes are ingested.
	memtableBytes = 64 << 10
	// This size and the following ones are those before compression, which leaves a quarter to two thirds.
	blockBytes = 4 << 10
	// seldomReadBlockBytes is for the checkpoints without a filter. Larger blocks take less CPU time to write.
	seldomReadBlockBytes = 16 << 10
	targetFileBytes      = 64 << 20
	baseLevelBytes       = 256 << 20
)

// indexCompression leaves the data blocks to package tablefile.
var indexCompression = sstable.CompressionProfile{
	Name: "SnappyIndex", DataBlocks: sstable.NoCompression.DataBlocks, ValueBlocks: sstable.NoCompression.ValueBlocks,
	OtherBlocks: sstable.SnappyCompression.OtherBlocks, MinReductionPercent: sstable.SnappyCompression.MinReductionPercent,
}

// tableFilterPolicy lets a lookup skip the checkpoints that lack its key. A store writes these filters only if it
// exceeds its memory, or if its orders and outcomes are not appended. Compacted tables have none, because a filter is read whole, and
// theirs would not fit in the block cache.
const tableFilterPolicy = bloom.FilterPolicy(10)

const (
	directoryMode         = 0o700
	databaseDirectoryName = "tables"
)

func (s *DiskStore) getDatabaseDirectory() string {
	return s.config.FS.PathJoin(s.config.Directory, databaseDirectoryName)
}

func (s *DiskStore) getStagingDirectory() string {
	return s.config.FS.PathJoin(s.config.Directory, "staging")
}

// openDatabase opens Pebble, reads the checkpoint and removes the tables that a crash left staged.
func (s *DiskStore) openDatabase() error {
	if err := s.createDirectory(); err != nil {
		return err
	}
	// Staged tables may be what fills the disk.
	if err := s.config.FS.RemoveAll(s.getStagingDirectory()); err != nil {
		return err
	}
	if err := s.checkFreeSpace(); err != nil {
		return err
	}
	scheduler := newCompactionScheduler()
	options := s.getDatabaseOptions(scheduler)
	// Without its manifest marker, Pebble would create a new database and delete the tables.
	names, _ := s.config.FS.List(s.getDatabaseDirectory()) // Pebble reports any error but that of an absent directory.
	options.ErrorIfNotExists = slices.ContainsFunc(names, tablefile.IsTable)
	s.abandoned, s.markAbandoned = context.WithCancelCause(context.Background())
	var database *pebble.DB
	err := s.runUnlessAbandoned(func() (err error) {
		options.Cache = pebble.NewCache(options.CacheSize)
		defer options.Cache.Unref() // The database has its own reference.
		database, err = pebble.Open(s.getDatabaseDirectory(), options)
		return err
	})
	if err != nil {
		return classifyOpenError(err)
	}
	s.database, s.tableOptions = database, options.MakeWriterOptions(0, database.TableFormat())
	s.blockCache = options.Cache
	scheduler.startCompactions()
	iterator, err := database.NewIter(nil)
	if err == nil {
		s.checkpoint, err = readCheckpoint(iterator, s.config.Identity)
		err = errors.Join(err, iterator.Close())
	}
	if err == nil {
		err = s.config.FS.MkdirAll(s.getStagingDirectory(), directoryMode)
	}
	if err != nil {
		s.cancel()
		return errors.Join(err, s.runUnlessAbandoned(database.Close))
	}
	return nil
}

func (s *DiskStore) createDirectory() error {
	if _, err := s.config.FS.Stat(s.getDatabaseDirectory()); err == nil {
		return nil
	}
	if err := s.config.FS.MkdirAll(s.config.Directory, directoryMode); err != nil {
		return err
	}
	parent, err := s.config.FS.OpenDir(s.config.FS.PathDir(s.config.Directory))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}

// checkFreeSpace fails on a full disk. Pebble writes its manifest at every Open, and a failure
// of that cannot be retried in this process.
func (s *DiskStore) checkFreeSpace() error {
	const probeBytes = 256 << 10
	path := s.config.FS.PathJoin(s.config.Directory, "space-probe")
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeBytes))
	return errors.Join(err, file.Close(), s.config.FS.Remove(path))
}

// classifyOpenError marks the errors of pebble.Open that report damage. Pebble leaves many of them
// unmarked, such as a table of the wrong size, so any error without another known cause counts.
func classifyOpenError(err error) error {
	var (
		errno     syscall.Errno
		pathError *fs.PathError
	)
	switch {
	case errors.Is(err, ErrManifestFailure), errors.As(err, &errno), errors.As(err, &pathError), strings.Contains(err.Error(), "lock held"):
		return err
	case strings.Contains(err.Error(), "unknown format major version"):
		return fmt.Errorf("%w: %w", ErrIncompatible, err)
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func (s *DiskStore) getDatabaseOptions(scheduler pebble.CompactionScheduler) *pebble.Options {
	compactionSublevelCount := minCompactionSublevelCount + rand.IntN(maxCompactionSublevelCount-minCompactionSublevelCount+1)
	options := &pebble.Options{
		FS:                 &checkedFS{FS: tablefile.FS{FS: &pacedFS{FS: readretry.FS{FS: s.config.FS, CorruptionErr: ErrCorrupt}, pacer: s.newCompactionPacer()}}, abandonDatabase: s.abandonDatabase},
		FormatMajorVersion: pebbleFormat,
		DisableWAL:         true,
		DisableTableStats:  true,
		CacheSize:          int64(s.memory.blockCacheBytes),
		MaxOpenFiles:       s.config.MaxOpenTableCount,
		Filters:            map[string]pebble.FilterPolicy{tableFilterPolicy.Name(): tableFilterPolicy},
		// The pacer starts the writeback, and a sync would complete a table.
		BytesPerSync: math.MaxInt,
		MemTableSize: memtableBytes,
		// Pebble compares this threshold with twice the sublevel count.
		L0CompactionThreshold:     2 * compactionSublevelCount,
		L0CompactionFileThreshold: maxLevel0TableCount,
		L0StopWritesThreshold:     2 * maxSublevelCount,
		LBaseMaxBytes:             baseLevelBytes,
		FlushSplitBytes:           targetFileBytes,
		Logger:                    pebbleLogger{logger: s.config.Logger, onFatal: s.abandonDatabase},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if s.ctx.Err() == nil && s.tolerateDamage("compact tables", err) != nil {
					s.config.OnFatal(s.describeError("compact tables", err))
				}
			},
			CompactionBegin: s.limiter.debt.recordBegin,
			CompactionEnd: func(info pebble.CompactionInfo) {
				s.limiter.debt.recordEnd(info)
				s.requestTableMetrics()
			},
			TableIngested: func(pebble.TableIngestInfo) { s.requestTableMetrics() },
			// The default ends the process. With a handler, the read returns the error instead.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
	}
	if s.config.Options.RewriteInterval > 0 {
		// The manifest has the first and last key of former tables. Pebble now replaces it whenever that
		// halves it, and keeps one predecessor.
		options.MaxManifestFileSize = 1
	}
	for level := range options.Levels {
		options.TargetFileSizes[level] = targetFileBytes
		options.Levels[level].BlockSize = blockBytes
		options.Levels[level].BlockRestartInterval = tablefile.RestartInterval
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return &indexCompression }
	}
	// By default a sequential read opens its table a second time, so a compaction of maxSublevelCount would exceed MinOpenTableCount.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.SysReadahead, objstorageprovider.SysReadahead)
	// A flushable ingestion is not durable without Pebble's own log.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// An appended range belongs in the last level, even if a table there has keys on both sides of it.
	options.Experimental.IngestSplit = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.FileCacheShards = 1
	options.Experimental.CompactionScheduler = scheduler
	options.EnsureDefaults()
	return options
}

// getSublevelCount may be called on any goroutine.
func (s *DiskStore) getSublevelCount() int {
	return int(s.database.Metrics().Levels[0].Sublevels)
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct {
	logger *slog.Logger
	// onFatal does not return.
	onFatal func(err error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf keeps the errors among arguments in the chain, so that the callback can detect ENOSPC.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError {
			err = errors.Join(err, cause)
		}
	}
	l.onFatal(err)
}
