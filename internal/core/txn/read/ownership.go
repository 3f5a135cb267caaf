package read

import (
	"cmp"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// RefuseFrozenRequests ends the fetches that hold or await the lock of a frozen key. The caller must dispatch the lock table's events.
func (r *Reader) RefuseFrozenRequests() {
	visitFetchesInReverse(r.fetches, func(f *fetch) {
		if r.AreOwnKeys(f.keys) {
			return
		}
		if f.locks.IsWaiting() {
			r.SendWrongShard(f.replyTo)
		}
		f.removeFetch()
	})
}

// GetScanSlots returns the slots whose rows request selects.
func GetScanSlots(e *env.Environment, request *wire.ScanRequest) *keyspace.SlotSet {
	return cmp.Or(request.Slots, e.InitialSlots)
}

// ownsPage includes frozen slots, whose rows are current until their release.
func (s *Scanner) ownsPage(selection *rowstore.Range) bool {
	return s.OwnedSlots.ContainsSlots(selection.Slots) || mutation.IsActive("scan-ignores-ownership")
}
