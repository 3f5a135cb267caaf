package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// errorWriter answers in the protocol of the request: gRPC, or else JSON.
var errorWriter = connect.NewErrorWriter()

// pageStatuses has the errors that a browser's user can reach by opening a URL. They are plain text there.
var pageStatuses = map[connect.Code]int{
	connect.CodeUnauthenticated: http.StatusUnauthorized, connect.CodePermissionDenied: http.StatusForbidden, connect.CodeNotFound: http.StatusNotFound,
}

// signInText is what a browser shows once its user has dismissed the password prompt.
const signInText = "Sign in to Puckett: reload this page, and enter a valid token as the password, with any user name."

func writeError(writer http.ResponseWriter, request *http.Request, code connect.Code, err error) {
	if status, found := pageStatuses[code]; found && request.Method == http.MethodGet && strings.Contains(request.Header.Get("Accept"), "text/html") {
		text := fmt.Sprintf("%s: %v.", http.StatusText(status), err)
		if code == connect.CodeUnauthenticated {
			text = signInText
		}
		http.Error(writer, text, status)
		return
	}
	_ = errorWriter.Write(writer, request, connect.NewError(code, err)) // It fails only if the client has disconnected.
}

var errTokenRevoked = errors.New("the token has been revoked; send the requests that have no result with another one")

// requireRole passes to handler only the requests that have at least the role required, and that
// no cross-origin page sent.
func (s *Server) requireRole(required wire.Role, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := s.checkOrigin(request); err != nil {
			writeError(writer, request, connect.CodePermissionDenied, err)
			return
		}
		caller := s.authenticateRequest(request)
		if caller != nil && required == wire.RoleAdmin {
			s.logAdministrativeRequest(caller, request)
		}
		switch {
		case required == wire.RoleNone:
			handler.ServeHTTP(writer, request)
		case caller == nil:
			// A challenge would suspend the dashboard's poll at a password prompt, so the page could not say why it has no data.
			if request.Header.Get("Sec-Fetch-Dest") != "empty" || getToken(request) == "" {
				writer.Header().Set("WWW-Authenticate", `Basic realm="Puckett: enter a token as the password"`)
			}
			writeError(writer, request, connect.CodeUnauthenticated, errors.New("missing, revoked or invalid token: send the header 'Authorization: Bearer TOKEN'"))
		case caller.Role < required:
			s.config.Credentials.DenialCount.Add(1)
			err := fmt.Errorf("%s requires the %s role, but the token has the %s role", request.URL.Path, tokens.RoleNames[required], tokens.RoleNames[caller.Role])
			writeError(writer, request, connect.CodePermissionDenied, err)
		default:
			if request.URL.Path == puckettv1connect.StoreServiceDeletePrefixProcedure {
				request = request.WithContext(context.WithValue(request.Context(), auditedCaller{}, auditedCaller{caller.Name, request.RemoteAddr}))
			}
			if caller.Validity.Done() != nil {
				request.Body = &revocableBody{ReadCloser: request.Body, validity: caller.Validity}
			}
			handler.ServeHTTP(writer, request)
		}
	})
}

// authenticateRequest returns nil for a caller that has neither the node key nor a valid token.
func (s *Server) authenticateRequest(request *http.Request) *tokens.Identity {
	if request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
		return tokens.NodeIdentity
	}
	return s.config.Credentials.AuthenticateToken(getToken(request))
}

const maxAuditedActionBytes = 256

// logAdministrativeRequest precedes the action, which may end the process. It omits the thousands of
// requests with which a node copies a replica.
func (s *Server) logAdministrativeRequest(caller *tokens.Identity, request *http.Request) {
	isToken, isAllowed := caller.Validity.Done() != nil, caller.Role == wire.RoleAdmin
	if !isToken && admin.IsReplicaCopyPath(request.URL.Path) || !isAllowed && !s.denials.AllowEntry(caller.Name) {
		return
	}
	action := request.Method + " " + request.URL.Path
	s.config.Logger.Info(admin.AuditMessage, "token", caller.Name, "action", action[:min(len(action), maxAuditedActionBytes)], "allowed", isAllowed, "remote", request.RemoteAddr)
}

// revocableBody is the body of a request whose token can be revoked. It yields nothing that arrives later.
type revocableBody struct {
	io.ReadCloser
	validity context.Context
}

func (b *revocableBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if byteCount > 0 && b.validity.Err() != nil {
		return 0, errTokenRevoked
	}
	return byteCount, err
}

// getValidity returns a context that ends when the token of the request with body is revoked.
func getValidity(body io.Reader) context.Context {
	if revocable, isRevocable := body.(*revocableBody); isRevocable {
		return revocable.validity
	}
	return context.Background()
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
