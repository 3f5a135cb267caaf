package agent_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// setCatalogSyncDelay delays each sync of the catalog's nodes on m.
func (m *machine) setCatalogSyncDelay(delay time.Duration) {
	config, err := clusterfile.Load(listCatalogDirectories(m.directory)[0])
	requireNoError(m.t, err)
	credentials, err := config.LoadClientCredentials()
	requireNoError(m.t, err)
	nodes := monitor.New(config, credentials)
	defer nodes.CloseConnections()
	var faults admin.Faults
	faults.Disk.SyncDelay = delay
	for _, address := range config.GetAllNodes() {
		requireNoError(m.t, nodes.GetClient(address).SetFaults(m.t.Context(), faults))
	}
}

func TestChangeOutlastsAStalledCatalogAndAppliesOnce(t *testing.T) {
	const stallDuration = 7 * time.Second
	c := startUnmanagedCluster(t, 1, 1)
	c.machines[0].startAgent("--enable-fault-injection")
	c.adoptCluster()
	c.waitForLayout(3)
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(t, err)
	callCount := 0
	_, err = managed.Update(t.Context(), func(document *catalog.Document) error {
		if callCount++; callCount == 1 {
			c.machines[0].setCatalogSyncDelay(stallDuration)
			time.AfterFunc(stallDuration-time.Second, func() { c.machines[0].setCatalogSyncDelay(0) })
		}
		document.Settings.CopiesPerHost++
		return nil
	})
	requireNoError(t, err)
	if actual, expected := c.loadDocument().Settings.CopiesPerHost, catalog.DefaultSettings.CopiesPerHost+1; actual != expected {
		t.Errorf("copies_per_host is %d, expected %d", actual, expected)
	}
}

func TestChangeWhoseResponseIsLostAppliesOnce(t *testing.T) {
	c := startManagedCluster(t, 1, 1)
	c.waitForLayout(3)
	managed, err := agent.OpenCluster(c.directory)
	requireNoError(t, err)
	next, err := managed.Load(t.Context())
	requireNoError(t, err)
	var putCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: next.Hosts[0].GetAgentAddress()})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if putCount.Add(1) > 1 {
			t.Error("the proxy got a second request, expected another agent to get it")
		}
		proxy.ServeHTTP(httptest.NewRecorder(), request)
		// Another change follows, so the document does not show whose the first was.
		c.requireCommand("set", "is_paused=true")
		http.Error(writer, "the response was lost", http.StatusBadGateway)
	}))
	defer server.Close()
	address, err := url.Parse(server.URL)
	requireNoError(t, err)
	port, err := strconv.Atoi(address.Port())
	requireNoError(t, err)
	managed.SetSourcePort(port)
	next.Settings.CopiesPerHost++
	if requireNoError(t, managed.CompareAndSwap(t.Context(), next)); putCount.Load() != 1 {
		t.Errorf("the proxy got %d requests, expected 1", putCount.Load())
	}
}
