package clients_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// startSlowProxy returns the URL of a proxy to address that passes bytesPerSecond to each client.
func startSlowProxy(t *testing.T, address string, bytesPerSecond int64) string {
	const chunkBytes = 10_000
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
		for ; err == nil; _, err = io.CopyN(downstream, upstream, chunkBytes) {
			time.Sleep(time.Duration(chunkBytes * int64(time.Second) / bytesPerSecond))
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go forwardConnection(downstream)
		}
	}()
	return "http://" + listener.Addr().String()
}

// The response needs 5 s of the call's 12 s. That is more than the third that a silent server gets.
func TestSlowResponseIsReceived(t *testing.T) {
	requireTools(t)
	const valueBytes = 250_000
	testCluster := clustertest.Start(t, 1)
	clienttest.Commit(t, clienttest.Open(t, testCluster.GetConfig().Path), kv.Put("key", make([]byte, valueBytes)))
	// A client of a node would discover the other nodes, and bypass the proxy.
	gateway, err := testCluster.StartGateway(t.Context())
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, gateway.Close()) })
	proxyURL := startSlowProxy(t, strings.TrimPrefix(gateway.Admin.BaseURL, "http://"), valueBytes/5)
	for directory, commandLine := range map[string]string{"node": "node dist/test/slow-reader.js", "python": "python tests/slow_reader.py"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			if output := runCommand(t, directory, commandLine, "PUCKETT_URL="+proxyURL); output != fmt.Sprintln(valueBytes) {
				t.Errorf("the output is %q, expected the length %d", output, valueBytes)
			}
		})
	}
}
