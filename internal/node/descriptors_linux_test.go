package node_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const (
	descriptorLimit     = 1024
	idleConnectionCount = 1100
	// shortageMessage is what a node logs when it finds no free descriptor for a file.
	shortageMessage = "too many open files; waiting"
)

// startLimitedFixture starts a fixture whose nodes have a hard limit of descriptorLimit.
func startLimitedFixture(t *testing.T) *fixture {
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "puckett")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec %q \"$@\"\n", descriptorLimit, clustertest.GetExecutable(t))
	// A concurrent fork would inherit the descriptor of the script, and make its execution fail with ETXTBSY.
	syscall.ForkLock.RLock()
	err := os.WriteFile(executable, []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	requireSuccess(t, err)
	layout := clusterfile.Layout{ShardCount: shardCount, Tuning: smallFileTuning}
	started, err := cluster.StartTemporary(t.Context(), t.TempDir(), layout, cluster.Options{Executable: executable})
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, started.Close()) })
	return startFixtureOnCluster(t, started)
}

// openIdleConnection connects to address, and sends prefix and nothing more.
func (f *fixture) openIdleConnection(address, prefix string) {
	connection, err := net.Dial("tcp", address)
	f.requireSuccess(err)
	f.t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, prefix)
	f.requireSuccess(err)
}

type discardingHandler struct{}

func (discardingHandler) HandleMessage(wire.Address, []byte) {}
func (discardingHandler) HandleDisconnect(wire.Address)      {}

// openIdleClient completes the handshake of the binary port of node, and sends no request.
func (f *fixture) openIdleClient(node wire.Address) {
	config := f.GetConfig()
	idle, err := transport.New(transport.Config{ClusterID: config.ClusterID.String(), Placement: config.NewPlacementTable()})
	f.requireSuccess(err)
	f.t.Cleanup(idle.Close)
	for deadline := time.Now().Add(conditionTimeout); !idle.IsConnected(node); idle.Poll(pollInterval, discardingHandler{}) {
		if time.Now().After(deadline) || !f.IsRunning(node) {
			f.t.Fatalf("cannot connect to %v", f.DescribeExit(node))
		}
	}
}

func TestIdleConnectionsDoNotExhaustDescriptors(t *testing.T) {
	const node wire.Address = 0
	const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	sendHTTP := func(prefix string) func(*fixture) {
		return func(f *fixture) {
			f.openIdleConnection(strings.TrimPrefix(f.GetConfig().GetURL(node), "http://"), prefix)
		}
	}
	for name, openConnection := range map[string]func(*fixture){
		"HTTP without a request":     sendHTTP(""),
		"HTTP with a partial header": sendHTTP("GET /healthz HTTP/1.1\r\n"),
		"HTTP after a request":       sendHTTP("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"),
		"HTTP 2 without a stream":    sendHTTP(http2Preface),
		"binary without a handshake": func(f *fixture) { f.openIdleConnection(f.GetConfig().Nodes[node].BinaryAddress, "") },
		"binary after the handshake": func(f *fixture) { f.openIdleClient(node) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startLimitedFixture(t)
			for range idleConnectionCount {
				openConnection(f)
			}
			f.expectNewConnectionsSucceed(node)
			initial := f.waitUntilReady(node)
			f.waitForStatus(node, "writes two checkpoints", func(status admin.Status) bool {
				return status.Storage.CheckpointCount >= initial.Storage.CheckpointCount+2
			})
			if f.hasLogged(node, "too many open files") {
				t.Errorf("the node exhausted its descriptors: %v", f.DescribeExit(node))
			}
			f.verifyBalances()
		})
	}
}

// expectNewConnectionsSucceed checks the health of node, and reads through a new SDK client. Its timeout
// is below the time after which the HTTP server closes an idle connection anyway.
func (f *fixture) expectNewConnectionsSucceed(node wire.Address) {
	healthClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 8 * time.Second}
	response, err := healthClient.Get(f.GetConfig().GetURL(node) + admin.HealthPath)
	if err != nil {
		f.t.Fatalf("health check: %v; %v", err, f.DescribeExit(node))
	}
	if f.requireSuccess(response.Body.Close()); response.StatusCode != http.StatusOK {
		f.t.Errorf("health check: status %d, expected 200", response.StatusCode)
	}
	newClient, err := client.Open(f.GetConfig().Path, client.Config{})
	f.requireSuccess(err)
	defer newClient.Close()
	f.waitUntil("a new client reads from every shard", func() bool {
		_, err := newClient.Read(f.ctx, formatAccountKeys()...)
		return err == nil
	})
}

func TestTransientDescriptorShortageDoesNotEndTheNode(t *testing.T) {
	f := startFixture(t)
	node := f.findLeader()
	initial := f.waitUntilReady(node)
	var limit unix.Rlimit
	f.requireSuccess(unix.Prlimit(initial.Process.PID, unix.RLIMIT_NOFILE, nil, &limit))
	f.requireSuccess(unix.Prlimit(initial.Process.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	f.waitUntil("the node fails to open a file", func() bool { return !f.IsRunning(node) || f.hasLogged(node, shortageMessage) })
	f.waitForCommits()
	if !f.IsRunning(node) {
		t.Fatal(f.DescribeExit(node))
	}
	f.requireSuccess(unix.Prlimit(initial.Process.PID, unix.RLIMIT_NOFILE, &limit, nil))
	f.waitForStatus(node, "writes two checkpoints", func(status admin.Status) bool {
		return status.Storage.CheckpointCount >= initial.Storage.CheckpointCount+2
	})
	f.verifyBalances()
}
