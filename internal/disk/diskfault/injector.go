// Package diskfault injects disk faults through a file system wrapper, which the log and the store
// of a node share. It exists in a node only under --enable-fault-injection.
package diskfault

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Faults is the complete set of persistent disk faults. The zero value is none.
type Faults struct {
	// SyncDelay is added to each sync. A delayed sync resumes when the faults change.
	SyncDelay time.Duration `json:"sync_delay,omitempty"`
	// SyncDelayInterval, if above 1, delays only one sync in that many.
	SyncDelayInterval uint64 `json:"sync_delay_interval,omitempty"`
	// IsFull fails each write and each file creation with ENOSPC.
	IsFull bool `json:"is_full,omitempty"`
}

// Evidence counts the operations that Faults affected.
type Evidence struct {
	DelayedSyncs uint64 `json:"delayed_syncs"`
	FailedWrites uint64 `json:"failed_writes"`
}

// faultPeriod is one setting of the faults. ended closes when another replaces it.
type faultPeriod struct {
	Faults
	ended chan struct{}
}

// Injector is a vfs.FS that applies the current faults to another one. Any goroutine may use it.
type Injector struct {
	vfs.FS

	period                                atomic.Pointer[faultPeriod]
	syncCount, delayedSyncs, failedWrites atomic.Uint64

	// power is read-locked during each change to the disk. CutPower locks it permanently.
	power         sync.RWMutex
	isLosingPower atomic.Bool
	unsynced      unsyncedChanges
}

// NewInjector returns an injector without faults.
func NewInjector(fs vfs.FS) *Injector {
	injector := &Injector{FS: fs, unsynced: unsyncedChanges{files: map[string]*fileChanges{}}}
	injector.period.Store(&faultPeriod{ended: make(chan struct{})})
	return injector
}

// SetFaults replaces the faults.
func (i *Injector) SetFaults(faults Faults) {
	if i.period.Load().Faults != faults {
		close(i.period.Swap(&faultPeriod{Faults: faults, ended: make(chan struct{})}).ended)
	}
}

// GetEvidence returns the counters.
func (i *Injector) GetEvidence() Evidence {
	return Evidence{DelayedSyncs: i.delayedSyncs.Load(), FailedWrites: i.failedWrites.Load()}
}

// runChange runs an operation that modifies the disk. It never returns after CutPower.
func (i *Injector) runChange(operation func() error) error {
	i.power.RLock()
	defer i.power.RUnlock()
	return operation()
}

// runAllocation is runChange for an operation that needs free space.
func (i *Injector) runAllocation(operation func() error) error {
	if i.period.Load().IsFull {
		i.failedWrites.Add(1)
		return syscall.ENOSPC
	}
	return i.runChange(operation)
}

// runSync is runChange for an operation that makes earlier ones durable.
func (i *Injector) runSync(operation func() error) error {
	period := i.period.Load()
	if period.SyncDelay > 0 && i.syncCount.Add(1)%max(period.SyncDelayInterval, 1) == 0 {
		i.delayedSyncs.Add(1)
		select {
		case <-time.After(period.SyncDelay):
		case <-period.ended:
		}
	}
	if i.isLosingPower.Load() {
		select {}
	}
	return i.runChange(operation)
}
