package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/driver"
)

const (
	// requestTimeout is below the time after which a shard discards an unused backup.
	requestTimeout = 20 * time.Second
	loopCount      = 4
)

// callShard sends request to the leader of shard. A deadline of ctx is noticed between requests.
func callShard(ctx context.Context, pool *driver.Pool, shard keyspace.ShardID, request wire.Request) (wire.Response, error) {
	if err := ctx.Err(); err != nil {
		return wire.Response{}, err
	}
	response, err := driver.Call(ctx, pool.GetLoop(shard), func(s *session.Session, done func(wire.Response, error)) {
		s.CallShard(session.Options{Timeout: requestTimeout}, shard, request, func(response *wire.Response, err error) {
			done(wire.Response{
				Timestamp: response.Timestamp, StoredRows: slices.Clone(response.StoredRows),
				HasMore: response.HasMore, ResumeAfter: response.ResumeAfter,
			}, err)
		})
	})
	if err != nil {
		return response, fmt.Errorf("shard %d: %w", shard, err)
	}
	return response, nil
}

// forEachShard runs action for all shards at once, and cancels the rest after the first error.
func forEachShard(ctx context.Context, shardCount int, action func(context.Context, keyspace.ShardID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for shard := range keyspace.ShardID(shardCount) {
		group.Go(func() error { return action(ctx, shard) })
	}
	return group.Wait()
}
