package deploy_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// alertTimeout exceeds the windows and the "for" of any page, which the tests do not shorten.
const alertTimeout = 4 * time.Minute

// machineDependentAlerts may be active in any test, because they follow the machine's load or its disk.
var machineDependentAlerts = []string{"BuyersWait", "DiskAlmostFull"}

// monitoredCluster has TLS, two gateways, a continuous backup, buyers, and a Prometheus with the files of this directory.
type monitoredCluster struct {
	*cluster.Temporary
	t             *testing.T
	store         *client.Client
	gateways      [2]*exec.Cmd
	gatewayURL    string
	backup        *exec.Cmd
	prometheusURL string
}

func startMonitoredCluster(t *testing.T) *monitoredCluster {
	prometheusPath, executable := clustertest.FindProgram(t, "prometheus"), clustertest.GetExecutable(t)
	m := &monitoredCluster{Temporary: clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 2, ForceTLS: true}), t: t}
	config, addresses := m.GetConfig(), [2]string{reserveAddress(t), reserveAddress(t)}
	for index, address := range addresses {
		m.gateways[index] = startProgram(t, executable, "gateway", "--cluster", config.Path, "--listen", address, "--cores", "1")
	}
	m.gatewayURL, m.store = "https://"+addresses[0], clienttest.Open(t, config.Path)
	m.backup = startProgram(t, executable, "backup", filepath.Join(t.TempDir(), "backup"), "--follow", "--cluster", config.Path)
	m.startBuyers()

	rulesPath, err := filepath.Abs("alerts.yml")
	requireNoError(t, err)
	content := adaptFile(t, "prometheus.yml", "alerts.yml", rulesPath, "/etc/prometheus/puckett", config.CredentialsDirectory,
		"gateway1:7399", addresses[0], "gateway2:7399", addresses[1])
	content, _, _ = strings.Cut(content, "  # Any agent")
	m.prometheusURL = startPrometheus(t, prometheusPath, content)
	m.waitForSeries(`count(rate(puckett_transactions_committed_total[30s])) == 6 and count(puckett_feed_max_bytes) == 2 and sum(up) == 8 and sum(puckett_gateway_ready) == 2`)
	m.waitForAlerts()
	return m
}

func startPrometheus(t *testing.T, path, configContent string) (baseURL string) {
	address := reserveAddress(t)
	startProgram(t, path, "--config.file", writeTemporaryFile(t, "prometheus.yml", configContent), "--storage.tsdb.path", t.TempDir(), "--web.listen-address", address, "--log.level", "warn")
	return "http://" + address
}

func (m *monitoredCluster) startBuyers() {
	var group sync.WaitGroup
	group.Go(func() {
		for retry.Sleep(m.t.Context(), 20*time.Millisecond) == nil {
			transactionID := client.NewTransactionID()
			operations := []kv.Operation{kv.AddOrCreate("seats", 1, 0, 1<<40), kv.Put("order/"+transactionID, []byte("paid"))}
			m.store.CommitAsync(client.CallOptions{Timeout: 5 * time.Second}, transactionID, operations, func(kv.Outcome, error) {})
		}
	})
	m.t.Cleanup(group.Wait)
}

// callPrometheus decodes the field "data" of the response into data.
func callPrometheus[T any](baseURL, path string) (data T, err error) {
	response, err := http.Get(baseURL + "/api/v1/" + path)
	if err != nil {
		return data, err
	}
	defer response.Body.Close()
	var body struct {
		Data  T
		Error string
	}
	if err = json.NewDecoder(response.Body).Decode(&body); err == nil && body.Error != "" {
		err = errors.New(body.Error)
	}
	return body.Data, err
}

func (m *monitoredCluster) waitForSeries(expression string) {
	m.t.Helper()
	waitUntil(m.t, func() error {
		data, err := callPrometheus[struct{ Result []json.RawMessage }](m.prometheusURL, "query?query="+url.QueryEscape(expression))
		if len(data.Result) == 0 {
			return errors.Join(fmt.Errorf("%s has no result", expression), err)
		}
		return nil
	})
}

type alert struct {
	Labels, Annotations map[string]string
	State               string
}

// waitForAlerts returns once exactly the named alerts are active, and the pages among them fire. A name
// that ends with "?" is optional. It fails at once if another page fires.
func (m *monitoredCluster) waitForAlerts(names ...string) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), alertTimeout)
	defer cancel()
	requireNoError(m.t, retry.RunUntilSuccess(ctx, 500*time.Millisecond, func() error {
		data, err := callPrometheus[struct{ Alerts []alert }](m.prometheusURL, "alerts")
		missingNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return strings.HasSuffix(name, "?") })
		for _, active := range data.Alerts {
			name, isPage := strings.TrimPrefix(active.Labels["alertname"], "Puckett"), active.Labels["severity"] == "page"
			if summary := active.Annotations["summary"]; strings.Contains(summary, "error expanding") || strings.Contains(summary, "  ") {
				m.t.Fatalf("the summary of %s is %q", name, summary)
			}
			switch {
			case slices.Contains(names, name) && (active.State == "firing" || !isPage):
				missingNames = slices.DeleteFunc(missingNames, func(missing string) bool { return missing == name })
			case slices.Contains(names, name), slices.Contains(names, name+"?"), slices.Contains(machineDependentAlerts, name):
			case isPage && active.State == "firing":
				m.t.Fatalf("%s pages, expected only %q: %v", name, names, active.Annotations)
			default:
				err = errors.Join(err, fmt.Errorf("%s is %s, expected only %q", name, active.State, names))
			}
		}
		if len(missingNames) > 0 {
			err = errors.Join(err, fmt.Errorf("%q are missing from %v", missingNames, data.Alerts))
		}
		return err
	}))
}

func (m *monitoredCluster) setDiskFaults(faults diskfault.Faults) {
	for _, node := range m.GetConfig().GetAllNodes() {
		requireNoError(m.t, m.GetClient(node).SetFaults(m.t.Context(), admin.Faults{Disk: faults}))
	}
}

func TestAlertsOfAFaultedCluster(t *testing.T) {
	t.Parallel()
	for name, runScenario := range map[string]func(*testing.T, *monitoredCluster){
		"one zone and one gateway are dead": func(t *testing.T, m *monitoredCluster) {
			requireNoError(t, errors.Join(m.Kill(0, 3), m.gateways[1].Process.Kill()))
			m.waitForSeries(`ALERTS{alertname="PuckettNodesDown"}`)
			m.waitForAlerts("NodesDown", "GatewayDown", "ReplicasStayDown?")
		},
		"all nodes are dead": func(t *testing.T, m *monitoredCluster) {
			requireNoError(t, m.Kill(m.GetConfig().GetAllNodes()...))
			m.waitForAlerts("ShardsWithoutLeader", "NodesDown", "ReplicasStayDown?")
		},
		"a shard is frozen": func(t *testing.T, m *monitoredCluster) {
			// The slow disks keep transactions prepared at the shard of the seats when their coordinator stops.
			m.setDiskFaults(diskfault.Faults{SyncDelay: 200 * time.Millisecond})
			m.waitForAlerts("BuyersWait")
			first := wire.Address(3 * (1 - m.store.GetShard("seats")))
			requireNoError(t, m.Pause(first, first+1, first+2))
			m.waitForAlerts("ShardsWithoutLeader", "RowsInDoubt", "BuyersRefused", "NodesDown", "BackupStalled?", "ReplicasStayDown?")
		},
		"all disks are full": func(_ *testing.T, m *monitoredCluster) {
			m.setDiskFaults(diskfault.Faults{IsFull: true})
			m.waitForAlerts("DiskFull", "ShardsWithoutLeader", "BuyersRefused", "NodesNotReady")
		},
		"the token of the checkout is revoked": func(t *testing.T, m *monitoredCluster) {
			token, err := m.GetConfig().GetTokenDirectory().AddToken("checkout", "write")
			requireNoError(t, errors.Join(err, m.GetConfig().GetTokenDirectory().RevokeToken("checkout")))
			startPlainCallers(t, m.GetConfig(), m.gatewayURL, token, 1)
			m.waitForAlerts("TokenDenied")
		},
		"the backup is dead": func(t *testing.T, m *monitoredCluster) {
			requireNoError(t, m.backup.Process.Kill())
			m.waitForAlerts("BackupStalled")
			feeds, err := m.store.ListFeeds(t.Context())
			requireNoError(t, errors.Join(err, m.store.DeleteFeed(t.Context(), feeds[0].Name)))
			m.waitForAlerts("NoBackup", "BackupStalled?")
		},
		"a feed has no consumer": func(t *testing.T, m *monitoredCluster) {
			requireNoError(t, m.store.CreateFeed(t.Context(), kv.Feed{Name: "mail", Prefixes: []string{"mail/"}, MaxBytes: 10_000_000}))
			fillFeedBy60Percent := func() {
				for range 100 {
					_, err := m.store.Commit(t.Context(), "{mail}"+client.NewTransactionID(), kv.Put("mail/1", make([]byte, 60_000)))
					requireNoError(t, err)
				}
			}
			fillFeedBy60Percent()
			m.waitForAlerts("FeedBehind")
			fillFeedBy60Percent()
			m.waitForAlerts("FeedExpired", "FeedBehind?")
		},
		"mistakes of an operator": func(t *testing.T, m *monitoredCluster) {
			clienttest.Commit(t, m.store, kv.AddOrCreate("cabins", 1, 0, 9), kv.Hold(5*time.Second))
			clienttest.Commit(t, m.store, kv.Delete("cabins"))
			renewal := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "cluster", "certificate", "renew", m.GetConfig().Path, "--days", "2")
			requireNoError(t, errors.Join(renewal.Run(), os.WriteFile(m.GetConfig().GetTokenDirectory().GetListPath(), []byte("{"), 0o600)))
			m.waitForAlerts("ReversalsFailed", "CertificateExpires", "CredentialsInvalid")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, startMonitoredCluster(t))
		})
	}
}

func TestPrometheusWithoutNodesPages(t *testing.T) {
	t.Parallel()
	rulesPath, err := filepath.Abs("alerts.yml")
	requireNoError(t, err)
	m := &monitoredCluster{t: t, prometheusURL: startPrometheus(t, clustertest.FindProgram(t, "prometheus"), fmt.Sprintf("{global: {evaluation_interval: 5s}, rule_files: [%q]}", rulesPath))}
	m.waitForAlerts("NotMonitored")
}

func TestAlertsOfSyntheticSeries(t *testing.T) {
	t.Parallel()
	if output, err := exec.CommandContext(t.Context(), clustertest.FindProgram(t, "promtool"), "test", "rules", "alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestEveryGrafanaQueryHasData(t *testing.T) {
	t.Parallel()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	requireNoError(t, json.Unmarshal([]byte(adaptFile(t, "grafana-dashboard.json", "$__rate_interval", "30s")), &dashboard))
	m := startMonitoredCluster(t)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			m.waitForSeries(target.Expr)
		}
	}
	// The synthetic series must be real ones.
	m.waitForSeries("puckett_holds_overdue and puckett_scrub_damage and puckett_scrub_mismatch and puckett_disk_last_corruption_timestamp_seconds and puckett_disk_free_bytes < puckett_disk_total_bytes")
}
