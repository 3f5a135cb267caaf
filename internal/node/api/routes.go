package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admission"
)

// Route is one procedure of the API.
type Route struct {
	// Procedure is the path of the request.
	Procedure string
	// Role is the least role of a caller.
	Role wire.Role
	// Class must suit the handler: a unary or batch handler needs a class of unary calls, and a stream handler ClassStream.
	Class      admission.Class
	newHandler handlerFactory
}

type handlerFactory func(service *Service, procedure string) http.Handler

// ListRoutes returns all procedures. Fetch can take locks, so it counts as a write.
func (s *Service) ListRoutes() []Route {
	type (
		boundsRequest  = *puckettv1.GetBoundsBatchRequest
		boundsResponse = *puckettv1.GetBoundsBatchResponse
		commitRequest  = *puckettv1.CommitBatchRequest
		commitResponse = *puckettv1.CommitBatchResponse
	)
	return []Route{
		{puckettv1connect.StoreServiceListNodesProcedure, wire.RoleRead, admission.ClassHandshake, newUnaryHandler(s.serveListNodes)},

		{puckettv1connect.StoreServiceReadProcedure, wire.RoleRead, admission.ClassCall, newForwardingHandler(serveRead)},
		{puckettv1connect.StoreServiceScanProcedure, wire.RoleRead, admission.ClassCall, newForwardingHandler(serveScan)},
		{puckettv1connect.StoreServiceWatchProcedure, wire.RoleRead, admission.ClassWatch, newWatchHandler},
		{puckettv1connect.StoreServiceGetBoundsProcedure, wire.RoleRead, admission.ClassCall, newForwardingHandler(serveGetBounds)},
		{puckettv1connect.StoreServiceGetBoundsBatchProcedure, wire.RoleRead, admission.ClassBoundsBatch, newBatchHandler[boundsRequest, boundsResponse](boundsKind)},
		{puckettv1connect.StoreServiceGetBoundsStreamProcedure, wire.RoleRead, admission.ClassStream, newStreamHandler[boundsRequest, boundsResponse](boundsKind)},

		{puckettv1connect.StoreServiceCommitProcedure, wire.RoleWrite, admission.ClassCall, newUnaryHandler(s.serveCommit)},
		{puckettv1connect.StoreServiceCommitBatchProcedure, wire.RoleWrite, admission.ClassCommitBatch, newBatchHandler[commitRequest, commitResponse](commitKind)},
		{puckettv1connect.StoreServiceCommitStreamProcedure, wire.RoleWrite, admission.ClassStream, newStreamHandler[commitRequest, commitResponse](commitKind)},
		{puckettv1connect.StoreServiceFetchProcedure, wire.RoleWrite, admission.ClassCall, newForwardingHandler(serveFetch)},
		{puckettv1connect.StoreServiceValidateProcedure, wire.RoleWrite, admission.ClassCall, newForwardingHandler(serveValidate)},
		{puckettv1connect.StoreServiceDeletePrefixProcedure, wire.RoleWrite, admission.ClassCall, newForwardingHandler(s.serveDeletePrefix)},

		{puckettv1connect.StoreServiceGetOutcomeProcedure, wire.RoleRead, admission.ClassOutcome, newForwardingHandler(serveGetOutcome)},
		{puckettv1connect.StoreServiceResolveOutcomeProcedure, wire.RoleWrite, admission.ClassOutcome, newForwardingHandler(serveResolveOutcome)},
		{puckettv1connect.StoreServiceReleaseProcedure, wire.RoleWrite, admission.ClassOutcome, newForwardingHandler(serveRelease)},

		{puckettv1connect.StoreServiceOpenSnapshotProcedure, wire.RoleRead, admission.ClassCall, newForwardingHandler(serveOpenSnapshot)},
		{puckettv1connect.StoreServiceCloseSnapshotProcedure, wire.RoleRead, admission.ClassCall, newForwardingHandler(serveCloseSnapshot)},
		{puckettv1connect.StoreServiceScanHoldsProcedure, wire.RoleRead, admission.ClassCall, newForwardingHandler(serveScanHolds)},

		{puckettv1connect.StoreServiceListFeedsProcedure, wire.RoleRead, admission.ClassCall, newForwardingHandler(serveListFeeds)},
		{puckettv1connect.StoreServiceReadFeedProcedure, wire.RoleRead, admission.ClassCall, newForwardingHandler(s.feeds.ReadFeed)},
		{puckettv1connect.StoreServiceSubscribeProcedure, wire.RoleRead, admission.ClassOther, newServerStreamHandler(s.serveSubscribe)},
		{puckettv1connect.StoreServiceAcknowledgeFeedProcedure, wire.RoleWrite, admission.ClassCall, newForwardingHandler(serveAcknowledgeFeed)},
		{puckettv1connect.StoreServiceCreateFeedProcedure, wire.RoleAdmin, admission.ClassCall, newForwardingHandler(serveCreateFeed)},
		{puckettv1connect.StoreServiceDeleteFeedProcedure, wire.RoleAdmin, admission.ClassCall, newForwardingHandler(serveDeleteFeed)},

		{"/" + grpcreflect.ReflectV1ServiceName + reflectionMethod, wire.RoleRead, admission.ClassOther, newReflectionHandler(grpcreflect.NewHandlerV1)},
		{"/" + grpcreflect.ReflectV1AlphaServiceName + reflectionMethod, wire.RoleRead, admission.ClassOther, newReflectionHandler(grpcreflect.NewHandlerV1Alpha)},
	}
}

// NewHandler returns the handler of route. Its requests must pass AttachCaller, a check of the role and admission.Controller.Admit.
func (s *Service) NewHandler(route Route) http.Handler {
	return requireContentType(route.newHandler(s, route.Procedure))
}

// Without gzip, the size of a request on the wire bounds its size in memory.
var noCompression = connect.WithCompression("gzip", nil, nil)

var codecOptions = connect.WithHandlerOptions(noCompression, connect.WithReadMaxBytes(admission.MaxRequestBytes),
	connect.WithCodec(boundedProtoCodec{}), connect.WithCodec(strictJSONCodec("json")), connect.WithCodec(strictJSONCodec("json; charset=utf-8")))

// newServerStreamHandler serves a method that answers one small request with a stream.
func newServerStreamHandler[Request, Response any](method func(context.Context, *Request, *connect.ServerStream[Response]) error) handlerFactory {
	return func(_ *Service, procedure string) http.Handler {
		return connect.NewServerStreamHandlerSimple(procedure, method, codecOptions, connect.WithReadMaxBytes(admission.SmallMessageBytes))
	}
}

const reflectionMethod = "/ServerReflectionInfo"

func newReflectionHandler(newHandler func(*grpcreflect.Reflector, ...connect.HandlerOption) (string, http.Handler)) handlerFactory {
	return func(*Service, string) http.Handler {
		_, handler := newHandler(grpcreflect.NewStaticReflector(puckettv1connect.StoreServiceName), noCompression, connect.WithReadMaxBytes(admission.LargeMessageBytes))
		return handler
	}
}

// requireContentType returns an error message for a wrong Content-Type, for which Connect returns an
// empty body. It also excludes the content types that an HTML form can send.
func requireContentType(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		contentType := request.Header.Get("Content-Type")
		for _, prefix := range [...]string{"application/json", "application/grpc", "application/proto", "application/connect+"} {
			if request.Method == http.MethodPost && strings.HasPrefix(contentType, prefix) {
				handler.ServeHTTP(writer, request)
				return
			}
		}
		err := fmt.Errorf("the request is a %s with Content-Type %q, expected a POST with 'Content-Type: application/json', or gRPC", request.Method, contentType)
		WriteError(writer, request, connect.CodeInvalidArgument, err)
	})
}
