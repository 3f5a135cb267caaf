package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func TestCopyNeedsItsSizeAndAReserve(t *testing.T) {
	const mebibyte = 1 << 20
	for name, test := range map[string]struct {
		copyBytes, availableBytes, totalBytes uint64
		isAllowed                             bool
	}{
		"larger than the free space":  {130, 90, 600, false},
		"leaves less than a reserve":  {130, 150, 600, false},
		"leaves a twentieth":          {130, 160, 600, true},
		"small on an almost full one": {1, 2, 100_000, true},
		"unknown usage":               {130, 0, 0, true},
	} {
		usage := vfs.DiskUsage{AvailBytes: test.availableBytes * mebibyte, TotalBytes: test.totalBytes * mebibyte}
		if err := checkSpaceForCopy(test.copyBytes*mebibyte, usage, "data"); (err == nil) != test.isAllowed {
			t.Errorf("%s: the error is %v, expected isAllowed %t", name, err, test.isAllowed)
		}
	}
}

func TestVerificationClearsOnlyEarlierDamageOfItsPart(t *testing.T) {
	var record damageRecord
	confirmTables := record.beginVerification(damagedTables)
	record.reportDamage(storage.ErrCorrupt)
	record.reportDamage(wal.ErrCorrupt)
	confirmTables()
	record.beginVerification(damagedLog)()
	if cause, isLogDamaged := record.describeDamage(); cause != storage.ErrCorrupt.Error() || isLogDamaged {
		t.Errorf("the cause is %q and isLogDamaged %t, expected only damaged tables", cause, isLogDamaged)
	}
	record.reportDamage(replica.ErrRowsDiverged)
	if record.beginVerification(damagedTables)(); record.getDamage() != replica.DamageWrongRows {
		t.Errorf("the damage is %d, expected wrong rows", record.getDamage())
	}
}

func TestAnnouncedRepairMakesANodeUnavailable(t *testing.T) {
	for _, isRepairing := range []bool{false, true} {
		var record damageRecord
		record.reportDamage(storage.ErrCorrupt)
		record.setProgress(isRepairing, "")
		status := admin.Status{HasOpenedFiles: true, Status: replica.Status{IsReady: true, HasRejoined: true}}
		if record.describeRepair(&status); status.IsReady == isRepairing || (status.CheckAvailable() != nil) != isRepairing {
			t.Errorf("isRepairing %t: IsReady is %t, and CheckAvailable returns %v", isRepairing, status.IsReady, status.CheckAvailable())
		}
	}
}
