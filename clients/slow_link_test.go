package clients_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func TestKnownIssueSlowResponseIsAbandoned(t *testing.T) {
	requireTools(t)
	const valueBytes = 250_000
	testCluster := clustertest.Start(t, 1)
	clienttest.Commit(t, clienttest.Open(t, testCluster.GetConfig().Path), kv.Put("key", make([]byte, valueBytes)))
	// A client of a node would discover the other nodes, and bypass the proxy.
	gateway, err := testCluster.StartGateway(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := gateway.Close(); err != nil {
			t.Error(err)
		}
	})
	output := runCommand(t, "node", "node dist/test/slow-link.js", "PUCKETT_URL="+gateway.Admin.BaseURL, fmt.Sprint("PUCKETT_VALUE_BYTES=", valueBytes))
	var violation error
	if output != "ok\n" {
		violation = errors.New(output)
	}
	knownbug.ExpectFailure(t, "Node.js and Python abandon a slow response", violation)
}
