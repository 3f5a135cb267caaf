package httpserver

import (
	"crypto/tls"
	"net"
	"net/http"
)

// serveSecureHTTP2 serves a TLS connection that has negotiated HTTP/2, until it closes. net/http accepts no wrapper
// around a *tls.Conn, so decryptedServer serves the goAwayConn as unencrypted HTTP/2.
func (s *Server) serveSecureHTTP2(_ *http.Server, secured *tls.Conn, _ http.Handler) {
	unwrapConnection(secured).tlsState = new(secured.ConnectionState())
	connection := newGoAwayConn(secured, s.trackHTTP2Connection, s.config.RespondEarly)
	listener := &singleListener{connection: connection}
	_ = s.decryptedServer.Serve(listener) // It fails at the second Accept, or before the first after a shutdown.
	if listener.isAccepted {
		<-connection.open.Done()
	}
}

// singleListener yields one connection.
type singleListener struct {
	connection net.Conn
	isAccepted bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.connection, nil
}

func (l *singleListener) Addr() net.Addr { return l.connection.LocalAddr() }

func (*singleListener) Close() error { return nil }
