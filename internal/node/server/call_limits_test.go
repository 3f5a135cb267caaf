package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/node/server"
)

// maxNodeBytes is well above the pools with their garbage, and far below the heavy clients' data.
const maxNodeBytes = 900 << 20

// expectBoundedMemory samples the memory of node 0.0 for duration.
func (c *isolationCluster) expectBoundedMemory(duration time.Duration) {
	c.tb.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		if byteCount := c.getMetric(0, "go_memstats_heap_alloc_bytes"); byteCount == 0 || byteCount > maxNodeBytes {
			c.tb.Fatalf("the node's heap has %.0f bytes, expected 1 to %d", byteCount, maxNodeBytes)
		}
	}
}

// waitForResponse repeats a call until its response has fragment. It gives up before the timeouts
// that would end a stalled call by themselves.
func (c *isolationCluster) waitForResponse(method, body, fragment string) {
	c.tb.Helper()
	ctx, cancel := context.WithTimeout(c.tb.Context(), 20*time.Second)
	defer cancel()
	c.requireNoError(retry.RunUntilSuccess(ctx, 100*time.Millisecond, func() error {
		if response := c.callMethod(ctx, method, strings.NewReader(body)); !strings.Contains(response, fragment) {
			return fmt.Errorf("%s: response %.200s, expected %s", method, response, fragment)
		}
		return nil
	}))
}

// newGRPCClient returns a client with its own HTTP/2 connections.
func (c *isolationCluster) newGRPCClient() (*http.Client, puckettv1connect.StoreServiceClient) {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	c.tb.Cleanup(httpClient.CloseIdleConnections)
	return httpClient, puckettv1connect.NewStoreServiceClient(httpClient, c.config.GetURL(0), connect.WithGRPC())
}

func TestUnreadResponsesHaveBoundedMemoryAndAreEvicted(t *testing.T) {
	c := startIsolationCluster(t)
	c.startUnreadResponses(100)
	c.expectBoundedMemory(5 * time.Second)
	c.waitForResponse("Read", c.encodeLargeRead(largeRowCount), `"timestamp"`)
}

// stoppableConnection does not read while isStopped is set.
type stoppableConnection struct {
	net.Conn
	isStopped *atomic.Bool
}

func (c stoppableConnection) Read(buffer []byte) (int, error) {
	for c.isStopped.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return c.Conn.Read(buffer)
}

func TestUnreadGRPCResponsesAreEvicted(t *testing.T) {
	c := startIsolationCluster(t)
	var isStopped atomic.Bool
	defer isStopped.Store(false)
	httpClient, store := c.newGRPCClient()
	httpClient.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return stoppableConnection{connection, &isStopped}, err
	}
	_, err := store.GetBounds(t.Context(), &puckettv1.GetBoundsRequest{Keys: []string{"key"}})
	c.requireNoError(err)
	isStopped.Store(true)
	const callCount = 7 // Their responses nearly fill the memory for large messages.
	errs := make(chan error, callCount)
	for range callCount {
		go func() {
			_, err := store.Read(t.Context(), &puckettv1.ReadRequest{Keys: c.largeKeys})
			errs <- err
		}()
	}
	time.Sleep(2 * time.Second)
	c.waitForResponse("Read", c.encodeLargeRead(largeRowCount), `"timestamp"`)
	isStopped.Store(false)
	for range callCount {
		if <-errs != nil {
			return
		}
	}
	t.Error("all unread responses were completed, expected an eviction")
}

func TestStalledUploadsDoNotExcludeOtherCalls(t *testing.T) {
	c := startIsolationCluster(t)
	c.startStalledUploads()
	time.Sleep(time.Second)
	for range 20 {
		newEndpoint(t, c.config).expectCall("Read", `{"keys":["absent"]}`, 200, `"exists":false`)
	}
	c.waitForResponse("Commit", `{"transaction_id":"large","operations":[{"put":{"key":"large","value":"`+strings.Repeat("x", 200<<10)+`"}}]}`, `"committed"`)
}

func TestStalledStreamsAreEvicted(t *testing.T) {
	const connectionCount, streamCount = 9, 1000 // More calls than the node has memory for.
	c := startIsolationCluster(t)
	var endedCount atomic.Int32
	for range connectionCount {
		httpClient, store := c.newGRPCClient()
		_, err := store.GetBounds(t.Context(), &puckettv1.GetBoundsRequest{Keys: []string{"key"}})
		c.requireNoError(err)
		for range streamCount {
			body, bodyWriter := io.Pipe()
			t.Cleanup(func() { _ = bodyWriter.Close() })
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.config.GetURL(0)+servicePath+"Commit", body)
			request.Header.Set("Content-Type", "application/grpc")
			go func() {
				if response, err := httpClient.Do(request); err == nil {
					_ = response.Body.Close()
				}
				endedCount.Add(1)
			}()
		}
	}
	for endedCount.Load() == 0 { // The pool is full once it refuses or evicts a call.
		time.Sleep(10 * time.Millisecond)
	}
	newEndpoint(t, c.config).expectCall("ResolveOutcome", `{"transaction_id":"absent"}`, 200, `"aborted"`)
	c.waitForResponse("Read", `{"keys":["absent"]}`, `"rows"`)
}

// startLocalServer starts a server in this process.
func (c *isolationCluster) startLocalServer() (_ *server.Server, url string) {
	logger := slog.New(slog.DiscardHandler)
	credentials, err := c.config.LoadNodeCredentials(logger)
	c.requireNoError(err)
	listener, err := new(net.ListenConfig).Listen(c.tb.Context(), "tcp", "127.0.0.1:0")
	c.requireNoError(err)
	s := server.New(server.Config{Cluster: c.config, Credentials: credentials, Logger: logger, MaxConnectionCount: 100})
	serveResult := make(chan error, 1)
	go func() { serveResult <- s.Serve(listener) }()
	c.tb.Cleanup(func() { c.requireNoError(errors.Join(s.Shutdown(context.Background()), <-serveResult)) })
	return s, "http://" + listener.Addr().String()
}

// startServerWithFullLargePool returns the URL of a server in this process whose memory for large messages is full.
// A ResponseRecorder has no deadlines, so no eviction can end the uploads that fill it.
func (c *isolationCluster) startServerWithFullLargePool() string {
	s, url := c.startLocalServer()
	for range largestUploadCount {
		body := startLargestUpload(c.tb.Context(), s, url+servicePath+"Commit")
		// The server reads the body after it has reserved the memory.
		_, err := body.Write([]byte("{"))
		c.requireNoError(err)
	}
	return url
}

func TestExcessIsRefusedWithRetryDelay(t *testing.T) {
	c := startIsolationCluster(t)
	value, url := strings.Repeat("x", 200<<10), c.startServerWithFullLargePool()
	e := newEndpoint(t, c.config)
	e.baseURL = url
	e.expectCall("Commit", `{"transaction_id":"json","operations":[{"put":{"key":"large","value":"`+value+`"}}]}`, 200,
		`"status":"refused"`, `"refusal":"overloaded"`, `"retry_after":"0.100s"`)
	e.expectCommit("small", `{"put":{"key":"small","value":"x"}}`, 200, `"status":"committed"`)

	grpcClient, _ := c.newGRPCClient()
	put := &puckettv1.Operation_Put{Put: &puckettv1.Put{Key: "large", Content: &puckettv1.Put_Value{Value: value}}}
	for name, store := range map[string]puckettv1connect.StoreServiceClient{
		"gRPC": puckettv1connect.NewStoreServiceClient(grpcClient, url, connect.WithGRPC()), "Connect": puckettv1connect.NewStoreServiceClient(e.httpClient, url),
	} {
		outcome, err := store.Commit(t.Context(), &puckettv1.CommitRequest{TransactionId: name, Operations: []*puckettv1.Operation{{Kind: put}}})
		if outcome.GetStatus() != puckettv1.Status_refused || outcome.GetRetryAfter().AsDuration() <= 0 {
			t.Errorf("%s commit: outcome %v and error %v, expected refused with a retry delay", name, outcome, err)
		}
		_, err = store.Read(t.Context(), &puckettv1.ReadRequest{Keys: c.largeKeys})
		refusal, isConnectError := errors.AsType[*connect.Error](err)
		if !isConnectError || refusal.Code() != connect.CodeUnavailable || refusal.Meta().Get("Retry-After") != "1" || len(refusal.Details()) != 1 {
			t.Errorf("%s read: error %v, expected unavailable with Retry-After and a detail", name, err)
		}
	}
	e.expectCall("Read", `{"keys":["large"]}`, 200, `"exists":false`)
}

func TestDeadlineIncludesTheUpload(t *testing.T) {
	c := startIsolationCluster(t)
	body, bodyWriter := io.Pipe()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.config.GetURL(0)+servicePath+"Commit", body)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Connect-Timeout-Ms": {"100"}}
	time.AfterFunc(2*time.Second, func() {
		_, _ = io.WriteString(bodyWriter, `{"transaction_id":"late","operations":[{"delete":{"key":"key"}}]}`)
		_ = bodyWriter.Close()
	})
	response, err := c.httpClient.Do(request)
	c.requireNoError(err)
	defer response.Body.Close()
	if content, _ := io.ReadAll(response.Body); !strings.Contains(string(content), `"refused"`) {
		t.Errorf("response %s, expected the status refused", content)
	}
	newEndpoint(t, c.config).expectCall("GetOutcome", `{"transaction_id":"late"}`, 200, `"not_found"`)
}
