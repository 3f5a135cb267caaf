package node

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

func TestGetMeshLeaders(t *testing.T) {
	threeHosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	for _, test := range []struct {
		name       string
		hosts      []string
		shardCount int
		self       wire.Address
		expected   string
	}{
		{"preferred leader", threeHosts, 6, wire.GetNodeAddress(4, 1), "[5.2 0.0 1.1 2.2 3.0]"},
		{"follower", threeHosts, 6, wire.GetNodeAddress(4, 0), "[]"},
		{"cluster without a mesh", threeHosts, transport.MaxMeshShardCount + 1, wire.GetNodeAddress(4, 1), "[]"},
	} {
		cluster, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: test.shardCount, Hosts: test.hosts})
		if err != nil {
			t.Fatal(err)
		}
		if leaders := fmt.Sprint(getMeshLeaders(cluster, test.self)); leaders != test.expected {
			t.Errorf("%s: mesh leaders of %v are %s, expected %s", test.name, test.self, leaders, test.expected)
		}
	}
}
