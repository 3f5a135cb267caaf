package server_test

import (
	"crypto/tls"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/server"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// serveInProcess starts the server of a gateway, and returns an HTTP/2 connection to it.
func serveInProcess(t *testing.T, config *clusterfile.Config) (*server.Server, *http2.Framer) {
	logger := slog.New(slog.DiscardHandler)
	credentials, err := config.LoadNodeCredentials(logger)
	requireNoError(t, err)
	gateway := server.New(server.Config{Cluster: config, Credentials: credentials, Logger: logger, MaxConnectionCount: 1})
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	go func() { _ = gateway.Serve(listener) }() // A failure ends the connection.
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	requireNoError(t, err)
	if config.IsSecure() {
		dialConfig := credentials.DialTLS.Clone()
		dialConfig.NextProtos = []string{http2.NextProtoTLS}
		connection = tls.Client(connection, dialConfig)
	}
	t.Cleanup(func() { _ = connection.Close() })
	requireNoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(connection, http2.ClientPreface)
	requireNoError(t, err)
	framer := http2.NewFramer(connection, connection)
	requireNoError(t, framer.WriteSettings())
	return gateway, framer
}

// readFrameOfType skips the frames of other types.
func readFrameOfType[Frame http2.Frame](t *testing.T, framer *http2.Framer) Frame {
	t.Helper()
	for {
		frame, err := framer.ReadFrame()
		requireNoError(t, err)
		if expected, hasType := frame.(Frame); hasType {
			return expected
		}
	}
}

func TestDrainAnswersACallThatCrossesItsGoAway(t *testing.T) {
	t.Parallel()
	for _, usesTLS := range []bool{false, true} {
		gateway, framer := serveInProcess(t, clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: usesTLS}).GetConfig())
		readFrameOfType[*http2.SettingsFrame](t, framer)
		gateway.Drain(0)
		if goAway := readFrameOfType[*http2.GoAwayFrame](t, framer); goAway.LastStreamID != math.MaxInt32 || goAway.ErrCode != http2.ErrCodeNo {
			t.Fatalf("the first GOAWAY has the last stream %d and %v, expected 2^31-1 and NO_ERROR", goAway.LastStreamID, goAway.ErrCode)
		}
		headers := unreadRequest{method: http.MethodGet, path: "/healthz"}.encodeHeaders("127.0.0.1")
		requireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers, EndStream: true, EndHeaders: true}))
		readFrameOfType[*http2.HeadersFrame](t, framer)
		requireNoError(t, gateway.Shutdown(t.Context()))
		if goAway := readFrameOfType[*http2.GoAwayFrame](t, framer); goAway.LastStreamID != 1 {
			t.Errorf("the final GOAWAY has the last stream %d, expected 1", goAway.LastStreamID)
		}
	}
}
