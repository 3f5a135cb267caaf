package diskfault

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// AIOObserver applies a power loss to the AIO writes of one descriptor, which bypass the file system
// wrapper. A completed write counts as synced only if the kernel reports O_DSYNC for the descriptor,
// as under gVisor, which ignores the flags of a single write. At most one write may be in flight.
type AIOObserver struct {
	injector      *Injector
	changes       *fileChanges
	isSynchronous bool
	// earlierOverwrites is changes.overwrites without the write in flight.
	earlierOverwrites *[]byteRange
}

// ObserveAIO returns the observer of descriptor, which refers to path. path must be open for writing
// through the injector too.
func (i *Injector) ObserveAIO(path string, descriptor uintptr) (*AIOObserver, error) {
	changes := i.unsynced.findFile(path)
	if changes == nil {
		return nil, fmt.Errorf("observe AIO writes to %s: the file was not opened through the injector", path)
	}
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	if err != nil {
		return nil, fmt.Errorf("observe AIO writes to %s: read the flags of descriptor %d: %w", path, descriptor, err)
	}
	return &AIOObserver{injector: i, changes: changes, isSynchronous: flags&unix.O_DSYNC != 0}, nil
}

// BeginWrite records a write as unsynced. It returns false during a fault and after CutPower has
// discarded the unsynced writes. The caller must then write through the injector, which fails or blocks.
func (o *AIOObserver) BeginWrite(data []byte, offset int64) (isAllowed bool) {
	if o.injector.period.Load().Faults != (Faults{}) || !o.injector.power.TryRLock() {
		return false
	}
	defer o.injector.power.RUnlock()
	o.earlierOverwrites = o.changes.overwrites.Load()
	o.changes.recordOverwrite(data, offset)
	return true
}

// EndWrite records the completion of the write. Once CutPower has begun, no sync completes: it then
// returns false for a synchronous write, which the caller must not treat as complete.
func (o *AIOObserver) EndWrite() (isReported bool) {
	if !o.injector.power.TryRLock() {
		return false
	}
	defer o.injector.power.RUnlock()
	if !o.isSynchronous {
		return true
	}
	if o.injector.isLosingPower.Load() {
		return false
	}
	o.changes.overwrites.Store(o.earlierOverwrites)
	return true
}
