// Package server is the HTTP listener of a node or a gateway: the public API as gRPC and HTTP/JSON,
// the administrative interface, metrics and a node's dashboard, all behind one access check.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const (
	readTimeout    = 30 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 32 << 10
	// maxCallsPerConnection limits the concurrent calls of one HTTP/2 connection.
	maxCallsPerConnection = 1024
	// maxLongStreamsPerConnection leaves capacity for the calls that a client starts before it reads the GOAWAY.
	// Go's client does not wake a call that it has already queued, unless the connection has other traffic.
	maxLongStreamsPerConnection = 768
)

// Config describes a server.
type Config struct {
	Cluster     *clusterfile.Config
	Credentials *pki.ServerCredentials
	Self        wire.Address
	// Node is nil for a gateway.
	Node   admin.Node
	Logger *slog.Logger
	// MaxConnectionCount limits the open connections. It must be positive.
	MaxConnectionCount int
	// LoopCount is as in client.Config.
	LoopCount int
	// ReserveProcessors, if set, is called when a large message needs workerCount further processors.
	ReserveProcessors func(workerCount int)
}

// Server serves the HTTP port of one node or gateway.
type Server struct {
	config     Config
	service    *storeService
	mux        *http.ServeMux
	httpServer *http.Server
	drain      drainState
	denials    logfile.Limiter
	// decryptedServer serves the HTTP/2 connections that httpServer has accepted with TLS.
	decryptedServer *http.Server
	// listening ends after Drain has closed the listener.
	listening     context.Context
	stopListening context.CancelFunc
}

// New returns a server.
func New(config Config) *Server {
	draining, beginDraining := context.WithCancel(context.Background())
	s := &Server{
		config: config, mux: http.NewServeMux(),
		service: &storeService{
			credentials: &config.Credentials.Credentials, loopCount: config.LoopCount, isGateway: config.Node == nil,
			monitor: monitor.New(config.Cluster, &config.Credentials.Credentials), metrics: newCallMetrics(), draining: draining,
		},
	}
	s.service.monitor.ListKnownMoves = s.service.listAnnouncedMoves
	s.listening, s.stopListening = context.WithCancel(context.Background())
	// The cluster file may later be edited or replaced. After a failure, each call tries again and reports the error.
	_, _ = s.service.getClient()
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(!config.Cluster.IsSecure())
	s.httpServer = s.newHTTPServer(protocols)
	var decryptedProtocols http.Protocols
	decryptedProtocols.SetUnencryptedHTTP2(true)
	s.decryptedServer = s.newHTTPServer(decryptedProtocols)
	if config.Cluster.IsSecure() {
		s.httpServer.TLSConfig = config.Credentials.ListenTLS.Clone()
		s.httpServer.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": s.serveSecureHTTP2}
	}
	s.httpServer.RegisterOnShutdown(beginDraining)
	s.httpServer.RegisterOnShutdown(s.service.monitor.CloseConnections)
	if s.addAPIRoutes(); s.service.isGateway {
		s.addGatewayRoutes()
	} else {
		s.addNodeRoutes(drainingNode{config.Node, &s.drain})
	}
	return s
}

func (s *Server) newHTTPServer(protocols http.Protocols) *http.Server {
	return &http.Server{
		Handler:   s,
		Protocols: &protocols,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxCallsPerConnection, WriteByteTimeout: writeTimeout,
			MaxReceiveBufferPerStream: streamReceiveBytes, MaxReceiveBufferPerConnection: 2 * streamReceiveBytes,
		},
		ReadTimeout:    readTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ConnContext:    attachConnection,
		ConnState:      s.recordConnectionState,
		ErrorLog:       slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
}

// Serve accepts connections from a plain TCP listener until Drain or Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	listener = newLimitingListener(listener, s.config.MaxConnectionCount)
	if s.drain.listener.Store(&listener); s.drain.isDraining.Load() {
		return listener.Close() // Drain may have found no listener.
	}
	var err error
	if s.config.Cluster.IsSecure() {
		err = s.httpServer.ServeTLS(listener, "", "")
	} else {
		err = s.httpServer.Serve(goAwayListener{listener, s.trackHTTP2Connection})
	}
	if errors.Is(err, http.ErrServerClosed) || errors.Is(err, net.ErrClosed) && s.drain.isDraining.Load() {
		return nil
	}
	return err
}

// Shutdown closes the listener, waits for the requests in progress until ctx ends, and closes all
// connections. A stream ends once it has sent the results of the requests that it has started. A node should keep running meanwhile.
func (s *Server) Shutdown(ctx context.Context) error {
	defer time.AfterFunc(quietPeriod, s.drain.closeUnusedConnections).Stop()
	err := s.waitForRequests(ctx)
	// This ends the remaining calls as refused or unknown, and their responses need a moment.
	s.service.closeClient()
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
