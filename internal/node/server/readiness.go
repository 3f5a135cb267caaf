package server

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/api"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
)

const (
	readinessTimeout = 2 * time.Second
	// minReadinessInterval limits the work that callers without a token can cause.
	minReadinessInterval = 50 * time.Millisecond
	// minReadinessSlotCount spreads a check over the shards that a growth has added to a small cluster.
	minReadinessSlotCount = 16
	// readinessPrefix selects the rows that a readiness check reads. Usually there are none.
	readinessPrefix = "puckett/readiness"
)

func serveHealth(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") }

// newReadinessHandler gives the error of checkReadiness only to a caller that has a token. Concurrent
// requests share one check.
func (s *Server) newReadinessHandler(checkReadiness func(context.Context) error) http.HandlerFunc {
	var group singleflight.Group
	var nextCheckTime time.Time
	return func(writer http.ResponseWriter, request *http.Request) {
		_, err, _ := group.Do("", func() (any, error) {
			time.Sleep(time.Until(nextCheckTime))
			nextCheckTime = time.Now().Add(minReadinessInterval)
			return nil, checkReadiness(context.Background())
		})
		switch {
		case s.http.IsDraining():
			http.Error(writer, "shutting down", http.StatusServiceUnavailable)
		case err == nil:
			s.http.RecordProbe()
			serveHealth(writer, request)
		case api.GetCaller(request.Context()) == nil:
			http.Error(writer, "not ready", http.StatusServiceUnavailable)
		default:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	}
}

// drainingNode is a node that is not ready from the start of its drain, so that no command relies on a replica that is about to stop.
type drainingNode struct {
	admin.Node
	server *httpserver.Server
}

func (n drainingNode) GetStatus(ctx context.Context) (admin.Status, error) {
	status, err := n.Node.GetStatus(ctx)
	if (status.IsReady || status.IsOnlyApplying) && n.server.IsDraining() {
		status.SetUnready("the node is shutting down")
	}
	return status, err
}

func checkNodeReadiness(ctx context.Context, node admin.Node) error {
	status, err := node.GetStatus(ctx)
	if err == nil && !status.IsReady {
		return fmt.Errorf("node %s is not ready: %s", status.Address, status.Reason)
	}
	return err
}

// checkClusterAnswers succeeds once the leader of any shard has answered. A failed shard thus takes
// no gateway out of service, but a gateway that is cut off or has wrong credentials is not ready.
func (s *Server) checkClusterAnswers(ctx context.Context) error {
	store, err := s.service.GetClient()
	if err != nil {
		return err
	}
	store = store.WithOptions(client.CallOptions{Timeout: readinessTimeout})
	prefixes := listReadinessPrefixes(max(store.GetShardCount(), minReadinessSlotCount))
	results := make(chan error, len(prefixes))
	for _, prefix := range prefixes {
		go func() {
			_, err := store.Scan(ctx, client.ScanRequest{Prefix: prefix, Limit: 1})
			results <- err
		}()
	}
	for range cap(results) {
		if err = <-results; err == nil {
			return nil
		}
	}
	return fmt.Errorf("the gateway is not ready: no shard answers: %w", err)
}

// newGatewayReadinessGauge runs checkClusterAnswers for each scrape.
func (s *Server) newGatewayReadinessGauge() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "gateway_ready", Help: "1 if the leader of any shard answers the gateway."}, func() float64 {
		if s.checkClusterAnswers(context.Background()) != nil {
			return 0
		}
		return 1
	})
}

// listReadinessPrefixes returns a prefix with a hash tag in each of rangeCount equal ranges of slots. A scan of such a prefix
// needs one shard, whichever owns the slot. A scan of an initial shard needs every shard that now has one of its slots.
func listReadinessPrefixes(rangeCount int) []string {
	prefixes, ranges := make([]string, rangeCount), keyspace.NewInitialMap(rangeCount)
	for tag, missingCount := 0, rangeCount; missingCount > 0; tag++ {
		prefix := readinessPrefix + "{" + strconv.Itoa(tag) + "}"
		if index := ranges.GetShard(prefix); prefixes[index] == "" {
			prefixes[index], missingCount = prefix, missingCount-1
		}
	}
	return prefixes
}
