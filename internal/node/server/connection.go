package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/net/batchconn"
	"github.com/puckett-rail/puckett/internal/net/connlimit"
)

// At the connection limit, a connection is not evicted until it has transferred no data for its grace period.
const (
	// idleGracePeriod applies before and between requests.
	idleGracePeriod = 100 * time.Millisecond
	// activeGracePeriod applies while a request is in progress.
	activeGracePeriod = 10 * time.Second
)

// maxSlotWait is the time without a free or evictable connection after which new ones are closed at once.
const maxSlotWait = time.Second

// limitingListener limits the open connections, and yields each as a *clientConnection.
type limitingListener struct {
	net.Listener
	limiter       *connlimit.Limiter
	responsePools responsePools
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func newLimitingListener(listener net.Listener, maxConnectionCount int) *limitingListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitingListener{Listener: listener, limiter: connlimit.New(maxConnectionCount), responsePools: newResponsePools(), ctx: ctx, cancel: cancel}
}

func (l *limitingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	ctx, cancel := context.WithTimeout(l.ctx, maxSlotWait)
	defer cancel()
	for ; err == nil; socket, err = l.Listener.Accept() {
		_ = setUserTimeout(socket) // Without the option, a vanished client is only noticed later.
		if slot, err := l.limiter.AcquireSlot(ctx, socket, idleGracePeriod); err == nil {
			return &clientConnection{Conn: batchconn.New(&countedSocket{Conn: socket, slot: slot}), slot: slot, responsePools: l.responsePools}, nil
		}
	}
	return nil, err
}

func (l *limitingListener) Close() error {
	l.cancel()
	// Both a drain and the shutdown close the listener.
	if err := l.Listener.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// countedSocket reports its activity and its end to slot.
type countedSocket struct {
	net.Conn
	slot *connlimit.Slot
}

func (s *countedSocket) Read(buffer []byte) (int, error) {
	defer s.slot.RecordActivity()
	return s.Conn.Read(buffer)
}

func (s *countedSocket) Write(data []byte) (int, error) {
	defer s.slot.RecordActivity()
	return s.Conn.Write(data)
}

func (s *countedSocket) Close() error {
	defer s.slot.Release()
	return s.Conn.Close()
}

// clientConnection is an accepted connection, below TLS.
type clientConnection struct {
	*batchconn.Conn
	slot            *connlimit.Slot
	longStreamCount atomic.Int64
	responsePools   responsePools
	// hasFreeRequest is true while a watchedResponse runs without a pool.
	hasFreeRequest atomic.Bool
	// plaintext is nil for HTTP/1 with TLS. tlsState is set only for HTTP/2 with TLS.
	plaintext *goAwayConn
	tlsState  *tls.ConnectionState
}

func getClientConnection(connection net.Conn) *clientConnection {
	if plaintext, isWrapped := connection.(*goAwayConn); isWrapped {
		connection = plaintext.Conn
	}
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return connection.(*clientConnection)
}

func updateGracePeriod(connection net.Conn, state http.ConnState) {
	gracePeriod := idleGracePeriod
	if state == http.StateActive {
		gracePeriod = activeGracePeriod
	}
	getClientConnection(connection).slot.SetGracePeriod(gracePeriod)
}

type connectionKey struct{}

// attachConnection makes the clientConnection available to the handlers.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	accepted := getClientConnection(connection)
	accepted.plaintext, _ = connection.(*goAwayConn)
	return context.WithValue(ctx, connectionKey{}, accepted)
}

func getAttachedConnection(ctx context.Context) *clientConnection {
	return ctx.Value(connectionKey{}).(*clientConnection)
}

func getBatchingConnection(ctx context.Context) *batchconn.Conn {
	return getAttachedConnection(ctx).Conn
}

// countLongStream counts a call that may never end. A client queues the calls that exceed maxCallsPerConnection,
// and would wait forever behind such calls. So number maxLongStreamsPerConnection sends GOAWAY: the open calls continue,
// and the client makes further ones on a new connection.
func countLongStream(request *http.Request) (endStream func()) {
	connection := getAttachedConnection(request.Context())
	if connection.longStreamCount.Add(1) == maxLongStreamsPerConnection {
		connection.plaintext.sendGoAway()
	}
	return func() { connection.longStreamCount.Add(-1) }
}
