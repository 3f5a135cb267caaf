package server

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// procedureRoles has the lowest role for each method of the API. Fetch can take locks, so it
// counts as a write.
var procedureRoles = map[string]wire.Role{
	puckettv1connect.StoreServiceReadProcedure:            wire.RoleRead,
	puckettv1connect.StoreServiceGetBoundsProcedure:       wire.RoleRead,
	puckettv1connect.StoreServiceScanProcedure:            wire.RoleRead,
	puckettv1connect.StoreServiceGetOutcomeProcedure:      wire.RoleRead,
	puckettv1connect.StoreServiceListNodesProcedure:       wire.RoleRead,
	puckettv1connect.StoreServiceGetBoundsBatchProcedure:  wire.RoleRead,
	puckettv1connect.StoreServiceGetBoundsStreamProcedure: wire.RoleRead,
	puckettv1connect.StoreServiceCommitBatchProcedure:     wire.RoleWrite,
	puckettv1connect.StoreServiceCommitStreamProcedure:    wire.RoleWrite,
	puckettv1connect.StoreServiceCommitProcedure:          wire.RoleWrite,
	puckettv1connect.StoreServiceResolveOutcomeProcedure:  wire.RoleWrite,
	puckettv1connect.StoreServiceFetchProcedure:           wire.RoleWrite,
	puckettv1connect.StoreServiceValidateProcedure:        wire.RoleWrite,
	puckettv1connect.StoreServiceReleaseProcedure:         wire.RoleWrite,
}

// newHandler returns all routes of the HTTP port. No route is without a role.
func (s *Server) newHandler() http.Handler {
	mux := http.NewServeMux()
	addRoute := func(pattern string, role wire.Role, handler http.Handler) {
		mux.Handle(pattern, s.requireRole(role, handler))
	}
	// Without gzip, the size of a request on the wire bounds its size in memory.
	noCompression := connect.WithCompression("gzip", nil, nil)
	metrics := newMetrics(s.config.Node)

	_, apiHandler := puckettv1connect.NewStoreServiceHandler(s.service, noCompression, connect.WithReadMaxBytes(maxRequestBytes),
		connect.WithCodec(strictJSONCodec("json")),
		connect.WithCodec(strictJSONCodec("json; charset=utf-8")),
		connect.WithRequestGate(admitCall),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(metrics.observeCalls), connect.UnaryInterceptorFunc(limitResponse)),
	)
	apiHandler = requireContentType(meterCalls(apiHandler))
	for procedure, role := range procedureRoles {
		addRoute(procedure, role, apiHandler)
	}

	limits := connect.WithHandlerOptions(noCompression, connect.WithReadMaxBytes(largeMessageBytes))
	reflector := grpcreflect.NewStaticReflector(puckettv1connect.StoreServiceName)
	reflectionPath, reflectionHandler := grpcreflect.NewHandlerV1(reflector, limits)
	addRoute(reflectionPath, wire.RoleRead, reflectionHandler)
	reflectionPath, reflectionHandler = grpcreflect.NewHandlerV1Alpha(reflector, limits)
	addRoute(reflectionPath, wire.RoleRead, reflectionHandler)

	adminHandler := admin.NewHandler(s.config.Node)
	addRoute(admin.PathPrefix, wire.RoleAdmin, adminHandler)
	for _, path := range []string{admin.StatusPath, admin.HealthPath, admin.ReadyPath} {
		addRoute(path, wire.RoleRead, adminHandler)
	}
	addRoute("GET /metrics", wire.RoleRead, metrics.newHandler())

	dashboard := newDashboard(s.monitor)
	addRoute("GET /{$}", wire.RoleRead, dashboard)
	addRoute("GET "+dashboardPrefix, wire.RoleRead, dashboard)
	addRoute("/", wire.RoleRead, http.HandlerFunc(serveUnknownPath))
	return mux
}

func serveUnknownPath(writer http.ResponseWriter, request *http.Request) {
	code := connect.CodeNotFound
	if request.ProtoMajor == 2 && request.Method == http.MethodPost {
		code = connect.CodeUnimplemented // gRPC's code for an unknown method.
	}
	writeError(writer, request, code, fmt.Errorf("%s %q is not a route; the API is at POST /%s/METHOD, as in %s",
		request.Method, request.URL.Path, puckettv1connect.StoreServiceName, puckettv1connect.StoreServiceCommitProcedure))
}
