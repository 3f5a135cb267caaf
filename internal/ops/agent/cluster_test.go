package agent

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func TestLoadRetriesBesideASilentAgent(t *testing.T) {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	content, err := catalog.NewDocument(config).Encode()
	if err != nil {
		t.Fatal(err)
	}
	var requestCount atomic.Int64
	known := &catalog.Document{}
	for _, handler := range []http.HandlerFunc{
		func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		func(writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) <= 2 {
				http.Error(writer, "no leader", http.StatusServiceUnavailable)
			} else if _, err := writer.Write(content); err != nil {
				t.Error(err)
			}
		},
	} {
		server := httptest.NewServer(handler)
		defer server.Close()
		// An agent's port is 2 below the base port.
		known.Hosts = append(known.Hosts, catalog.Host{Address: "127.0.0.1", BasePort: server.Listener.Addr().(*net.TCPAddr).Port + 2})
	}
	c := &Cluster{directory: directory(config.GetDirectory()), config: config, client: NewClient(&pki.Credentials{}), known: known}
	if _, err := c.Load(t.Context()); err != nil {
		t.Errorf("after %d requests to the agent that answers: %v", requestCount.Load(), err)
	}
}
