// Package driver runs package session against a real cluster. Each Loop is one goroutine that owns
// a session and a transport, and takes calls from other goroutines in batches.
package driver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

// ErrClosed reports a call that started after Close.
var ErrClosed = errors.New("client is closed")

// Config configures a Pool. The zero value selects the defaults.
type Config struct {
	Credentials pki.ClientOptions
	LoopCount   int
	// MaxQueuedBytes is divided among the loops.
	MaxQueuedBytes int
	// These are those of session.Config. Every loop calls them.
	WrapFailedCommit session.CallbackWrapper
	SlowCommits      exchange.SlowCommitLog
}

// Pool is a set of loops for one cluster.
type Pool struct {
	loops     []*Loop
	locations *placement.Table
	// getPreferredLeader follows leader_zone.
	getPreferredLeader func(keyspace.ShardID) wire.Address
	// mutex serializes the changes of routing.
	mutex   sync.Mutex
	routing atomic.Pointer[poolRouting]
}

// poolRouting is immutable.
type poolRouting struct {
	shardMap keyspace.Map
	// loopIndexes has an element for each shard whose location was known.
	loopIndexes []int
}

// Open starts the loops. Until the first call it connects to at most one node, to follow moves.
func Open(cluster *clusterfile.Config, config Config) (*Pool, error) {
	if config.LoopCount < 0 || config.MaxQueuedBytes < 0 {
		return nil, fmt.Errorf("LoopCount %d and MaxQueuedBytes %d must not be negative", config.LoopCount, config.MaxQueuedBytes)
	}
	credentials, err := cluster.LoadClientCredentialsWithOptions(config.Credentials)
	if err != nil {
		return nil, err
	}
	locations := cluster.NewPlacementTable()
	pool := &Pool{locations: locations, getPreferredLeader: cluster.GetPreferredLeader}
	loopCount := min(max(config.LoopCount, 1), cluster.ShardCount)
	pool.storeRouting(cluster.GetKeyspace(), loopCount)
	for range loopCount {
		network, err := transport.New(transport.Config{
			ClusterID:         cluster.ClusterID.String(),
			InitialShardCount: cluster.InitialShardCount,
			Placement:         locations,
			DialTLS:           credentials.DialTLS,
			GetToken:          credentials.ReadToken,
		})
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("start client transport: %w", err)
		}
		maxQueuedBytes := max(cmp.Or(config.MaxQueuedBytes, session.DefaultMaxQueuedBytes)/loopCount, 1)
		pool.loops = append(pool.loops, pool.startLoop(cluster, network, maxQueuedBytes, &config))
	}
	pool.loops[0].network.StayConnected() // The loops share locations.
	return pool, nil
}

func (p *Pool) storeRouting(shardMap keyspace.Map, loopCount int) {
	locations := p.locations.GetRevision().Locations
	p.routing.Store(&poolRouting{shardMap, divideShards(locations[:min(len(locations), shardMap.GetShardCount()*keyspace.ReplicaCount)], loopCount, p.getPreferredLeader)})
}

// GetKeyspace returns the latest map that a loop has learned. A call that is submitted afterwards runs in a session that has it.
func (p *Pool) GetKeyspace() keyspace.Map { return p.routing.Load().shardMap }

// MergeKeyspace passes what other knows to all loops. It ignores a conflicting map.
func (p *Pool) MergeKeyspace(other keyspace.Map) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	merged, hasChanged, err := p.GetKeyspace().MergeWith(other)
	if err != nil || !hasChanged {
		return
	}
	for _, loop := range p.loops {
		_ = loop.PostTask(func(s *session.Session) { s.MergeKeyspace(merged) }) // A closed loop needs no map.
	}
	p.storeRouting(merged, len(p.loops))
}

// divideShards returns the loop of each shard. The preferred leaders of one host share as few loops as
// possible, which keeps the requests for one leader or relay in one packet.
func divideShards(locations []placement.Location, loopCount int, getPreferredLeader func(keyspace.ShardID) wire.Address) (loopIndexes []int) {
	shards := make([]keyspace.ShardID, len(locations)/keyspace.ReplicaCount)
	for index := range shards {
		shards[index] = keyspace.ShardID(index)
	}
	getHost := func(shard keyspace.ShardID) string {
		return locations[getPreferredLeader(shard)].Host
	}
	slices.SortStableFunc(shards, func(a, b keyspace.ShardID) int { return cmp.Compare(getHost(a), getHost(b)) })
	loopIndexes = make([]int, len(shards))
	for rank, shard := range shards {
		loopIndexes[shard] = rank * loopCount / len(shards)
	}
	return loopIndexes
}

// ListMovedNodes returns the latest known location of each replica that has moved.
func (p *Pool) ListMovedNodes() []placement.Entry {
	return p.locations.GetRevision().GetMovedEntries(nil)
}

// GetLoop returns the loop for calls that start at shard.
func (p *Pool) GetLoop(shard keyspace.ShardID) *Loop {
	loopIndexes := p.routing.Load().loopIndexes
	return p.loops[loopIndexes[int(shard)%len(loopIndexes)]]
}

// GetLoopByIndex returns different loops for the indexes below Config.LoopCount, if the cluster has that many shards.
func (p *Pool) GetLoopByIndex(index int) *Loop { return p.loops[index%len(p.loops)] }

// Close ends the unfinished calls and waits for the loops. A callback must not call it.
func (p *Pool) Close() {
	for _, loop := range p.loops {
		loop.close()
	}
}
