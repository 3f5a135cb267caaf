package deploy_test

import (
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/agenthosts"
)

func TestReplicaThatAgentsCannotRestorePages(t *testing.T) {
	t.Parallel()
	prometheusPath := clustertest.FindProgram(t, "prometheus")
	layout := clusterfile.Layout{
		ShardCount: 1, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, ForceTLS: true, Tuning: map[string]string{"replace_after": "1s", "exclusion_timeout": "1s"},
	}
	hosts, err := agenthosts.Start(t.Context(), t.TempDir(), layout, cluster.Options{Executable: clustertest.GetExecutable(t)})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, hosts.Close()) })
	config, document := hosts.GetConfig(), catalog.NewDocument(hosts.GetConfig())
	rulesPath, err := filepath.Abs("alerts.yml")
	requireNoError(t, err)
	content := adaptFile(t, "prometheus.yml", "alerts.yml", rulesPath, "/etc/prometheus/puckett", config.CredentialsDirectory,
		"[gateway1:7399, gateway2:7399]", "[]", "gateway1:7399", config.Nodes[0].HTTPAddress,
		"host1:7398", document.Hosts[0].GetAgentAddress(), "host2:7398", document.Hosts[1].GetAgentAddress())
	m := &monitoredCluster{t: t, prometheusURL: startPrometheus(t, prometheusPath, content)}
	m.waitForSeries(`sum(up{job="puckett-agent"}) == 3 and sum(puckett_controller_running) == 1`)
	requireNoError(t, hosts.DestroyHost(2))
	m.waitForAlerts("CannotRestoreReplicas", "AgentFails", "NodesDown", "NoBackup", "ReplicasStayDown?")
	m.waitForSeries("max(puckett_controller_pending_replicas) == 2")
}
