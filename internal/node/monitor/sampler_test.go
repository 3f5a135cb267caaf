package monitor

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

func TestIncompatibleNodesAreNeitherReadyNorServing(t *testing.T) {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	for index := range config.Nodes {
		// A node of format 1 reports no protocol versions.
		status := admin.Status{ClusterID: config.ClusterID.String()}
		status.Address, status.IsReady, status.IsServing = config.Nodes[index].Address, true, index == 0
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if err := json.NewEncoder(writer).Encode(status); err != nil {
				t.Error(err)
			}
		}))
		t.Cleanup(server.Close)
		config.Nodes[index].HTTPAddress = server.Listener.Addr().String()
	}
	overview := NewSampler(New(config, &pki.Credentials{})).GetOverview()
	shard := overview.Shards[0]
	if overview.ReadyNodeCount != 0 || overview.ServingShardCount != 0 || shard.State != ShardUnavailable {
		t.Errorf("%d nodes are ready, %d shards serve and shard 0 is %s, expected 0, 0 and %s",
			overview.ReadyNodeCount, overview.ServingShardCount, shard.State, ShardUnavailable)
	}
	if reason := shard.Replicas[0].Reason; !strings.Contains(reason, ErrIncompatible.Error()) {
		t.Errorf("reason of node 0.0 is %q, expected it to contain %q", reason, ErrIncompatible)
	}
}
