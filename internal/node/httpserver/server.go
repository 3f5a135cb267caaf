// Package httpserver runs an HTTP port: HTTP/1 and HTTP/2 with or without TLS, a limit on the connections, and a drain that fails no call.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	readTimeout    = 30 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10
	// WriteTimeout ends an HTTP/2 connection whose socket accepts no byte.
	WriteTimeout = 10 * time.Second
	// UnreadTimeout ends a connection whose output the client's host does not acknowledge.
	UnreadTimeout = time.Minute
	// StreamReceiveBytes is HTTP/2's receive window for one call. It is half of a connection's, so
	// that a stream which is not read leaves capacity for other calls, such as ResolveOutcome.
	StreamReceiveBytes = 512 << 10
	// maxCallsPerConnection limits the concurrent calls of one HTTP/2 connection.
	maxCallsPerConnection = 1024
	// maxLongStreamsPerConnection leaves capacity for the calls that a client starts before it reads the GOAWAY.
	// Go's client does not wake a call that it has already queued, unless the connection has other traffic.
	maxLongStreamsPerConnection = 768
)

// Config describes a server.
type Config struct {
	Handler http.Handler
	// RespondEarly may be nil.
	RespondEarly EarlyResponder
	// TLS is nil for a port without encryption.
	TLS    *tls.Config
	Logger *slog.Logger
	// MaxConnectionCount limits the open connections. It must be positive.
	MaxConnectionCount int
}

// Server serves one port.
type Server struct {
	config     Config
	httpServer *http.Server
	// decryptedServer serves the HTTP/2 connections that httpServer has accepted with TLS.
	decryptedServer *http.Server
	drain           drainState
	// listening ends after Drain has closed the listener.
	listening     context.Context
	stopListening context.CancelFunc
}

// New returns a server.
func New(config Config) *Server {
	s := &Server{config: config}
	s.listening, s.stopListening = context.WithCancel(context.Background())
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(config.TLS == nil)
	s.httpServer = s.newHTTPServer(protocols)
	var decryptedProtocols http.Protocols
	decryptedProtocols.SetUnencryptedHTTP2(true)
	s.decryptedServer = s.newHTTPServer(decryptedProtocols)
	if config.TLS != nil {
		s.httpServer.TLSConfig = config.TLS.Clone()
		s.httpServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": s.serveSecureHTTP2}
	}
	return s
}

func (s *Server) newHTTPServer(protocols http.Protocols) *http.Server {
	return &http.Server{
		Handler:   http.HandlerFunc(s.serveRequest),
		Protocols: &protocols,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxCallsPerConnection, WriteByteTimeout: WriteTimeout,
			MaxReceiveBufferPerStream: StreamReceiveBytes, MaxReceiveBufferPerConnection: 2 * StreamReceiveBytes,
		},
		ReadTimeout:    readTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ConnContext:    AttachConnection,
		ConnState:      s.recordConnectionState,
		ErrorLog:       slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
}

// Serve accepts connections from a plain TCP listener until Drain or Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	listener = newLimitingListener(listener, s.config.MaxConnectionCount)
	if s.drain.listener.Store(&listener); s.IsDraining() {
		return listener.Close() // Drain may have found no listener.
	}
	var err error
	if s.config.TLS != nil {
		err = s.httpServer.ServeTLS(listener, "", "")
	} else {
		err = s.httpServer.Serve(goAwayListener{listener, s.trackHTTP2Connection, s.config.RespondEarly})
	}
	if errors.Is(err, http.ErrServerClosed) || errors.Is(err, net.ErrClosed) && s.IsDraining() {
		return nil
	}
	return err
}

// RegisterOnShutdown makes Shutdown start action in its own goroutine, once it has closed the listener.
func (s *Server) RegisterOnShutdown(action func()) { s.httpServer.RegisterOnShutdown(action) }

// Shutdown closes the listener, and waits for the requests in progress until ctx ends. It then calls endRequests,
// allows finalResponseTimeout for their responses, and closes all connections.
func (s *Server) Shutdown(ctx context.Context, endRequests func()) error {
	defer time.AfterFunc(quietPeriod, s.drain.closeUnusedConnections).Stop()
	err := s.waitForRequests(ctx)
	endRequests()
	flushContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalResponseTimeout)
	defer cancel()
	_ = s.waitForRequests(flushContext) // err already reports calls that did not finish.
	return errors.Join(err, s.httpServer.Close(), s.decryptedServer.Close())
}

// waitForRequests calls http.Server.Shutdown on both servers.
func (s *Server) waitForRequests(ctx context.Context) error {
	var group errgroup.Group
	for _, httpServer := range []*http.Server{s.httpServer, s.decryptedServer} {
		group.Go(func() error { return httpServer.Shutdown(ctx) })
	}
	return group.Wait()
}
