package httpserver

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// pipeListener yields the connections of its channel, which Close closes.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	close(l.connections)
	return nil
}

func TestShutdownDoesNotWaitForAConnectionWithoutARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{MaxConnectionCount: 1, Logger: slog.New(slog.DiscardHandler)})
		clientSocket, serverSocket := net.Pipe()
		defer clientSocket.Close()
		listener, serveResult := &pipeListener{connections: make(chan net.Conn)}, make(chan error, 1)
		go func() { serveResult <- s.Serve(listener) }()
		listener.connections <- serverSocket
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := errors.Join(s.Shutdown(ctx, func() {}), <-serveResult); err != nil {
			t.Errorf("the shutdown has the error %v, expected none", err)
		}
	})
}
