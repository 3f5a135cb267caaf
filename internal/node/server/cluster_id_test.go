package server_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestRequestForAnotherClusterHasNoEffect(t *testing.T) {
	const query = `{"transaction_id":"order"}`
	config := clustertest.Start(t, 1).GetConfig()
	e := newEndpoint(t, config)
	code, response := e.sendRequest(http.MethodPost, servicePath+"ResolveOutcome", query, "puckett-cluster-id: "+(config.ClusterID^1).String())
	if code != http.StatusBadRequest || !strings.Contains(response, `"failed_precondition","message":"cluster ID mismatch`) {
		t.Errorf("with another cluster's ID, the response is %d %s, expected a cluster ID mismatch", code, response)
	}
	code, response = e.sendRequest(http.MethodPost, servicePath+"GetOutcome", query, "puckett-cluster-id: "+config.ClusterID.String())
	if code != http.StatusOK || !strings.Contains(response, `"status":"not_found"`) {
		t.Errorf("with the cluster's own ID, the response is %d %s, expected not_found", code, response)
	}
}
