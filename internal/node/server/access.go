package server

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

var roleNames = [...]string{wire.RoleRead: "read", wire.RoleWrite: "write", wire.RoleAdmin: "admin"}

// errorWriter answers in the protocol of the request: gRPC, or else JSON.
var errorWriter = connect.NewErrorWriter()

func writeError(writer http.ResponseWriter, request *http.Request, code connect.Code, err error) {
	_ = errorWriter.Write(writer, request, connect.NewError(code, err)) // It fails only if the client has disconnected.
}

// requireRole passes to handler only the requests that have at least the role required, and that
// no cross-origin page sent.
func (s *Server) requireRole(required wire.Role, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkOrigin(request); err != nil {
			writeError(writer, request, connect.CodePermissionDenied, err)
			return
		}
		switch role := s.getRole(request); {
		case role == wire.RoleNone:
			writer.Header().Set("WWW-Authenticate", `Basic realm="Puckett: enter a token as the password"`)
			writeError(writer, request, connect.CodeUnauthenticated, errors.New("missing or invalid token: send the header 'Authorization: Bearer TOKEN'"))
		case role < required:
			err := fmt.Errorf("%s requires the %s role, but the token has the %s role", request.URL.Path, roleNames[required], roleNames[role])
			writeError(writer, request, connect.CodePermissionDenied, err)
		default:
			handler.ServeHTTP(writer, request)
		}
	})
}

// getRole gives the holder of the node key every role without a token, so that a rolling restart
// can observe the nodes that still have the previous tokens.
func (s *Server) getRole(request *http.Request) wire.Role {
	if request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
		return wire.RoleAdmin
	}
	return s.config.Credentials.GetRole(getToken(request))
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
		writeError(writer, request, connect.CodeInvalidArgument, err)
	})
}
