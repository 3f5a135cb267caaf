package node

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/clusterfile"
	"github.com/puckett-rail/puckett/internal/wire"
)

func TestGetRemoteLeaders(t *testing.T) {
	threeHosts := []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	for _, test := range []struct {
		name     string
		hosts    []string
		self     wire.Address
		expected string
	}{
		{"preferred leader", threeHosts, wire.GetNodeAddress(4, 1), "[5.2 0.0 2.2 3.0]"},
		{"follower", threeHosts, wire.GetNodeAddress(4, 0), "[]"},
		{"single host", threeHosts[:1], wire.GetNodeAddress(4, 1), "[]"},
	} {
		cluster, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 6, Hosts: test.hosts})
		if err != nil {
			t.Fatal(err)
		}
		if leaders := fmt.Sprint(getRemoteLeaders(cluster, test.self)); leaders != test.expected {
			t.Errorf("%s: remote leaders of %v are %s, expected %s", test.name, test.self, leaders, test.expected)
		}
	}
}
