package clients_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

// scriptedNode leads the only shard of a cluster, and answers the Go client as a retryScenario says.
type scriptedNode struct {
	t           *testing.T
	scenario    *retryScenario
	clusterPath string
	network     *transport.Transport
	// lastStep is the answer to the last commit request.
	lastStep string

	mutex sync.Mutex
	// commits describes each commit request.
	commits    []string
	isResolved bool
}

func startScriptedNode(t *testing.T, scenario *retryScenario) *scriptedNode {
	n := &scriptedNode{t: t, scenario: scenario, clusterPath: filepath.Join(t.TempDir(), clusterfile.FileName)}
	content := fmt.Sprintf("format_version: %d\ncluster_id: %q\nshard_count: 1\ndata_directory: data\nhosts:\n- address: 127.0.0.1\n  nodes:\n", clusterfile.FormatVersion, clusterfile.NewID().String())
	// The followers accept no connection, and the client uses no HTTP port.
	var listeners [keyspace.ReplicaCount]net.Listener
	for replica := range listeners {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireSuccess(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners[replica] = listener
		content += fmt.Sprintf("  - {id: \"0.%d\", http_port: %d, binary_port: %d}\n", replica, replica+1, listener.Addr().(*net.TCPAddr).Port)
	}
	requireSuccess(t, os.WriteFile(n.clusterPath, []byte(content), 0o600))
	config, err := clusterfile.Load(n.clusterPath)
	requireSuccess(t, err)
	n.network, err = transport.New(transport.Config{ClusterID: config.ClusterID.String(), Placement: config.NewPlacementTable(), Listener: listeners[0], EnableFaultInjection: true})
	requireSuccess(t, err)
	var loop sync.WaitGroup
	loop.Go(func() {
		defer n.network.Close()
		for t.Context().Err() == nil {
			n.network.Poll(10*time.Millisecond, n)
			n.network.Flush()
		}
	})
	t.Cleanup(loop.Wait)
	return n
}

func (n *scriptedNode) getRequests() (commits []string, isResolved bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.commits), n.isResolved
}

func (*scriptedNode) HandleDisconnect(wire.Address) {}

func (n *scriptedNode) HandleMessage(from wire.Address, payload []byte) {
	var request wire.Request
	if request.Decode(payload) != nil {
		return // It is a call report.
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if response, isAnswered := n.buildResponse(&request); isAnswered {
		response.Method, response.ID = request.GetMethod(), request.ID
		n.network.Send(from, response.Append(nil))
	}
}

func (n *scriptedNode) buildResponse(request *wire.Request) (response wire.Response, isAnswered bool) {
	switch body := request.Body.(type) {
	case *wire.CommitRequest:
		n.lastStep = n.scenario.Commits[min(len(n.commits), len(n.scenario.Commits)-1)]
		n.commits = append(n.commits, fmt.Sprint(*body))
		return n.runStep(n.lastStep)
	case *wire.ResolveRequest:
		n.isResolved = true
		return n.runStep(n.scenario.Resolution)
	case *wire.GetOutcomeRequest:
		if n.lastStep == "unreachable" {
			return sessiontest.NewRefusalResponse(kv.RefusalUnreachable), true
		}
		return sessiontest.NewOutcomeResponse(kv.StatusNotFound), true
	case *wire.FetchRequest:
		return wire.Response{Fetched: make([]lock.FetchedRow, len(body.Keys))}, true
	default:
		return wire.Response{}, request.GetMethod() != wire.MethodRelease
	}
}

func (n *scriptedNode) runStep(step string) (response wire.Response, isAnswered bool) {
	committed := kv.Outcome{Status: kv.StatusCommitted, IsInteractive: true, RequestHash: 1}
	switch step {
	case "committed":
		committed.Fingerprint = format.HashFingerprint(scenarioFingerprint)
		return wire.Response{Outcome: committed}, true
	case "mismatch":
		// A resolution has no operations that the coordinator could compare.
		if n.isResolved {
			return wire.Response{Outcome: committed}, true
		}
		return wire.Response{Code: wire.CodeMismatch, Outcome: committed}, true
	case "aborted":
		return sessiontest.NewOutcomeResponse(kv.StatusAborted), true
	case "unknown", "internal":
		return wire.Response{Code: wire.CodeUnknown}, true
	case "unavailable":
		return sessiontest.NewRefusalResponse(kv.RefusalUnavailable), true
	case "unreachable", "unreachable_checked":
		return sessiontest.NewRefusalResponse(kv.RefusalUnreachable), true
	case "conflict":
		return sessiontest.NewRefusalResponse(kv.RefusalConflict), true
	case "denied":
		return wire.Response{Code: wire.CodeDenied}, true
	case "expired":
		return wire.Response{Code: wire.CodeIDExpired}, true
	case "disconnect":
		if err := n.network.ResetConnections(); err != nil {
			n.t.Error(err)
		}
	case "silence":
	default:
		n.t.Errorf("the step %q is not defined", step)
	}
	return wire.Response{}, false
}
