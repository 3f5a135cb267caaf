package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// RevocationInterval is the period at which a gateway reads the nodes' revocations.
	RevocationInterval = 500 * time.Millisecond
	revocationTimeout  = 2 * time.Second
	revocationTask     = "follow the revocations of the nodes"
)

// revocationFollower reads the revocations of one node for each replica index. Those are in different zones,
// so neither a dead host nor one with an outdated token list delays a revocation.
type revocationFollower struct {
	server *Server

	mutex sync.Mutex
	// outageErrors has, for each replica index, the first error since its last answer.
	outageErrors [keyspace.ReplicaCount]error
}

// FollowRevocations makes a gateway refuse each token that a node lists as revoked, whatever the gateway's own files
// have, until ctx ends. It returns after the first attempts, so that a gateway does not start with an outdated list.
func (s *Server) FollowRevocations(ctx context.Context) {
	if !s.config.Cluster.IsSecure() {
		return
	}
	follower := &revocationFollower{server: s}
	var firstAttempts sync.WaitGroup
	for replicaIndex := range keyspace.ReplicaCount {
		firstAttempts.Add(1)
		go follower.followReplica(ctx, replicaIndex, sync.OnceFunc(firstAttempts.Done))
	}
	firstAttempts.Wait()
}

// followReplica continues with the replica of the next shard after each failure.
func (f *revocationFollower) followReplica(ctx context.Context, replicaIndex int, reportAttempt func()) {
	for nodeIndex := replicaIndex; ; {
		config := f.server.monitor.GetConfig()
		node := wire.Address(nodeIndex % len(config.Nodes))
		queryContext, cancel := context.WithTimeout(ctx, revocationTimeout)
		status, err := f.server.monitor.GetInstanceClient(config.Nodes[node].Location).GetCredentialStatus(queryContext)
		cancel()
		if err == nil && status.RevokedNames == nil {
			err = fmt.Errorf("node %v runs an earlier build; until its upgrade, a gateway needs agents or a copy of tokens.json", node)
		}
		f.server.config.Credentials.RevokeTokens(status.RevokedNames)
		reportAttempt()
		outageErr := f.recordResult(replicaIndex, err)
		// While the cluster is down, the gateway serves no token, and other alerts name the cause.
		if outageErr != nil && f.server.checkClusterAnswers(ctx) != nil {
			outageErr = nil
		}
		if f.server.config.Credentials.RecordTaskResult(revocationTask, outageErr); err != nil {
			nodeIndex = int(node) + keyspace.ReplicaCount
			f.server.service.RefreshConfig(ctx)
		}
		if retry.Sleep(ctx, RevocationInterval) != nil {
			return
		}
	}
}

// recordResult returns an error if the last attempt of every replica index has failed.
func (f *revocationFollower) recordResult(replicaIndex int, err error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil {
		err = cmp.Or(f.outageErrors[replicaIndex], err)
	}
	f.outageErrors[replicaIndex] = err
	if slices.Contains(f.outageErrors[:], nil) {
		return nil
	}
	return fmt.Errorf("no node lists them on its HTTP port: %w", errors.Join(f.outageErrors[:]...))
}
