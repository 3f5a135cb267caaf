package node

import (
	"cmp"
	"errors"
	"sync"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func isCorruption(err error) bool {
	return errors.Is(err, wal.ErrCorrupt) || errors.Is(err, storage.ErrCorrupt) || errors.Is(err, replica.ErrCorrupt) || errors.Is(err, replica.ErrRowsDiverged)
}

// damagedPart is what a repair must replace. The log is never replaced without the store.
type damagedPart uint8

const (
	damagedRows damagedPart = iota
	damagedLog
	damagedTables
	damagedPartCount
)

// damageRecord has the damage that awaits a repair, whichever read has found it. It outlasts an event loop, and any goroutine may use it.
type damageRecord struct {
	// reports receives a signal for each report.
	reports chan struct{}

	mutex sync.Mutex
	// causes has the first error of each part, or "", and reportCounts counts all of them.
	causes       [damagedPartCount]string
	reportCounts [damagedPartCount]uint64
	waitReason   string
	isRepairing  bool
}

// reportDamage requires isCorruption(err). It does not block.
func (d *damageRecord) reportDamage(err error) {
	part := damagedTables
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, replica.ErrCorrupt) {
		part = damagedLog
	} else if errors.Is(err, replica.ErrRowsDiverged) {
		part = damagedRows
	}
	cause := fileutil.ResolveDescriptorPaths(err.Error())
	d.mutex.Lock()
	d.causes[part] = cmp.Or(d.causes[part], cause)
	d.reportCounts[part]++
	d.mutex.Unlock()
	select {
	case d.reports <- struct{}{}:
	default:
	}
}

// beginVerification returns the function to call if all files of part prove intact. That forgets its damage, unless more was reported meanwhile.
func (d *damageRecord) beginVerification(part damagedPart) (confirmIntact func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	reportCount := d.reportCounts[part]
	return func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.reportCounts[part] == reportCount {
			d.causes[part] = ""
		}
	}
}

// clearDamage follows a quarantine.
func (d *damageRecord) clearDamage() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.causes, d.waitReason, d.isRepairing = [damagedPartCount]string{}, "", false
}

func (d *damageRecord) getDamage() replica.Damage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case d.causes[damagedRows] != "":
		return replica.DamageWrongRows
	case cmp.Or(d.causes[:]...) != "":
		return replica.DamageUnreadable
	}
	return replica.DamageNone
}

// describeDamage returns the cause of the worst damage, or "", and whether the log has any.
func (d *damageRecord) describeDamage() (cause string, isLogDamaged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return cmp.Or(d.causes[:]...), d.causes[damagedLog] != ""
}

// setProgress reports whether waitReason is new.
func (d *damageRecord) setProgress(isRepairing bool, waitReason string) (hasChanged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	hasChanged = waitReason != d.waitReason
	d.isRepairing, d.waitReason = isRepairing, waitReason
	return hasChanged
}

// endAnnouncement withdraws the announcement of a repair that has discarded nothing.
func (d *damageRecord) endAnnouncement() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isRepairing = false
}

// describeRepair completes status. A node that is about to stop is not ready, so nothing that stops a replica relies on it.
func (d *damageRecord) describeRepair(status *admin.Status) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	cause := cmp.Or(d.causes[:]...)
	if cause != "" && d.waitReason != "" {
		cause += "; its repair waits: " + d.waitReason
	}
	status.FileScrub.Damage, status.FileScrub.IsRepairing = cause, d.isRepairing
	if d.isRepairing {
		status.SetUnready("the node is about to replace its damaged files")
	} else if cause != "" && !status.HasOpenedFiles {
		status.Reason = cause
	}
}
