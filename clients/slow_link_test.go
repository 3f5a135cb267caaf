package clients_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// startSlowProxy returns the URL of a proxy to address that passes bytesPerSecond to each client. If stallsOnce is true, the first
// connection that has passed stallBytes becomes silent.
func startSlowProxy(t *testing.T, address string, bytesPerSecond int64, stallsOnce bool) string {
	const stallBytes = 50_000
	var hasStalled atomic.Bool
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardConnection := func(downstream net.Conn) {
		defer downstream.Close()
		upstream, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(upstream, downstream)
			_ = upstream.Close()
		}()
		buffer := make([]byte, 10_000)
		var byteCount int
		for totalBytes := 0; err == nil; totalBytes += byteCount {
			if stallsOnce && totalBytes >= stallBytes && !hasStalled.Swap(true) {
				_, _ = io.Copy(io.Discard, upstream)
			}
			if byteCount, err = upstream.Read(buffer); err == nil {
				_, err = downstream.Write(buffer[:byteCount])
			}
			time.Sleep(time.Duration(int64(byteCount) * int64(time.Second) / bytesPerSecond))
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go forwardConnection(downstream)
		}
	}()
	return "http://" + listener.Addr().String()
}

const valueBytes = 250_000

// The response needs 6 s of the call's 12 s. That is more than the third that a silent server gets, plus a heartbeat interval.
func TestSlowResponseIsReceived(t *testing.T) { expectValueThroughProxy(t, valueBytes/6, false) }

func TestStalledResponseIsRequestedAgain(t *testing.T) {
	expectValueThroughProxy(t, 100*valueBytes, true)
}

// expectValueThroughProxy gets a row with a read and with a watch of each client, each through its own startSlowProxy.
func expectValueThroughProxy(t *testing.T, bytesPerSecond int64, stallsOnce bool) {
	requireTools(t)
	address := startGatewayWithValue(t)
	var group sync.WaitGroup
	for directory, commandLine := range map[string]string{"node": "node dist/test/slow-reader.js ", "python": "python tests/slow_reader.py "} {
		for _, method := range []string{"read", "watch"} {
			proxyURL := startSlowProxy(t, address, bytesPerSecond, stallsOnce)
			group.Go(func() {
				output, err := buildCommand(t, directory, commandLine+method, "PUCKETT_URL="+proxyURL).CombinedOutput()
				if err != nil || string(output) != fmt.Sprintln(valueBytes) {
					t.Errorf("the %s in %s has the output %q and the error %v, expected the length %d", method, directory, output, err, valueBytes)
				}
			})
		}
	}
	group.Wait()
}

// startGatewayWithValue returns the address of a gateway whose cluster has a row "{key}" of valueBytes.
func startGatewayWithValue(t *testing.T) string {
	testCluster := clustertest.Start(t, 1)
	clienttest.Commit(t, clienttest.Open(t, testCluster.GetConfig().Path), kv.Put("{key}", make([]byte, valueBytes)))
	// A client of a node would discover the other nodes, and bypass the proxy.
	gateway, err := testCluster.StartGateway(t.Context())
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, gateway.Close()) })
	return strings.TrimPrefix(gateway.Admin.BaseURL, "http://")
}

func TestStalledResponseIsRequestedAgainWithinAShortCall(t *testing.T) {
	requireTools(t)
	const program = `
import os, puckett
with puckett.Client.connect(os.environ["PUCKETT_URL"], timeout=180) as client:
    try:
        client.read(["{key}"], timeout=6)
    except puckett.UnavailableError as error:
        print(error)
`
	proxyURL := startSlowProxy(t, startGatewayWithValue(t), 100*valueBytes, true)
	var violation error
	if output := runCommand(t, "python", `python -c "$PROGRAM"`, "PROGRAM="+program, "PUCKETT_URL="+proxyURL); output != "" {
		violation = fmt.Errorf("the read failed, expected a retry after 2 s: %s", output)
	}
	knownbug.ExpectFailure(t, "Python can miss a response that stops", violation)
}
