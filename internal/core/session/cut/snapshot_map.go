package cut

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// maxSnapshotMapCount exceeds the number of snapshots that can be open.
const maxSnapshotMapCount = 16

// snapshotMap says which shard's view has each slot. Later migrations do not change it.
type snapshotMap struct {
	timestamp uint64
	shardMap  keyspace.Map
}

// FindSnapshotMap passes done the map by which a snapshot is read. A client with the initial map presumes that one. If it is
// wrong, a shard answers wire.CodeWrongShard with another, and the next call asks shard 0, which is part of every cut.
func (r *Reader) FindSnapshotMap(scope exchange.Scope, timestamp uint64, done func(keyspace.Map, error)) {
	if current := r.router.GetKeyspace(); current.IsInitial() || mutation.IsActive("snapshot-is-read-by-current-map") {
		done(current, nil)
		return
	}
	if index := slices.IndexFunc(r.snapshotMaps, func(known snapshotMap) bool { return known.timestamp == timestamp }); index >= 0 {
		done(r.snapshotMaps[index].shardMap, nil)
		return
	}
	r.readIfOpen(scope, 0, &wire.CutMapRequest{CutTimestamp: timestamp}, func(response *wire.Response) {
		switch err := exchange.GetError(response); {
		case exchange.IsWrongShard(err):
			r.FindSnapshotMap(scope, timestamp, done)
		case exchange.IsConflict(err):
			done(keyspace.Map{}, exchange.ErrSnapshotExpired)
		case err != nil:
			done(keyspace.Map{}, err)
		default:
			shardMap, err := wire.DecodeShardMap(response.ShardMap)
			if err == nil {
				r.addSnapshotMap(timestamp, shardMap)
			}
			done(shardMap, err)
		}
	})
}

func (r *Reader) addSnapshotMap(timestamp uint64, shardMap keyspace.Map) {
	r.snapshotMaps = slices.DeleteFunc(r.snapshotMaps, func(known snapshotMap) bool { return known.timestamp == timestamp })
	r.snapshotMaps = append(r.snapshotMaps[max(len(r.snapshotMaps)+1-maxSnapshotMapCount, 0):], snapshotMap{timestamp, shardMap})
}

// newRequest returns a renewal or close with the current epoch. A client that would omit a new shard is thus told of it.
func (r *Reader) newRequest(body wire.CutBody) *wire.Request {
	return &wire.Request{Epoch: r.router.GetKeyspace().GetEpoch(), Body: body}
}
