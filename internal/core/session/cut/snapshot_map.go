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
// wrong, a shard answers wire.CodeWrongShard with another. The next call then asks shard 0, which is part of every cut, and
// likelyShard, which the read needs unless its slots have migrated. Every view has the map, so either answer suffices.
func (r *Reader) FindSnapshotMap(scope exchange.Scope, timestamp uint64, likelyShard keyspace.ShardID, done func(keyspace.Map, error)) {
	if current := r.router.GetKeyspace(); current.IsInitial() || mutation.IsActive("snapshot-is-read-by-current-map") {
		done(current, nil)
		return
	}
	if index := slices.IndexFunc(r.snapshotMaps, func(known snapshotMap) bool { return known.timestamp == timestamp }); index >= 0 {
		done(r.snapshotMaps[index].shardMap, nil)
		return
	}
	isDone := false
	askShard := func(shard keyspace.ShardID) {
		r.readIfOpen(scope, shard, &wire.CutMapRequest{CutTimestamp: timestamp}, func(response *wire.Response) {
			err := exchange.GetError(response)
			// likelyShard may have been added after the snapshot.
			if isDone || err != nil && shard != 0 {
				return
			}
			switch isDone = true; {
			case exchange.IsWrongShard(err):
				r.FindSnapshotMap(scope, timestamp, likelyShard, done)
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
	if askShard(0); likelyShard != 0 && !isDone {
		askShard(likelyShard)
	}
}

// confirmExpiry passes done the code of a read that shard has found expired. With a presumed map, that may be a removed shard,
// which never learns of later epochs or snapshots. The code is then wire.CodeWrongShard, or wire.CodeRefused if shard 0 does not answer.
func (r *Reader) confirmExpiry(scope exchange.Scope, shard keyspace.ShardID, timestamp uint64, done func(wire.Code)) {
	if shard == 0 || !r.router.GetKeyspace().IsInitial() || mutation.IsActive("removed-shard-expires-a-snapshot") {
		done(wire.CodeCutClosed)
	} else {
		r.renewCut(scope, r.computeLeaderTimeout(scope), 0, timestamp, done)
	}
}

func (r *Reader) addSnapshotMap(timestamp uint64, shardMap keyspace.Map) {
	r.snapshotMaps = slices.DeleteFunc(r.snapshotMaps, func(known snapshotMap) bool { return known.timestamp == timestamp })
	r.snapshotMaps = append(r.snapshotMaps[max(len(r.snapshotMaps)+1-maxSnapshotMapCount, 0):], snapshotMap{timestamp, shardMap})
}

// newRequest returns a renewal or close with the current epoch. A client that would omit a new shard is thus told of it.
func (r *Reader) newRequest(body wire.CutBody) *wire.Request {
	return &wire.Request{Epoch: r.router.GetKeyspace().GetEpoch(), Body: body}
}
