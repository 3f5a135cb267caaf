package deploy_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

var restartOptions = cluster.RestartOptions{BatchSize: 8, Timeout: conditionTimeout, OnProgress: func(int) {}}

// plainCallers commit through HTTP/1.1, and never retry.
type plainCallers struct {
	baseURL                   string
	commitCount, failureCount atomic.Int64
	firstFailure              atomic.Pointer[error]
	// stopCalls returns once the calls in progress have ended.
	stopCalls func()
}

func startPlainCallers(t *testing.T, config *clusterfile.Config, baseURL, token string, callerCount int) *plainCallers {
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: credentials.DialTLS.RootCAs}, MaxIdleConnsPerHost: callerCount}}
	commitOrder := func() error {
		body := fmt.Sprintf(`{"transaction_id": "%s", "operations": [{"put": {"key": "order/%[1]s", "value": "paid"}}]}`, rand.Text())
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, baseURL+"/puckett.v1.StoreService/Commit", strings.NewReader(body))
		if err != nil {
			return err
		}
		request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if content, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(content), `"committed"`) {
			return errors.Join(fmt.Errorf("%s: %s", response.Status, content), err)
		}
		return nil
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	callers := &plainCallers{baseURL: baseURL, stopCalls: func() { cancel(); group.Wait() }}
	t.Cleanup(callers.stopCalls)
	for range callerCount {
		group.Go(func() {
			for retry.Sleep(ctx, 10*time.Millisecond) == nil {
				if err := commitOrder(); err != nil {
					callers.firstFailure.CompareAndSwap(nil, &err)
					callers.failureCount.Add(1)
				} else {
					callers.commitCount.Add(1)
				}
			}
		})
	}
	return callers
}

func (c *plainCallers) expectNoFailure(t *testing.T) {
	t.Helper()
	if c.stopCalls(); c.failureCount.Load() > 0 {
		t.Errorf("%d calls failed and %d committed; the first failure is: %v", c.failureCount.Load(), c.commitCount.Load(), *c.firstFailure.Load())
	} else if t.Logf("%d calls committed", c.commitCount.Load()); c.commitCount.Load() == 0 {
		t.Error("no call committed")
	}
}

// startHAProxy runs haproxy.cfg in front of two servers, without the retries that would conceal their errors.
// The short connect timeout relies on those retries: without them, a handshake that a busy machine delays would fail its call.
func startHAProxy(t *testing.T, config *clusterfile.Config, protocol string, addresses [2]string) (callers *plainCallers, waitUntilBothUp func()) {
	readCredential := func(name string) string { return readFile(t, filepath.Join(config.CredentialsDirectory, name)) }
	address, statisticsAddress := reserveAddress(t), reserveAddress(t)
	content := adaptFile(t, "haproxy.cfg", ":7398", address, "gateway1:7399", addresses[0], "gateway2:7399", addresses[1], "option redispatch 1", "retries 0",
		"timeout connect 1s", "timeout connect 70s",
		"/etc/haproxy/puckett.pem", writeTemporaryFile(t, "puckett.pem", readCredential("node.pem")+readCredential("node-key.pem")),
		"/etc/haproxy/puckett-ca.pem alpn h2,http/1.1", filepath.Join(config.CredentialsDirectory, "ca.pem")+" alpn "+protocol)
	content += fmt.Sprintf("frontend statistics\n    bind %s\n    stats uri /\n", statisticsAddress)
	startProgram(t, clustertest.FindProgram(t, "haproxy"), "-db", "-n", "1000", "-f", writeTemporaryFile(t, "haproxy.cfg", content))
	waitUntilBothUp = func() {
		waitUntil(t, func() error {
			response, err := http.Get("http://" + statisticsAddress + "/;csv")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			table, err := io.ReadAll(response.Body)
			if upCount := len(regexp.MustCompile(`,UP,.*L7OK`).FindAll(table, -1)); upCount != len(addresses) {
				return errors.Join(fmt.Errorf("%d servers are up, expected %d:\n%s", upCount, len(addresses), table), err)
			}
			return nil
		})
	}
	waitUntilBothUp()
	requireStreamCapacity(t, config, address)
	return startPlainCallers(t, config, "https://"+address, strings.TrimSpace(readCredential("write.token")), 16), waitUntilBothUp
}

// dialHTTP2 returns a connection on which the preface has been sent. The caller must close it.
func dialHTTP2(t *testing.T, config *clusterfile.Config, address string) (io.Closer, *http2.Framer) {
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: credentials.DialTLS.RootCAs, NextProtos: []string{http2.NextProtoTLS}}}
	connection, err := dialer.DialContext(t.Context(), "tcp", address)
	requireNoError(t, err)
	framer := http2.NewFramer(connection, connection)
	_, err = io.WriteString(connection, http2.ClientPreface)
	requireNoError(t, errors.Join(err, framer.WriteSettings()))
	return connection, framer
}

// requireStreamCapacity checks that the fetches of one client's buyers, which wait for a lock, leave a stream for its holder.
func requireStreamCapacity(t *testing.T, config *clusterfile.Config, address string) {
	// Each of the two servers refuses a call above 8,192.
	const admittedCallCount = 2 * 8192
	connection, framer := dialHTTP2(t, config, address)
	defer connection.Close()
	frame, err := framer.ReadFrame()
	requireNoError(t, err)
	if streamCount, _ := frame.(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams); streamCount <= admittedCallCount {
		t.Errorf("HAProxy allows %d streams on a connection, expected more than %d", streamCount, admittedCallCount)
	}
}

func TestGatewaysRestartBehindHAProxyWithoutAnError(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"http/1.1", "h2"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 2, ForceTLS: true})
			config, addresses := testCluster.GetConfig(), [2]string{reserveAddress(t), reserveAddress(t)}
			startGateway := func(address string) *exec.Cmd {
				return startProgram(t, clustertest.GetExecutable(t), "gateway", "--cluster", config.Path, "--listen", address, "--cores", "1")
			}
			gateways := []*exec.Cmd{startGateway(addresses[0]), startGateway(addresses[1])}
			callers, waitUntilBothUp := startHAProxy(t, config, protocol, addresses)
			requireNoError(t, testCluster.RestartRolling(t.Context(), config.GetAllNodes(), restartOptions))
			for index, gateway := range gateways {
				requireNoError(t, errors.Join(gateway.Process.Signal(syscall.SIGTERM), gateway.Wait()))
				startGateway(addresses[index])
				waitUntilBothUp()
			}
			callers.expectNoFailure(t)
		})
	}
}

func TestNodesRestartBehindHAProxyWithoutAnError(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true})
	config := testCluster.GetConfig()
	callers, _ := startHAProxy(t, config, "http/1.1", [2]string{config.Nodes[0].HTTPAddress, config.Nodes[1].HTTPAddress})
	requireNoError(t, testCluster.RestartRolling(t.Context(), config.GetAllNodes(), restartOptions))
	callers.expectNoFailure(t)
}
