package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/api"
)

const metricsPath = "/metrics"

// addRoute is the only way to add a route, so none is without a role.
func (s *Server) addRoute(pattern string, role wire.Role, handler http.Handler) {
	s.mux.Handle(pattern, s.requireRole(role, s.requireClusterID(handler)))
}

// addAPIRoutes adds the routes that nodes and gateways share.
func (s *Server) addAPIRoutes() {
	for _, route := range s.service.ListRoutes() {
		s.procedures[route.Procedure] = route
		s.addRoute(route.Procedure, route.Role, s.service.NewHandler(route))
	}
	s.addRoute("/", wire.RoleRead, http.HandlerFunc(serveUnknownPath))
}

func (s *Server) addNodeRoutes(node admin.Node) {
	adminHandler := admin.NewHandler(node)
	s.addRoute(admin.PathPrefix, wire.RoleAdmin, adminHandler)
	for _, path := range []string{admin.StatusPath, admin.PlacementPath} {
		s.addRoute(path, wire.RoleRead, adminHandler)
	}
	s.addMonitoringRoutes(func(ctx context.Context) error { return checkNodeReadiness(ctx, node) }, nodeCollector{node})

	dashboard := newDashboard(s.monitor)
	s.addRoute("GET /{$}", wire.RoleRead, dashboard)
	s.addRoute("GET "+dashboardPrefix, wire.RoleRead, dashboard)
}

func (s *Server) addGatewayRoutes() {
	s.addRoute(admin.PathPrefix, wire.RoleAdmin, admin.NewProfileHandler())
	s.addMonitoringRoutes(s.checkClusterAnswers, s.newGatewayReadinessGauge())
}

// addMonitoringRoutes adds the probes, the status of the credentials, and the metrics of all servers and of collectors.
func (s *Server) addMonitoringRoutes(checkReadiness func(context.Context) error, collectors ...prometheus.Collector) {
	s.addRoute("GET "+admin.HealthPath, wire.RoleNone, http.HandlerFunc(serveHealth))
	s.addRoute("GET "+admin.ReadyPath, wire.RoleNone, s.newReadinessHandler(checkReadiness))
	s.addRoute("GET "+admin.CredentialsPath, wire.RoleRead, admin.NewCredentialsHandler(s.config.Credentials))
	collectors = slices.Concat(collectors, s.service.ListCollectors(), newCredentialCollectors(s.config))
	s.addRoute("GET "+targetsPath, wire.RoleRead, http.HandlerFunc(s.serveTargets))
	s.addRoute("GET "+metricsPath, wire.RoleRead, newMetricsHandler(collectors...))
}

func serveUnknownPath(writer http.ResponseWriter, request *http.Request) {
	code := connect.CodeNotFound
	if request.ProtoMajor == 2 && request.Method == http.MethodPost {
		code = connect.CodeUnimplemented // gRPC's code for an unknown method.
	}
	api.WriteError(writer, request, code, fmt.Errorf("%s %q is not a route; the API is at POST /%s/METHOD, as in %s",
		request.Method, request.URL.Path, puckettv1connect.StoreServiceName, puckettv1connect.StoreServiceCommitProcedure))
}
