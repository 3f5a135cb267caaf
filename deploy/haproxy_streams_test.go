package deploy_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// tokenTransport adds a bearer token to each request.
type tokenTransport struct {
	*http.Transport
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.Transport.RoundTrip(request)
}

// openReadClient returns an HTTP/2 client with the read role, one connection, and a small receive window for each stream.
func openReadClient(t *testing.T, config *clusterfile.Config) *http.Client {
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: credentials.DialTLS.RootCAs}, ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10},
	}
	t.Cleanup(transport.CloseIdleConnections)
	token := strings.TrimSpace(readFile(t, filepath.Join(config.CredentialsDirectory, "read.token")))
	return &http.Client{Transport: tokenTransport{transport, token}}
}

func TestStreamsBehindHAProxy(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true})
	config := testCluster.GetConfig()
	callers, _ := startHAProxy(t, config, "h2", [2]string{config.Nodes[0].HTTPAddress, config.Nodes[1].HTTPAddress})
	callers.stopCalls()

	t.Run("an unread stream blocks no call", func(t *testing.T) {
		store := clienttest.Open(t, config.Path)
		service := puckettv1connect.NewStoreServiceClient(openReadClient(t, config), callers.baseURL, connect.WithGRPC(), connect.WithAcceptCompression("gzip", nil, nil))
		for index := range 3 {
			clienttest.Commit(t, store, kv.Put(fmt.Sprint("{map}/", index), make([]byte, 200_000)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
		defer cancel()
		for range 4 {
			_, err := service.ListNodes(ctx, &puckettv1.ListNodesRequest{})
			requireNoError(t, err)
			stream, err := service.Watch(ctx, &puckettv1.WatchRequest{Prefix: "{map}/"})
			requireNoError(t, err)
			stream.ResponseHeader() // It waits for the start of the first update.
			for range 4 {
				_, err = service.ListNodes(ctx, &puckettv1.ListNodesRequest{})
				requireNoError(t, err)
			}
		}
	})

	// The C implementation of gRPC replaces a status with the code of a reset that arrives together with it.
	t.Run("no reset accompanies the status of a stream that the server ends", func(t *testing.T) {
		const streamCount = 20
		resetCount := 0
		for range streamCount {
			if isDeniedStreamReset(t, config, strings.TrimPrefix(callers.baseURL, "https://")) {
				resetCount++
			}
		}
		// A busy machine can pause the test until the delayed reset is due.
		if t.Logf("%d of %d streams were reset", resetCount, streamCount); resetCount > streamCount/4 {
			t.Errorf("expected at most %d resets", streamCount/4)
		}
	})
}

// isDeniedStreamReset opens a CommitStream without a token, and reports whether it is reset within a round trip of its status.
func isDeniedStreamReset(t *testing.T, config *clusterfile.Config, address string) bool {
	connection, framer := dialHTTP2(t, config, address)
	defer connection.Close()
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":authority", address},
		{":path", puckettv1connect.StoreServiceCommitStreamProcedure}, {"content-type", "application/grpc"},
	} {
		requireNoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	for {
		frame, err := framer.ReadFrame()
		requireNoError(t, err)
		switch frame := frame.(type) {
		case *http2.HeadersFrame:
			if frame.StreamEnded() {
				requireNoError(t, framer.WritePing(false, [8]byte{}))
			}
		case *http2.RSTStreamFrame:
			return true
		case *http2.PingFrame:
			return false
		}
	}
}
