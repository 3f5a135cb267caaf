package clusterfile

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const validDocument = `format_version: 1
cluster_id: 00000000000000ab
shard_count: 1
data_directory: data
hosts:
  - {address: 127.0.0.1, zone: 0, nodes: [{id: "0.0", http_port: 7400, binary_port: 7401}]}
  - {address: 127.0.0.2, zone: 1, nodes: [{id: "0.1", http_port: 7400, binary_port: 7402}]}
  - {address: 127.0.0.3, zone: 2, nodes: [{id: "0.2", http_port: 7400, binary_port: 7403, data_directory: /disk/a}]}
`

func newSavedConfig(t *testing.T, layout Layout) *Config {
	config, err := New(t.TempDir(), layout)
	if err != nil {
		t.Fatal(err)
	}
	if err := config.Save(); err != nil {
		t.Fatal(err)
	}
	return config
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected one with %q", err, expectedText)
	}
}

func TestParseResolvesAddressesAndPaths(t *testing.T) {
	config, err := parseConfig("/etc/puckett/cluster.yaml", []byte(validDocument))
	if err != nil {
		t.Fatal(err)
	}
	actual := []string{config.ClusterID.String(), config.GetURL(1), config.Nodes[1].BinaryListenAddress, config.Nodes[1].DataDirectory, config.Nodes[2].DataDirectory}
	expected := []string{"00000000000000ab", "http://127.0.0.2:7400", "127.0.0.2:7402", "/etc/puckett/data/0.1", "/disk/a"}
	if !slices.Equal(actual, expected) {
		t.Errorf("parsed %q, expected %q", actual, expected)
	}
}

func TestParseRejectsInvalidDocument(t *testing.T) {
	for _, c := range []struct{ original, replacement, expectedError string }{
		{validDocument, "", "empty"},
		{validDocument, validDocument + "---\n" + validDocument, "more than one"},
		{"shard_count", "shards", "shards"},
		{"format_version: 1", "format_version: 3", "format_version is 3"},
		{"00000000000000ab", "ab", "cluster_id"},
		{"shard_count: 1", "shard_count: 2", "node 1.0 is on no host"},
		{"shard_count: 1", "shard_count: 5000", "shard count is 5000"},
		{"127.0.0.2", "127.0.0.1", "already used"},
		{"127.0.0.2", "192.0.2.1", "requires credentials_directory"},
		{"127.0.0.2", "127.0.0.2, listen_address: 0.0.0.0", "requires credentials_directory"},
		{"127.0.0.2", "0.0.0.0", "peers can connect to"},
		{"127.0.0.2", `"127.0.0.2:80"`, "must not include a port"},
		{"zone: 1, ", "", "zone is required"},
		{"zone: 1", "zone: 0", "belongs in zone 1"},
		{`"0.1"`, `"0.0"`, "listed twice"},
		{`"0.1"`, `"0.3"`, "expected SHARD.REPLICA"},
		{"7402", "7400", "127.0.0.2:7400 is already used"},
		{"7402", "70000", "expected 1 to 65535"},
	} {
		_, err := parseConfig("/cluster.yaml", []byte(strings.Replace(validDocument, c.original, c.replacement, 1)))
		expectError(t, err, c.expectedError)
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(validDocument))
	f.Fuzz(func(t *testing.T, content []byte) {
		config, err := parseConfig("/cluster.yaml", content)
		if err != nil {
			return
		}
		for index, node := range config.Nodes {
			if int(node.Address) != index || !config.IsSecure() && !IsLoopback(node.Host) {
				t.Errorf("accepted node %d as %+v in a cluster with IsSecure %v", index, node, config.IsSecure())
			}
		}
	})
}

func TestSaveAndLoadRoundTrip(t *testing.T) {
	config := newSavedConfig(t, Layout{ShardCount: 334, Tuning: map[string]string{"switch": "true"}})
	loaded, err := Load(config.GetDirectory())
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(loaded.document, config.document) || !slices.Equal(loaded.Nodes, config.Nodes) {
		t.Error("the loaded configuration differs from the saved one")
	}
	if lastPort := config.document.Hosts[0].Nodes[len(config.Nodes)-1].BinaryPort; lastPort >= 16384 {
		t.Errorf("the last default port of %d nodes is %d, expected below 16384", len(config.Nodes), lastPort)
	}
}

func TestLayoutBalancesNodesAndLeaders(t *testing.T) {
	getSpread := func(counts map[string]int) int {
		values := slices.Collect(maps.Values(counts))
		return slices.Max(values) - slices.Min(values)
	}
	for _, shardCount := range []int{8, 13, 48, 334} {
		for _, hostCount := range []int{3, 6, 9, 12, 24} {
			layout := Layout{ShardCount: shardCount}
			nodeCounts, leaderCounts := map[string]int{}, map[string]int{}
			for index := range hostCount {
				layout.Hosts = append(layout.Hosts, fmt.Sprintf("host%d", index))
				leaderCounts[layout.Hosts[index]] = 0
			}
			config, err := New(t.TempDir(), layout)
			if err != nil {
				t.Fatal(err)
			}
			for _, node := range config.Nodes {
				nodeCounts[node.Host]++
				if keyspace.GetPreferredLeader(node.Address.GetShard()) == node.Address.GetReplica() {
					leaderCounts[node.Host]++
				}
			}
			if getSpread(nodeCounts) > 1 || getSpread(leaderCounts) > 1 || !config.IsSecure() {
				t.Errorf("%d shards on %d hosts: nodes %v, leaders %v, IsSecure %v", shardCount, hostCount, nodeCounts, leaderCounts, config.IsSecure())
			}
		}
	}
}

func TestNewRejectsInvalidLayout(t *testing.T) {
	for expectedError, layout := range map[string]Layout{
		"shard count is 0":    {},
		"multiple of 3":       {ShardCount: 4, Hosts: []string{"a", "b"}},
		"have only 3 nodes":   {ShardCount: 1, Hosts: []string{"a", "b", "c", "d", "e", "f"}},
		"already used":        {ShardCount: 1, Hosts: []string{"a", "b", "a"}},
		"expected 1 to 65535": {ShardCount: 1, BasePort: 65533},
	} {
		_, err := New(t.TempDir(), layout)
		expectError(t, err, expectedError)
	}
}

func TestReloadFollowsOnlyTheSameCluster(t *testing.T) {
	saved := newSavedConfig(t, Layout{ShardCount: 1, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	config := saved.Reload()
	if config.Reload() != config {
		t.Error("Reload of an unchanged file returned a new configuration")
	}
	content := config.CloneContent()
	content.Hosts[1].Address = "127.0.0.4"
	replaced, err := Build(config.Path, content)
	if err != nil {
		t.Fatal(err)
	}
	if err := replaced.Save(); err != nil {
		t.Fatal(err)
	}
	if before, after := config.Nodes[1].Host, config.Reload().Nodes[1].Host; before != "127.0.0.2" || after != "127.0.0.4" {
		t.Errorf("node 0.1 moved from %s to %s, expected from 127.0.0.2 to 127.0.0.4", before, after)
	}
	if err := os.WriteFile(filepath.Join(config.GetDirectory(), FileName), []byte(validDocument), 0o600); err != nil {
		t.Fatal(err)
	}
	if config.Reload() != config {
		t.Error("Reload adopted the file of another cluster")
	}
}
