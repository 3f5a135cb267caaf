// Package driver runs package session against a real cluster. Each Loop is one goroutine that owns
// a session and a transport, and takes calls from other goroutines in batches.
package driver

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

// ErrClosed reports a call that started after Close.
var ErrClosed = errors.New("client is closed")

// Config configures a Pool. The zero value selects the defaults.
type Config struct {
	Credentials clusterfile.ClientOptions
	LoopCount   int
	// MaxQueuedBytes is divided among the loops.
	MaxQueuedBytes int
}

// Pool is a set of loops for one cluster.
type Pool struct{ loops []*Loop }

// Open starts the loops. Until the first call it connects to at most one node, to follow moves.
func Open(cluster *clusterfile.Config, config Config) (*Pool, error) {
	if config.LoopCount < 0 || config.MaxQueuedBytes < 0 {
		return nil, fmt.Errorf("LoopCount %d and MaxQueuedBytes %d must not be negative", config.LoopCount, config.MaxQueuedBytes)
	}
	credentials, err := cluster.LoadClientCredentialsWithOptions(config.Credentials)
	if err != nil {
		return nil, err
	}
	pool, locations := &Pool{}, cluster.NewPlacementTable()
	loopCount := min(max(config.LoopCount, 1), cluster.ShardCount)
	for range loopCount {
		network, err := transport.New(transport.Config{
			ClusterID: cluster.ClusterID.String(),
			Placement: locations,
			DialTLS:   credentials.DialTLS,
			GetToken:  credentials.ReadToken,
		})
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("start client transport: %w", err)
		}
		maxQueuedBytes := max(cmp.Or(config.MaxQueuedBytes, session.DefaultMaxQueuedBytes)/loopCount, 1)
		pool.loops = append(pool.loops, startLoop(cluster, locations, network, maxQueuedBytes))
	}
	pool.loops[0].network.StayConnected() // The loops share locations.
	return pool, nil
}

// GetLoop returns the loop for calls that start at shard. Dividing the shards among the loops keeps
// the requests for one leader in one batch.
func (p *Pool) GetLoop(shard keyspace.ShardID) *Loop { return p.loops[int(shard)%len(p.loops)] }

// Close ends the unfinished calls and waits for the loops. A callback must not call it.
func (p *Pool) Close() {
	for _, loop := range p.loops {
		loop.close()
	}
}
