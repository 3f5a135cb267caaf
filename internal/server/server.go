// Package server is the HTTP listener of a node: the public API as gRPC and HTTP/JSON, the
// administrative interface, metrics and the dashboard, all behind one access check.
package server

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/puckett-rail/puckett/internal/admin"
	"github.com/puckett-rail/puckett/internal/clusterfile"
	"github.com/puckett-rail/puckett/internal/wire"
)

// Config describes the server of one node.
type Config struct {
	Cluster *clusterfile.Config
	// Credentials are the node's.
	Credentials *clusterfile.Credentials
	Self        wire.Address
	Node        admin.Node
	Logger      *slog.Logger
}

// Server serves the HTTP port of one node.
type Server struct {
	config     Config
	httpServer *http.Server
}

// New returns a server. It opens no connection until a request needs one.
func New(config Config) *Server {
	return &Server{config: config, httpServer: &http.Server{Handler: admin.NewHandler(config.Node), TLSConfig: config.Credentials.ListenTLS}}
}

// Serve accepts connections from a plain TCP listener until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	var err error
	if s.config.Cluster.IsSecure() {
		err = s.httpServer.ServeTLS(listener, "", "")
	} else {
		err = s.httpServer.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Shutdown closes the listener, waits for the requests in progress until ctx ends, and closes all
// connections. The node should keep running meanwhile.
func (s *Server) Shutdown(ctx context.Context) error {
	return errors.Join(s.httpServer.Shutdown(ctx), s.httpServer.Close())
}
