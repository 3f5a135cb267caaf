package storage

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultMemoryBytes is the default of Options.MemoryBytes.
const DefaultMemoryBytes = 104 << 20

// Options are the tunable settings of a DiskStore. The zero value selects the defaults.
type Options struct {
	// MemoryBytes is the total of the row cache, the write buffers, the key filter and the block
	// cache. The default keeps about 900,000 counters resident.
	MemoryBytes int `yaml:"memory_bytes"`
}

// Config describes a DiskStore.
type Config struct {
	// FS is the file system. Nil selects vfs.Default.
	FS vfs.FS
	// Directory holds the files of the store and nothing else. Open creates it if necessary.
	Directory string
	// Identity names the cluster and the replica. Open refuses a store with another identity.
	Identity string
	Options  Options
	// Logger receives background events. Nil discards them.
	Logger *slog.Logger
	// Wake, if set, is called from any goroutine when Poll has work, or when the result of
	// SnapshotWriter.CanWrite or IsStaged may have changed. It must not block.
	Wake func()
	// OnFatal is called from any goroutine, possibly more than once, after an I/O error or on
	// corruption. The error wraps ErrCorrupt, or the cause such as syscall.ENOSPC. It should end
	// the process. If it returns or is nil, a failed read or install panics, and failed background
	// work never completes.
	OnFatal func(err error)
}

// Statistics describes a DiskStore. Counts of events start at Open.
type Statistics struct {
	// CheckpointIndex is the log index of the latest durable checkpoint.
	CheckpointIndex uint64 `json:"checkpoint_index"`
	CheckpointCount uint64 `json:"checkpoint_count"`
	// BufferedBytes is the size of the writes that are not yet durable.
	BufferedBytes  uint64 `json:"buffered_bytes"`
	CachedRowCount uint64 `json:"cached_row_count"`
	EvictionCount  uint64 `json:"eviction_count"`
	// GetCount counts all lookups, and DiskGetCount those that memory could not answer.
	GetCount     uint64 `json:"get_count"`
	DiskGetCount uint64 `json:"disk_get_count"`
	// IsWarm is true once the row cache and the key filter have been loaded from disk.
	IsWarm bool `json:"is_warm"`
	// DiskBytes is the size of the live files.
	DiskBytes uint64 `json:"disk_bytes"`
	// CheckpointBytes and CompactionBytes count the bytes written to tables.
	CheckpointBytes uint64 `json:"checkpoint_bytes"`
	CompactionBytes uint64 `json:"compaction_bytes"`
	// ReadAmplification is the highest number of tables that a lookup on disk reads.
	ReadAmplification uint64 `json:"read_amplification"`
}
