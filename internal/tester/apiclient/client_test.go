package apiclient_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/apiclient"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const callTimeout = time.Minute

var protocols = []apiclient.Protocol{apiclient.ProtocolHTTP, apiclient.ProtocolGRPC, apiclient.ProtocolGRPCStream}

// openClient returns a client that calls two followers.
func openClient(t *testing.T, cluster *clusterfile.Config, protocol apiclient.Protocol, network workload.Network) *apiclient.Client {
	t.Helper()
	apiClient, err := apiclient.New(apiclient.Config{Cluster: cluster, Protocol: protocol, Addresses: apiclient.SelectNodeAddresses(cluster, 2), Network: network})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(apiClient.Close)
	return apiClient
}

func commitOperations(t *testing.T, apiClient *apiclient.Client, transactionID string, operations ...kv.Operation) (kv.Outcome, error) {
	return driver.Await(t.Context(), func(done func(kv.Outcome, error)) {
		apiClient.CommitAsync(client.CallOptions{Timeout: callTimeout}, transactionID, operations, done)
	})
}

func TestProtocols(t *testing.T) {
	for _, protocol := range protocols {
		for _, usesTLS := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s with TLS %v", protocol, usesTLS), func(t *testing.T) {
				testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: usesTLS})
				apiClient := openClient(t, testCluster.GetConfig(), protocol, workload.Network{})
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
	if actual.IsDuplicate, actual.AttemptCount = true, expected.AttemptCount; err != nil || !reflect.DeepEqual(actual, expected) || actual.Failure.Key != "e" {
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

func TestRoundTripCoversTheHopToTheAPI(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	config := clustertest.Start(t, 1).GetConfig()
	for _, protocol := range protocols {
		apiClient := openClient(t, config, protocol, workload.Network{RoundTrip: roundTrip})
		startTime := time.Now()
		outcome, err := commitOperations(t, apiClient, string(protocol), kv.Delete("key"))
		if latency := time.Since(startTime); err != nil || outcome.Status != kv.StatusCommitted || latency < roundTrip {
			t.Errorf("%s: %v and error %v after %v, expected a commit after at least %v", protocol, outcome.Status, err, latency, roundTrip)
		}
	}
}

func TestStreamReadsBounds(t *testing.T) {
	apiClient := openClient(t, clustertest.Start(t, 1).GetConfig(), apiclient.ProtocolGRPCStream, workload.Network{})
	if _, err := commitOperations(t, apiClient, "counter", kv.PutCounter("counter", 3, 0, 9)); err != nil {
		t.Fatal(err)
	}
	bounds, err := driver.Await(t.Context(), func(done func([]kv.Bounds, error)) {
		apiClient.GetBoundsAsync(client.CallOptions{}, []string{"counter", "absent"}, func(bounds []kv.Bounds, err error) { done(slices.Clone(bounds), err) })
	})
	if err != nil || len(bounds) != 2 || !bounds[0].MayBeCounter || bounds[0].Lowest != 3 || bounds[0].Highest != 3 || bounds[1].MayBeCounter || !bounds[1].MayBeMissing {
		t.Errorf("bounds %+v and error %v, expected a counter of 3 and an absent row", bounds, err)
	}
}

func TestUnknownIsReportedOnlyAfterSending(t *testing.T) {
	testCluster := clustertest.Start(t, 1)
	config := testCluster.GetConfig()
	apiClients := map[apiclient.Protocol]*apiclient.Client{}
	for _, protocol := range protocols {
		apiClients[protocol] = openClient(t, config, protocol, workload.Network{})
		if _, err := commitOperations(t, apiClients[protocol], string(protocol), kv.Delete("key")); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct {
		injectFault    func(...wire.Address) error
		expectedStatus kv.Status
	}{{testCluster.Pause, kv.StatusUnknown}, {testCluster.Kill, kv.StatusRefused}} {
		if err := step.injectFault(config.GetAllNodes()...); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second) // A client notices a closed connection meanwhile.
		for protocol, apiClient := range apiClients {
			outcome, err := driver.Await(t.Context(), func(done func(kv.Outcome, error)) {
				apiClient.CommitAsync(client.CallOptions{Timeout: time.Second}, "fault", []kv.Operation{kv.Delete("key")}, done)
			})
			if err != nil || outcome.Status != step.expectedStatus {
				t.Errorf("%s: %v and error %v, expected %v", protocol, outcome.Status, err, step.expectedStatus)
			}
		}
	}
}

func TestInvalidTokenIsAnError(t *testing.T) {
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig()
	t.Setenv(pki.TokenVariable, "not one of the tokens")
	for _, protocol := range protocols {
		apiClient := openClient(t, config, protocol, workload.Network{})
		if _, err := commitOperations(t, apiClient, "denied", kv.Delete("key")); err == nil || !strings.Contains(err.Error(), "unauthenticated") {
			t.Errorf("%s: error %v, expected unauthenticated", protocol, err)
		}
	}
}
