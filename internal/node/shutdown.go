package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/server"
)

// Each step of a shutdown is an optimization, and is abandoned at its timeout.
const (
	handOverTimeout   = 1500 * time.Millisecond
	drainTimeout      = 5 * time.Second
	checkpointTimeout = 3 * time.Second
	closeTimeout      = 2 * time.Second
	recordSyncTimeout = time.Second

	// redirectPeriod is how long a former leader still tells clients and other shards its successor.
	redirectPeriod       = 100 * time.Millisecond
	shutdownPollInterval = 5 * time.Millisecond
)

// shutDown drains the HTTP port, hands over leadership, lets HTTP calls finish, and writes a checkpoint so that the next
// start has no log to apply.
func (n *node) shutDown(httpServer *server.Server, stopLoop context.CancelFunc, loopResult <-chan error) error {
	n.Logger.Info("shutting down")
	startTime := time.Now()
	httpServer.Drain(n.DrainTime)
	runShutdownStep(n.Logger, "hand over leadership", handOverTimeout, func(ctx context.Context) error {
		return n.waitForReplica(ctx, (*replica.Replica).BeginHandOver, n.hasHandOverEnded)
	})
	redirectEnd := time.Now().Add(redirectPeriod)
	runShutdownStep(n.Logger, "finish HTTP calls", drainTimeout, httpServer.Shutdown)
	runShutdownStep(n.Logger, "write a checkpoint", checkpointTimeout, func(ctx context.Context) error {
		// Unless the directory is pinned, the open manifest would list a table that is written to the other directory.
		if err := n.directory.CheckNotReplaced(n.directory.GetPath()); err != nil {
			return err
		}
		// The files of a retired shard will be deleted, and a shrink stops its nodes one after another.
		if isRetired, err := callOnLoop(ctx, n, (*eventLoop).isShardRetired); err != nil || isRetired {
			return err
		}
		return n.waitForReplica(ctx, (*replica.Replica).RequestCheckpoint, func(loop *eventLoop) bool {
			return loop.Replica.IsCheckpointed()
		})
	})
	time.Sleep(time.Until(redirectEnd))
	stopLoop()
	select {
	case err := <-loopResult:
		runShutdownStep(n.Logger, "sync the machine record", recordSyncTimeout, n.awaitRecordSync)
		n.Logger.Info("node stopped", "duration", time.Since(startTime))
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("close the files of node %v: the disk did not respond within %v", n.Self, closeTimeout)
	}
}

// awaitRecordSync syncs the machine record, and abandons that when ctx ends.
func (n *node) awaitRecordSync(ctx context.Context) error {
	result := make(chan error, 1)
	go func() { result <- n.syncRecord() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// hasHandOverEnded is also true once both peers are disconnected, as when the whole cluster stops.
func (n *node) hasHandOverEnded(loop *eventLoop) bool {
	for number := range keyspace.ReplicaCount {
		if peer := wire.GetNodeAddress(n.Self.GetShard(), number); peer != n.Self && loop.transport.IsConnected(peer) {
			return loop.Replica.IsHandedOver()
		}
	}
	return true
}

func runShutdownStep(logger *slog.Logger, action string, timeout time.Duration, step func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if err := step(ctx); err != nil {
		logger.Warn("shutdown step did not complete", "action", action, "timeout", timeout, "error", err)
	}
}

// waitForReplica calls start on the loop, and then polls isDone there.
func (n *node) waitForReplica(ctx context.Context, start func(*replica.Replica), isDone func(*eventLoop) bool) error {
	if _, err := callOnLoop(ctx, n, func(loop *eventLoop) struct{} {
		start(loop.Replica)
		return struct{}{}
	}); err != nil {
		return err
	}
	return retry.RunUntilSuccess(ctx, shutdownPollInterval, func() error {
		switch hasEnded, err := callOnLoop(ctx, n, isDone); {
		case err != nil:
			return retry.MarkPermanent(err)
		case !hasEnded:
			return errors.New("the replica has not finished")
		}
		return nil
	})
}
