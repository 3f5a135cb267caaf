package httpserver

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
)

type outputRecorder struct {
	net.Conn
	output bytes.Buffer
}

func (r *outputRecorder) Write(data []byte) (int, error) { return r.output.Write(data) }

// insertGoAway writes output, byte by byte after the first requestOffset, where it calls sendGoAway.
func insertGoAway(output string, requestOffset int) string {
	recorder := &outputRecorder{}
	connection := newGoAwayConn(recorder, func(*goAwayConn) {}, nil)
	_, _ = connection.Write([]byte(output[:requestOffset])) // A bytes.Buffer cannot fail.
	connection.sendGoAway()
	for part := range slices.Chunk([]byte(output[requestOffset:]), 1) {
		_, _ = connection.Write(part)
	}
	return recorder.output.String()
}

func TestGoAwayIsInsertedAtTheNextFrameBoundary(t *testing.T) {
	var buffer bytes.Buffer
	framer := http2.NewFramer(&buffer, nil)
	var boundaries []int
	addBoundary := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
		boundaries = append(boundaries, buffer.Len())
	}
	addBoundary(framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 1}))
	addBoundary(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("a")}),
		framer.WriteContinuation(1, false, []byte("b")), framer.WriteContinuation(1, true, nil))
	addBoundary(framer.WriteData(1, true, make([]byte, 300)))
	addBoundary(framer.WriteGoAway(1, http2.ErrCodeNo, nil))
	output := buffer.String()
	for offset := frameHeaderBytes; offset <= len(output); offset++ {
		expected := output
		if index, _ := slices.BinarySearch(boundaries, offset); index < len(boundaries)-1 {
			expected = output[:boundaries[index]] + initialGoAwayFrame + output[boundaries[index]:]
		}
		if actual := insertGoAway(output, offset); actual != expected {
			t.Fatalf("with a request at offset %d the output is %x, expected %x", offset, actual, expected)
		}
	}
}

// blockingListener blocks Accept and Close until the channel closed is closed.
type blockingListener struct {
	net.Listener
	closed chan struct{}
}

func (l blockingListener) Accept() (net.Conn, error) {
	<-l.closed
	return nil, net.ErrClosed
}

func (l blockingListener) Close() error {
	<-l.closed
	return nil
}

func TestDrainClosesTheListenerBeforeItsGoAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{MaxConnectionCount: 1, Logger: slog.New(slog.DiscardHandler)})
		listener, recorder := blockingListener{closed: make(chan struct{})}, &outputRecorder{}
		if err := http2.NewFramer(newGoAwayConn(recorder, s.trackHTTP2Connection, nil), nil).WriteSettings(); err != nil {
			t.Fatal(err)
		}
		recorder.output.Reset()
		serveResult := make(chan error, 1)
		go func() { serveResult <- s.Serve(listener) }()
		synctest.Wait()
		drained := make(chan struct{})
		go func() {
			s.Drain(0)
			close(drained)
		}()
		if synctest.Wait(); recorder.output.Len() > 0 || s.drain.isClosing.Load() {
			t.Errorf("with an open listener, the output is %q and isClosing is %t, expected no output and false", &recorder.output, s.drain.isClosing.Load())
		}
		close(listener.closed)
		if synctest.Wait(); recorder.output.String() != initialGoAwayFrame || !s.drain.isClosing.Load() {
			t.Errorf("with a closed listener, the output is %q and isClosing is %t, expected a GOAWAY and true", &recorder.output, s.drain.isClosing.Load())
		}
		<-drained
		// The second Serve starts after Drain.
		if err := errors.Join(<-serveResult, s.Serve(listener)); err != nil {
			t.Errorf("Serve returned %v, expected nil", err)
		}
	})
}
