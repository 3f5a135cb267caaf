// Package server assembles the HTTP port of a node or a gateway: the public API, the administrative interface,
// metrics and a node's dashboard, all behind one access check and one admission policy.
package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/api"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

// DefaultDrainTime covers three failed checks at an interval of 2 s, which are HAProxy's defaults.
const DefaultDrainTime = 7 * time.Second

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
	config    Config
	clusterID string
	http      *httpserver.Server
	admission *admission.Controller
	monitor   *monitor.Monitor
	service   *api.Service
	mux       *http.ServeMux
	// procedures has the routes of the API. Any other path has admission.ClassOther.
	procedures map[string]api.Route
	denials    logfile.Limiter
}

// New returns a server.
func New(config Config) *Server {
	credentials := &config.Credentials.Credentials
	s := &Server{
		config: config, clusterID: config.Cluster.ClusterID.String(), admission: admission.NewController(config.MaxConnectionCount, config.ReserveProcessors),
		monitor: monitor.New(config.Cluster, credentials), mux: http.NewServeMux(), procedures: map[string]api.Route{},
	}
	s.monitor.FollowsGroups = config.Node == nil
	s.service = api.NewService(api.Config{Monitor: s.monitor, Credentials: credentials, Logger: config.Logger, LoopCount: config.LoopCount, IsGateway: config.Node == nil})
	httpConfig := httpserver.Config{Handler: s, RespondEarly: s.refuseEarly, Logger: config.Logger, MaxConnectionCount: config.MaxConnectionCount}
	if config.Cluster.IsSecure() {
		httpConfig.TLS = config.Credentials.ListenTLS
	}
	s.http = httpserver.New(httpConfig)
	s.http.RegisterOnShutdown(s.service.EndStreams)
	s.http.RegisterOnShutdown(s.monitor.CloseConnections)
	if s.addAPIRoutes(); config.Node == nil {
		s.addGatewayRoutes()
	} else {
		s.addNodeRoutes(drainingNode{config.Node, s.http})
	}
	return s
}

// Serve is httpserver.Server.Serve.
func (s *Server) Serve(listener net.Listener) error { return s.http.Serve(listener) }

// Drain is httpserver.Server.Drain.
func (s *Server) Drain(drainTime time.Duration) { s.http.Drain(drainTime) }

// Shutdown waits for the requests in progress until ctx ends, ends the others as refused or unknown, and closes all
// connections. A stream ends once it has sent the results of the requests that it has started. A node should keep running meanwhile.
func (s *Server) Shutdown(ctx context.Context) error { return s.http.Shutdown(ctx, s.service.Close) }
