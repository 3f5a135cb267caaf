package admin

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// dialGracePeriod is how long a dial may continue after its request has ended. Over a slow link, the next request uses the connection.
const dialGracePeriod = time.Second

// NewHTTPClient returns a client whose dials and TLS handshakes end dialGracePeriod after their request. Those of a plain
// http.Transport are detached from the request, so each poll of a silent peer would leave a socket open. tlsConfig may be nil.
func NewHTTPClient(tlsConfig *tls.Config, idleTimeout time.Duration) *http.Client {
	return &http.Client{Transport: requestTransport{&http.Transport{
		DialContext:     bindDialToRequest(new(net.Dialer).DialContext),
		DialTLSContext:  bindDialToRequest((&tls.Dialer{Config: tlsConfig}).DialContext),
		IdleConnTimeout: idleTimeout,
	}}}
}

// requestTransport passes the context of a request to its dial, which inherits only the values of that context.
type requestTransport struct{ *http.Transport }

type requestContextKey struct{}

// RoundTrip implements http.RoundTripper.
func (t requestTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	return t.Transport.RoundTrip(request.WithContext(context.WithValue(ctx, requestContextKey{}, ctx)))
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func bindDialToRequest(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stop := context.AfterFunc(ctx.Value(requestContextKey{}).(context.Context), func() { time.AfterFunc(dialGracePeriod, cancel) })
		defer stop()
		return dial(ctx, network, address)
	}
}
