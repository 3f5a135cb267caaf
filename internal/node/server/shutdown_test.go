package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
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
		s := &Server{config: Config{Cluster: &clusterfile.Config{}, Logger: slog.New(slog.DiscardHandler), MaxConnectionCount: 1}, service: &storeService{}}
		var protocols http.Protocols
		protocols.SetHTTP1(true)
		s.httpServer, s.decryptedServer = s.newHTTPServer(protocols), s.newHTTPServer(protocols)
		clientSocket, serverSocket := net.Pipe()
		defer clientSocket.Close()
		listener, serveResult := &pipeListener{connections: make(chan net.Conn)}, make(chan error, 1)
		go func() { serveResult <- s.Serve(listener) }()
		listener.connections <- serverSocket
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := errors.Join(s.Shutdown(ctx), <-serveResult); err != nil {
			t.Errorf("the shutdown has the error %v, expected none", err)
		}
	})
}
