package server

import (
	"context"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/client"
)

const (
	readinessTimeout = 2 * time.Second
	// readinessPrefix selects the rows that a readiness check reads. Usually there are none.
	readinessPrefix = "puckett/readiness"
)

// checkClusterAnswers succeeds once the leader of any shard has answered. A failed shard thus takes
// no gateway out of service, but a gateway that is cut off or has wrong credentials is not ready.
func (s *storeService) checkClusterAnswers(ctx context.Context) error {
	store, err := s.getClient()
	if err != nil {
		return err
	}
	store = store.WithOptions(client.CallOptions{Timeout: readinessTimeout})
	results := make(chan error, store.GetShardCount())
	for shard := range cap(results) {
		go func() {
			_, err := store.ScanShard(ctx, shard, client.ScanRequest{Prefix: readinessPrefix, Limit: 1})
			results <- err
		}()
	}
	for range cap(results) {
		if err = <-results; err == nil {
			return nil
		}
	}
	return fmt.Errorf("the gateway is not ready: none of %d shards answers: %w", cap(results), err)
}
