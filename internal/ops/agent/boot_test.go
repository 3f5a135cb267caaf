package agent

import (
	"log/slog"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// Without the limit every read lasts refreshTimeout, so a saturated machine gets several attempts.
func TestBootingAgentDoesNotWaitForACatalogThatItMustStart(t *testing.T) {
	ports, err := cluster.ReservePorts(3 * clusterfile.PortsPerNode)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1, Hosts: []string{"127.0.0.1"}, BasePort: ports.BasePort})
	if err == nil {
		err = config.Save()
	}
	if err != nil {
		t.Fatal(err)
	}
	// A client that has already failed to connect may fail sooner.
	measureBootRead := func() time.Duration {
		current := &view{Document: catalog.NewDocument(config)}
		if current.store.Client, err = client.Open(config.Path, client.Config{}); err != nil {
			t.Fatal(err)
		}
		defer current.close(nil)
		a := &agent{hostID: current.Hosts[0].ID, problems: problemSet{logger: slog.New(slog.DiscardHandler)}}
		a.current.Store(current)
		a.hasInstalledCredentials.Store(true)
		start := time.Now()
		a.refreshDocument(t.Context(), true)
		return time.Since(start)
	}
	var durations []time.Duration
	for range 20 {
		elapsed := measureBootRead()
		if elapsed >= bootCatalogTimeout && elapsed < refreshTimeout {
			return
		}
		durations = append(durations, elapsed)
	}
	t.Errorf("the reads at the boot took %v, expected one of at least %v and less than %v", durations, bootCatalogTimeout, refreshTimeout)
}
