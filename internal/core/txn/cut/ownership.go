package cut

import (
	"cmp"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/read"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// A cut has each slot in exactly one view. Its client gives all shards one map, each shard verifies its own part of that when
// it is armed, and it abandons the cut if its slots change before the capture. All shards are armed before any captures, so
// at some moment the map was exact.
//
// A release or adoption that is logged but not applied at the capture does no harm. The source logged the release after the
// batch that ended its barrier, so it has every write up to the cut's timestamp, and its purge follows the open record.

// matchesCutMap reports whether this shard owns exactly its slots of shardMap, and can log that map.
func (t *Table) matchesCutMap(shardMap *keyspace.Map) bool {
	if shardMap != nil && !t.log.GetFormatVersion().Supports(format.FeatureMigrations) {
		return false
	}
	return *getCutSlots(t.Environment, shardMap) == *t.OwnedSlots || mutation.IsActive("cut-ignores-its-map")
}

func (t *Table) hasMigratedSince(cut *armedCut) bool {
	return cut.ownedSlots != t.OwnedSlots && !mutation.IsActive("armed-cut-survives-migration")
}

func getCutSlots(e *env.Environment, shardMap *keyspace.Map) *keyspace.SlotSet {
	if shardMap == nil {
		return e.InitialSlots
	}
	return shardMap.GetShardSlots(e.Shard)
}

// newView returns the view that the current open record begins.
func (t *ViewTable) newView() *cutView {
	view := &cutView{rows: t.rows.OpenView(), slots: getCutSlots(t.Environment, t.pendingMap), preserved: t.pendingRows, openTime: t.GetTime()}
	view.hasForeignRows = t.VisibleSlots != nil || *view.slots != *t.OwnedSlots
	view.encodedMap = cmp.Or(t.pendingMap, new(t.Shards.GetInitialMap())).AppendTo(nil)
	return view
}

// getRequestedSlots returns the slots of a page. A backup copies the whole view.
func (t *ViewTable) getRequestedSlots(request *wire.CutScanRequest, view *cutView) *keyspace.SlotSet {
	if wire.IsReaderCut(request.CutTimestamp) {
		return read.GetScanSlots(t.Environment, &request.Page)
	}
	return view.slots
}

// coversRequest reports whether view has every slot that request reads.
func (t *ViewTable) coversRequest(view *cutView, request wire.CutBody) bool {
	switch request := request.(type) {
	case *wire.CutScanRequest:
		return view.slots.ContainsSlots(t.getRequestedSlots(request, view))
	case *wire.CutReadRequest:
		return !slices.ContainsFunc(request.Keys, func(key string) bool { return !view.slots.ContainsKey(key) })
	default:
		return true
	}
}
