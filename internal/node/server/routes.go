package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// Without gzip, the size of a request on the wire bounds its size in memory.
var noCompression = connect.WithCompression("gzip", nil, nil)

// addRoute is the only way to add a route, so none is without a role.
func (s *Server) addRoute(pattern string, role wire.Role, handler http.Handler) {
	s.mux.Handle(pattern, s.requireRole(role, s.requireClusterID(handler)))
}

// methodRouter adds the routes of the API's methods.
type methodRouter struct {
	*Server
	memory                      *callMemory
	unaryOptions, streamOptions connect.HandlerOption
}

// addAPIRoutes adds the routes that nodes and gateways share. Fetch can take locks, so it counts as a write.
func (s *Server) addAPIRoutes() {
	r := methodRouter{Server: s, memory: newCallMemory(max(s.config.MaxConnectionCount, minStreamLimit), s.config.ReserveProcessors)}
	r.streamOptions = connect.WithHandlerOptions(noCompression, connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithCodec(boundedProtoCodec{}), connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")))
	r.unaryOptions = connect.WithHandlerOptions(r.streamOptions, connect.WithRequestGate(admitCall),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(s.service.metrics.observeCalls), connect.UnaryInterceptorFunc(s.service.limitResponse)))

	addMethod(r, puckettv1connect.StoreServiceReadProcedure, wire.RoleRead, s.service.Read)
	addMethod(r, puckettv1connect.StoreServiceGetBoundsProcedure, wire.RoleRead, s.service.GetBounds)
	addMethod(r, puckettv1connect.StoreServiceScanProcedure, wire.RoleRead, s.service.Scan)
	addMethod(r, puckettv1connect.StoreServiceOpenSnapshotProcedure, wire.RoleRead, s.service.OpenSnapshot)
	addMethod(r, puckettv1connect.StoreServiceCloseSnapshotProcedure, wire.RoleRead, s.service.CloseSnapshot)
	addMethod(r, puckettv1connect.StoreServiceScanHoldsProcedure, wire.RoleRead, s.service.ScanHolds)
	addMethod(r, puckettv1connect.StoreServiceDeletePrefixProcedure, wire.RoleWrite, s.deletePrefix)
	addMethod(r, puckettv1connect.StoreServiceGetOutcomeProcedure, wire.RoleRead, s.service.GetOutcome)
	addMethod(r, puckettv1connect.StoreServiceListNodesProcedure, wire.RoleRead, s.service.ListNodes)
	addMethod(r, puckettv1connect.StoreServiceCommitProcedure, wire.RoleWrite, s.service.Commit)
	addMethod(r, puckettv1connect.StoreServiceResolveOutcomeProcedure, wire.RoleWrite, s.service.ResolveOutcome)
	addMethod(r, puckettv1connect.StoreServiceFetchProcedure, wire.RoleWrite, s.service.Fetch)
	addMethod(r, puckettv1connect.StoreServiceValidateProcedure, wire.RoleWrite, s.service.Validate)
	addMethod(r, puckettv1connect.StoreServiceReleaseProcedure, wire.RoleWrite, s.service.Release)
	addBatchMethods[*puckettv1.GetBoundsBatchRequest, *puckettv1.GetBoundsBatchResponse](r,
		puckettv1connect.StoreServiceGetBoundsBatchProcedure, puckettv1connect.StoreServiceGetBoundsStreamProcedure, wire.RoleRead, boundsKind)
	addBatchMethods[*puckettv1.CommitBatchRequest, *puckettv1.CommitBatchResponse](r,
		puckettv1connect.StoreServiceCommitBatchProcedure, puckettv1connect.StoreServiceCommitStreamProcedure, wire.RoleWrite, commitKind)
	r.addFeedRoutes()

	limits := connect.WithHandlerOptions(noCompression, connect.WithReadMaxBytes(largeMessageBytes))
	reflector := grpcreflect.NewStaticReflector(puckettv1connect.StoreServiceName)
	reflectionPath, reflectionHandler := grpcreflect.NewHandlerV1(reflector, limits)
	s.addRoute(reflectionPath, wire.RoleRead, reflectionHandler)
	reflectionPath, reflectionHandler = grpcreflect.NewHandlerV1Alpha(reflector, limits)
	s.addRoute(reflectionPath, wire.RoleRead, reflectionHandler)
	s.addRoute("/", wire.RoleRead, http.HandlerFunc(serveUnknownPath))
}

func addMethod[Request, Response any](r methodRouter, procedure string, role wire.Role, method func(context.Context, *Request) (*Response, error)) {
	r.addRoute(procedure, role, requireContentType(r.memory.meterCalls(connect.NewUnaryHandlerSimple(procedure, method, r.unaryOptions))))
}

func addBatchMethods[Request, Response proto.Message](r methodRouter, batchProcedure, streamProcedure string, role wire.Role, kind itemKind) {
	batchPool := newMemoryPool(batchPoolBytes)
	addMethod(r, batchProcedure, role, newBatchMethod[Request, Response](r.service, kind, batchProcedure, batchPool))
	streamHandler := newStreamHandler[Request, Response](r.service, kind, streamProcedure, r.streamOptions)
	r.addRoute(streamProcedure, role, requireContentType(r.memory.meterStreams(batchPool, streamHandler)))
}

func (s *Server) addNodeRoutes(node admin.Node) {
	adminHandler := admin.NewHandler(node)
	s.addRoute(admin.PathPrefix, wire.RoleAdmin, adminHandler)
	for _, path := range []string{admin.StatusPath, admin.PlacementPath} {
		s.addRoute(path, wire.RoleRead, adminHandler)
	}
	s.addMonitoringRoutes(func(ctx context.Context) error { return checkNodeReadiness(ctx, node) }, nodeCollector{node})

	dashboard := newDashboard(s.service.monitor)
	s.addRoute("GET /{$}", wire.RoleRead, dashboard)
	s.addRoute("GET "+dashboardPrefix, wire.RoleRead, dashboard)
}

func (s *Server) addGatewayRoutes() {
	s.addRoute(admin.PathPrefix, wire.RoleAdmin, admin.NewProfileHandler())
	s.addMonitoringRoutes(s.service.checkClusterAnswers)
}

// addMonitoringRoutes adds the probes, the status of the credentials, and the metrics of all servers and of collectors.
func (s *Server) addMonitoringRoutes(checkReadiness func(context.Context) error, collectors ...prometheus.Collector) {
	s.addRoute("GET "+admin.HealthPath, wire.RoleNone, http.HandlerFunc(serveHealth))
	s.addRoute("GET "+admin.ReadyPath, wire.RoleNone, s.newReadinessHandler(checkReadiness))
	s.addRoute("GET "+admin.CredentialsPath, wire.RoleRead, admin.NewCredentialsHandler(s.config.Credentials))
	collectors = slices.Concat(collectors, s.service.metrics.getCollectors(), newCredentialCollectors(s.config))
	s.addRoute("GET "+targetsPath, wire.RoleRead, http.HandlerFunc(s.service.serveTargets))
	s.addRoute("GET /metrics", wire.RoleRead, newMetricsHandler(collectors...))
}

func serveUnknownPath(writer http.ResponseWriter, request *http.Request) {
	code := connect.CodeNotFound
	if request.ProtoMajor == 2 && request.Method == http.MethodPost {
		code = connect.CodeUnimplemented // gRPC's code for an unknown method.
	}
	writeError(writer, request, code, fmt.Errorf("%s %q is not a route; the API is at POST /%s/METHOD, as in %s",
		request.Method, request.URL.Path, puckettv1connect.StoreServiceName, puckettv1connect.StoreServiceCommitProcedure))
}
