package server

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/api"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
)

// ServeHTTP authenticates and admits every request before it is routed, so that even an error or a redirect has a reservation.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	caller, route := s.authenticateRequest(request), s.procedures[request.URL.Path]
	switch {
	case caller == nil:
		route.Class = admission.ClassAnonymous
	case caller.Role < route.Role:
		route.Class = admission.ClassRefusal
	}
	s.admission.Admit(route.Class, writer, api.AttachCaller(request, caller), s.mux)
}

// refuseEarly is an httpserver.EarlyResponder. It leaves a request that would fail a check of access to its handler.
func (s *Server) refuseEarly(head *httpserver.RequestHead) (response *httpserver.EarlyResponse, sendDelay time.Duration) {
	route := s.procedures[head.GetPath()]
	if !s.admission.MayRefuseEarly(route.Class) {
		return nil, 0
	}
	request := head.GetRequest()
	timeout, isRefusable := api.ParseEarlyTimeout(request.Header)
	if caller := s.authenticateRequest(request); !isRefusable || caller == nil || caller.Role < route.Role || route.Role == wire.RoleAdmin ||
		s.checkOrigin(request) != nil || s.checkClusterID(request) != nil {
		return nil, 0
	}
	retryDelay, sendDelay := s.admission.RefuseEarly(route.Class, timeout)
	if retryDelay == 0 {
		return nil, 0
	}
	return s.service.RefuseEarly(request, timeout, retryDelay, sendDelay), sendDelay
}

// requireRole passes to handler only the requests that have at least the role required, and that
// no cross-origin page sent.
func (s *Server) requireRole(required wire.Role, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkOrigin(request); err != nil {
			api.WriteError(writer, request, connect.CodePermissionDenied, err)
			return
		}
		caller := api.GetCaller(request.Context())
		if caller != nil && required == wire.RoleAdmin {
			if err := s.logAdministrativeRequest(caller, request); err != nil {
				api.WriteError(writer, request, connect.CodeUnavailable, err)
				return
			}
		}
		switch {
		case required == wire.RoleNone:
			handler.ServeHTTP(writer, request)
		case caller == nil:
			// A challenge would suspend the dashboard's poll at a password prompt, so the page could not say why it has no data.
			if request.Header.Get("Sec-Fetch-Dest") != "empty" || getToken(request) == "" {
				writer.Header().Set("WWW-Authenticate", `Basic realm="Puckett: enter a token as the password"`)
			}
			api.WriteError(writer, request, connect.CodeUnauthenticated, errors.New("missing, revoked or invalid token: send the header 'Authorization: Bearer TOKEN'"))
		case caller.Role < required:
			s.config.Credentials.DenialCount.Add(1)
			err := fmt.Errorf("%s requires the %s role, but the token has the %s role", request.URL.Path, tokens.RoleNames[required], tokens.RoleNames[caller.Role])
			api.WriteError(writer, request, connect.CodePermissionDenied, err)
		default:
			handler.ServeHTTP(writer, request)
		}
	})
}

// authenticateRequest returns nil for a caller that has neither the node key nor a valid token.
func (s *Server) authenticateRequest(request *http.Request) *tokens.Identity {
	if request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
		return tokens.NodeIdentity
	}
	switch request.URL.Path {
	// 'restart', 'upgrade' and 'finalize' need these on a catalog's nodes too. None exposes a row, and the
	// admin role can also finalize a format through an agent.
	case admin.StatusPath, admin.FinalizePath, metricsPath:
		return s.config.Credentials.AuthenticateOperatorToken(getToken(request))
	}
	return s.config.Credentials.AuthenticateToken(getToken(request))
}

const maxAuditedActionBytes = 256

// logAdministrativeRequest precedes the action, which may end the process. It omits the thousands of
// requests with which a node copies a replica.
func (s *Server) logAdministrativeRequest(caller *tokens.Identity, request *http.Request) error {
	isToken, isAllowed := caller.IsToken(), caller.Role == wire.RoleAdmin
	if !isToken && admin.IsReplicaCopyPath(request.URL.Path) || !isAllowed && !s.denials.AllowEntry(caller.Name) {
		return nil
	}
	action := request.Method + " " + request.URL.Path
	return admin.AuditRequest(s.config.Logger, caller, action[:min(len(action), maxAuditedActionBytes)], request.RemoteAddr, isAllowed)
}

// getToken returns the bearer token or, for a browser, the password of basic authentication.
func getToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	_, password, _ := request.BasicAuth()
	return password
}

// checkOrigin refuses a request that a browser sends for a page other than the dashboard. Such a
// request needs no token on a loopback cluster, and carries the browser's cached one on any other.
func (s *Server) checkOrigin(request *http.Request) error {
	// After DNS rebinding a page of another site has this origin, and only the Host header reveals it.
	if !s.config.Cluster.IsSecure() && !clusterfile.IsLoopback((&url.URL{Host: request.Host}).Hostname()) {
		return fmt.Errorf("the Host header is %q, but a cluster without TLS answers only to localhost and loopback addresses", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" {
		if _, host, _ := strings.Cut(origin, "://"); host != request.Host {
			return fmt.Errorf("cross-origin requests are not allowed: the Origin header is %q", origin)
		}
	}
	site := request.Header.Get("Sec-Fetch-Site")
	isDashboardLink := request.Method == http.MethodGet && request.URL.Path == "/"
	if site != "" && site != "none" && site != "same-origin" && !isDashboardLink {
		return fmt.Errorf("cross-origin requests are not allowed: the Sec-Fetch-Site header is %q", site)
	}
	return nil
}

// clusterIDHeader is optional, and names the cluster for which a request is meant. A handshake cannot replace it,
// because gRPC libraries and proxies reconnect by themselves, to whichever cluster has the address by then.
const clusterIDHeader = "Puckett-Cluster-Id"

// requireClusterID refuses a request for another cluster before its body is read. Clients match the start of the message.
func (s *Server) requireClusterID(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkClusterID(request); err != nil {
			api.WriteError(writer, request, connect.CodeFailedPrecondition, err)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

func (s *Server) checkClusterID(request *http.Request) error {
	if expectedID := request.Header.Get(clusterIDHeader); expectedID != "" && expectedID != s.clusterID {
		return fmt.Errorf("cluster ID mismatch: the header %s is %.32q, but this server belongs to cluster %s", clusterIDHeader, expectedID, s.clusterID)
	}
	return nil
}
