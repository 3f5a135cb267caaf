package server

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/puckett-rail/puckett/internal/net/batchconn"
)

// batchingListener wraps each connection in a batchconn.Conn.
type batchingListener struct{ net.Listener }

func (l batchingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return batchconn.New(connection), nil
}

type connectionKey struct{}

// attachConnection makes the batchconn.Conn available to batchResponses.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// batchResponses lets the responses of concurrent unary calls share a write.
func batchResponses(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connection, found := request.Context().Value(connectionKey{}).(*batchconn.Conn); found {
			connection.BeginCall()
			defer connection.EndCall()
		}
		handler.ServeHTTP(writer, request)
	})
}
