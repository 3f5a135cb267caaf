package apiclient_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/apiclient"
	"github.com/puckett-rail/puckett/kv"
)

const callTimeout = time.Minute

func commitOperations(t *testing.T, apiClient *apiclient.Client, transactionID string, operations ...kv.Operation) (kv.Outcome, error) {
	return driver.Await(t.Context(), func(done func(kv.Outcome, error)) {
		apiClient.CommitAsync(client.CallOptions{Timeout: callTimeout}, transactionID, operations, done)
	})
}

func TestProtocols(t *testing.T) {
	for _, protocol := range []apiclient.Protocol{apiclient.ProtocolHTTP, apiclient.ProtocolGRPC} {
		for _, usesTLS := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s with TLS %v", protocol, usesTLS), func(t *testing.T) {
				testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: usesTLS})
				apiClient, err := apiclient.New(testCluster.GetConfig(), protocol, 2)
				if err != nil {
					t.Fatal(err)
				}
				defer apiClient.Close()
				testMatchesSDK(t, apiClient, testCluster.GetConfig())
				testConcurrentCalls(t, apiClient, func() error { return testCluster.Kill(1) })
			})
		}
	}
}

// testMatchesSDK repeats a request through the SDK, which is a duplicate only if all operations are equal.
func testMatchesSDK(t *testing.T, apiClient *apiclient.Client, config *clusterfile.Config) {
	operations := []kv.Operation{
		kv.CheckAbsent("a\"\n"), kv.Put("a\"\n", []byte(strings.Repeat("\xff", 40000))), kv.Put("empty", nil), kv.PutCounter("b", 2, -1, 9), kv.Add("b", -1),
		kv.AddOrCreate("c", 1, -3, 4), kv.CheckExists("c"), kv.Delete("d"), kv.CheckVersion("e", kv.Version{Timestamp: 5, DeltaCount: 6, ClusterID: 7}),
		kv.SetCounter("f", 1), kv.SetMin("f", -1), kv.SetMax("f", 2),
	}
	actual, err := commitOperations(t, apiClient, "all", operations...)
	if err != nil {
		t.Fatal(err)
	}
	store, err := client.Open(config.Path, client.Config{Timeout: callTimeout})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	expected, err := store.Commit(t.Context(), "all", operations...)
	if actual.IsDuplicate, actual.AttemptCount = true, expected.AttemptCount; err != nil || actual != expected || actual.Failure.Key != "e" {
		t.Errorf("outcome is %+v; the SDK has %+v and error %v", actual, expected, err)
	}
	if _, err := commitOperations(t, apiClient, "all", kv.Delete("a")); err == nil || !strings.Contains(err.Error(), "already used") {
		t.Errorf("error is %v, expected a mismatch", err)
	}
}

// testConcurrentCalls sends more than one flow-control window, and kills a node during the calls.
func testConcurrentCalls(t *testing.T, apiClient *apiclient.Client, killNode func() error) {
	const callCount = 400
	statuses := make(chan kv.Status, callCount)
	operations := []kv.Operation{kv.Put("large", make([]byte, 8000))}
	for index := range callCount {
		apiClient.CommitAsync(client.CallOptions{Timeout: callTimeout}, fmt.Sprint(index), operations, func(outcome kv.Outcome, _ error) { statuses <- outcome.Status })
	}
	for index := range callCount {
		if status := <-statuses; status != kv.StatusCommitted {
			t.Fatalf("status is %v, expected committed", status)
		}
		if index == callCount/10 {
			if err := killNode(); err != nil {
				t.Fatal(err)
			}
		}
	}
}
