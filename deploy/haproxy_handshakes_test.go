package deploy_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// The overload depends on the machine's speed, so the test measures its cause: a handshake with a gateway for each HTTP/1.1 caller.
func TestKnownIssueHAProxyOpensAConnectionForEachCaller(t *testing.T) {
	t.Parallel()
	const callerCount, countedPath = 20, "/counted"
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig()
	certificate, err := tls.LoadX509KeyPair(filepath.Join(config.CredentialsDirectory, "node.pem"), filepath.Join(config.CredentialsDirectory, "node-key.pem"))
	requireNoError(t, err)
	var remoteAddresses sync.Map
	var connectionCount atomic.Int64
	var addresses [2]string
	for index := range addresses {
		gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path != countedPath {
				return
			}
			if _, isKnown := remoteAddresses.LoadOrStore(fmt.Sprint(index, request.RemoteAddr), true); !isKnown {
				connectionCount.Add(1)
			}
		}))
		gateway.EnableHTTP2, gateway.TLS = true, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}
		gateway.StartTLS()
		t.Cleanup(gateway.Close)
		addresses[index] = gateway.Listener.Addr().String()
	}
	callers, _ := startHAProxy(t, config, "h2,http/1.1", addresses)
	callers.stopCalls()

	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: credentials.DialTLS.RootCAs}, DisableKeepAlives: true}}
	for range callerCount {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, callers.baseURL+countedPath, nil)
		requireNoError(t, err)
		response, err := httpClient.Do(request)
		requireNoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		if requireNoError(t, errors.Join(err, response.Body.Close())); response.StatusCode != http.StatusOK {
			t.Fatalf("the status is %s, expected 200", response.Status)
		}
	}
	var violation error
	if count := connectionCount.Load(); count >= callerCount {
		violation = fmt.Errorf("%d sequential callers used %d connections to the gateways, expected fewer", callerCount, count)
	}
	knownbug.ExpectFailure(t, "A burst of connections overloads gateways behind HAProxy", violation)
}
