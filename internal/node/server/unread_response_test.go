package server_test

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const unreadResponsesPerConnection = 1000

// unreadRequest is a request whose response has a flow-control window of 0.
type unreadRequest struct{ method, path, token string }

func (r unreadRequest) encodeHeaders(address string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", r.method}, {":scheme", "https"}, {":authority", address}, {":path", r.path},
		{"content-type", "application/proto"}, {"authorization", "Bearer " + r.token},
	} {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}) // A bytes.Buffer cannot fail.
	}
	return block.Bytes()
}

// sendOnNewConnection returns once the server has begun or reset every response, or has closed the connection.
func (r unreadRequest) sendOnNewConnection(t *testing.T, address string, config *tls.Config) {
	connection, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	requireNoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	output, headers := bytes.NewBufferString(http2.ClientPreface), r.encodeHeaders(address)
	framer := http2.NewFramer(output, connection)
	requireNoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for index := range uint32(unreadResponsesPerConnection) {
		requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: headers, EndStream: true, EndHeaders: true}))
	}
	_, err = output.WriteTo(connection)
	for isAnswered := map[uint32]bool{0: true}; err == nil && len(isAnswered) <= unreadResponsesPerConnection; {
		var frame http2.Frame
		if frame, err = framer.ReadFrame(); err == nil {
			isAnswered[frame.Header().StreamID] = true
		}
	}
}

func (e endpoint) countGoroutines(token string) int {
	e.t.Helper()
	code, body := e.sendRequest(http.MethodGet, "/metrics", "", "Authorization: Bearer "+token)
	match := regexp.MustCompile(`(?m)^go_goroutines (\d+)$`).FindStringSubmatch(body)
	if match == nil {
		e.t.Fatalf("/metrics returned %d %.200s, expected go_goroutines", code, body)
	}
	count, err := strconv.Atoi(match[1])
	requireNoError(e.t, err)
	return count
}

func TestUnreadHTTP2ResponsesAreBounded(t *testing.T) {
	for name, c := range map[string]struct {
		request                            unreadRequest
		hasToken                           bool
		connectionCount, maxGoroutineCount int
	}{
		"probe":           {unreadRequest{method: "GET", path: "/healthz"}, false, 5, 2500},
		"unauthenticated": {unreadRequest{method: "POST", path: servicePath + "ListNodes"}, false, 5, 2500},
		"page":            {unreadRequest{method: "GET", path: "/absent"}, true, 2, 500},
		"call":            {unreadRequest{method: "POST", path: servicePath + "ListNodes"}, true, 16, 13_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig()
			credentials, err := config.LoadClientCredentials()
			requireNoError(t, err)
			if c.hasToken {
				c.request.token = credentials.Token
			}
			e, dialConfig := newEndpoint(t, config), credentials.DialTLS.Clone()
			dialConfig.NextProtos = []string{http2.NextProtoTLS}
			for range c.connectionCount {
				c.request.sendOnNewConnection(t, strings.TrimPrefix(e.baseURL, "https://"), dialConfig)
			}
			// Refused requests need a moment to end. Unread responses never do.
			for deadline := time.Now().Add(20 * time.Second); e.countGoroutines(credentials.Token) > c.maxGoroutineCount; time.Sleep(50 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("the node has %d goroutines, expected at most %d", e.countGoroutines(credentials.Token), c.maxGoroutineCount)
				}
			}
			transport := &http.Transport{TLSClientConfig: dialConfig, ForceAttemptHTTP2: true}
			t.Cleanup(transport.CloseIdleConnections)
			e.httpClient = &http.Client{Transport: transport}
			if code, body := e.sendRequest(http.MethodGet, "/healthz", ""); code != http.StatusOK {
				t.Errorf("/healthz on another connection returned %d %s, expected 200", code, body)
			}
		})
	}
}
