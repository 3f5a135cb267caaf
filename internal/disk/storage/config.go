package storage

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The default and the bounds of Options.MemoryBytes.
const (
	DefaultMemoryBytes = 88 << 20
	MinMemoryBytes     = 256 << 10
	MaxMemoryBytes     = 64 << 30
)

// MinOpenTableCount is the least capacity of Pebble's file cache.
const MinOpenTableCount = 64

const (
	// maxBufferBytes bounds a write buffer, and with it the log that a restart applies again.
	maxBufferBytes = 64 << 20
	// maxBlockCacheBytes holds the index blocks, and the filters of the tables in level 0. The
	// operating system caches the rest.
	maxBlockCacheBytes = 64 << 20
)

// Options are the tunable settings of a DiskStore. The zero value selects the defaults.
type Options struct {
	// MemoryBytes is the total of the row cache, the write buffers, the key filter and the block
	// cache. It is a bound: each of them takes memory as its data grows. A node replaces 0 by its
	// share of the host's memory.
	MemoryBytes int `yaml:"memory_bytes"`
	// RewriteInterval, unless it is 0, is the period at which all tables are rewritten without their deleted data.
	RewriteInterval time.Duration `derived:"erasure_time"`
}

// memoryBudget divides Options.MemoryBytes.
type memoryBudget struct {
	totalBytes int
	// bufferBytes is the highest record capacity of each of the two write buffers.
	bufferBytes                           int
	cacheBytes, blockCacheBytes           int
	clientFilterBytes, outcomeFilterBytes int
}

func (o Options) getMemoryBudget() (memoryBudget, error) {
	total := cmp.Or(o.MemoryBytes, DefaultMemoryBytes)
	if total < MinMemoryBytes || total > MaxMemoryBytes {
		return memoryBudget{}, fmt.Errorf("storage memory is %d bytes, expected %d to %d", total, MinMemoryBytes, MaxMemoryBytes)
	}
	return divideMemory(total), nil
}

func divideMemory(total int) memoryBudget {
	budget := memoryBudget{
		totalBytes:         total,
		bufferBytes:        min(total*14/100, maxBufferBytes),
		clientFilterBytes:  total * 6 / 100,
		outcomeFilterBytes: total * 8 / 100,
		blockCacheBytes:    min(total*14/100, maxBlockCacheBytes),
	}
	budget.cacheBytes = total - 2*getBufferMemoryBytes(budget.bufferBytes) - budget.clientFilterBytes - budget.outcomeFilterBytes - budget.blockCacheBytes
	return budget
}

// Config describes a DiskStore.
type Config struct {
	// FS is the file system. Nil selects vfs.Default.
	FS vfs.FS
	// Directory holds the files of the store and nothing else. Open creates it if necessary, in a
	// parent directory that is already durable.
	Directory string
	// Identity names the cluster and the replica. Open refuses a store with another identity.
	Identity string
	Options  Options
	// MaxOpenTableCount limits the tables that stay open for reading. It is 0, which selects 1,000, or
	// at least MinOpenTableCount.
	MaxOpenTableCount int
	// WarmupBytesPerSecond limits the rows that a warm-up reads while no lookup waits for it. 0 sets no limit.
	WarmupBytesPerSecond int
	// Logger receives background events. Nil discards them.
	Logger *slog.Logger
	// Wake, if set, is called from any goroutine when Poll has work, or when the result of
	// StateTransferWriter.CanWrite or IsStaged may have changed. It must not block.
	Wake func()
	// ReserveProcessors, if set, receives the number of goroutines that read for the caller, whenever a read begins.
	ReserveProcessors func(workerCount int)
	// OnFatal is called from any goroutine, possibly more than once, after an I/O error or on
	// corruption. The error wraps ErrCorrupt, or the cause such as syscall.ENOSPC. It should end
	// the process, and nil selects a panic. If it returns, a failed read or install panics, and
	// failed background work never completes. After ErrManifestFailure the goroutine that calls the
	// store may be blocked, so another must end the process.
	OnFatal func(err error)
	// OnDamage, if set, replaces OnFatal for an ErrCorrupt of work that no request waits for: a warm-up, a compaction, a state
	// transfer, a digest or an optional page. That work is abandoned, and the store stays usable. Any goroutine may call it, and it must not block.
	OnDamage func(err error)

	// maxSmallTableCount replaces defaultMaxSmallTableCount in tests.
	maxSmallTableCount int
}

func (c Config) applyDefaults() Config {
	c.maxSmallTableCount = cmp.Or(c.maxSmallTableCount, defaultMaxSmallTableCount)
	if c.FS == nil {
		c.FS = vfs.Default
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.Wake == nil {
		c.Wake = func() {}
	}
	if c.ReserveProcessors == nil {
		c.ReserveProcessors = func(int) {}
	}
	if c.OnFatal == nil {
		c.OnFatal = func(err error) { panic(err) }
	}
	return c
}
