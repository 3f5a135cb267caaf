package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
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

// limitingListener limits the open connections, and yields each as a *Connection.
type limitingListener struct {
	net.Listener
	limiter *connlimit.Limiter
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func newLimitingListener(listener net.Listener, maxConnectionCount int) *limitingListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &limitingListener{Listener: listener, limiter: connlimit.New(maxConnectionCount), ctx: ctx, cancel: cancel}
}

func (l *limitingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	ctx, cancel := context.WithTimeout(l.ctx, maxSlotWait)
	defer cancel()
	for ; err == nil; socket, err = l.Listener.Accept() {
		_ = setUserTimeout(socket) // Without the option, a vanished client is only noticed later.
		if slot, err := l.limiter.AcquireSlot(ctx, socket, idleGracePeriod); err == nil {
			return &Connection{Conn: batchconn.New(&countedSocket{Conn: socket, slot: slot}), slot: slot}, nil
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

// Connection is an accepted connection, below TLS.
type Connection struct {
	*batchconn.Conn
	slot            *connlimit.Slot
	longStreamCount atomic.Int64
	// HasFreeRequest is true while the handler runs a request of this connection without a reservation of memory.
	HasFreeRequest atomic.Bool
	// plaintext is nil for HTTP/1 with TLS. tlsState is set only for HTTP/2 with TLS.
	plaintext *goAwayConn
	tlsState  *tls.ConnectionState

	// activityMutex guards the two reasons for activeGracePeriod.
	activityMutex                sync.Mutex
	hasRequests, hasEarlyStreams bool
}

// setActivity assigns isActive to reason, which is c.hasRequests or c.hasEarlyStreams, and updates the grace period.
func (c *Connection) setActivity(reason *bool, isActive bool) {
	c.activityMutex.Lock()
	defer c.activityMutex.Unlock()
	gracePeriod := idleGracePeriod
	if *reason = isActive; c.hasRequests || c.hasEarlyStreams {
		gracePeriod = activeGracePeriod
	}
	c.slot.SetGracePeriod(gracePeriod)
}

func (c *Connection) setHasEarlyStreams(hasStreams bool) {
	c.slot.RecordActivity() // The last responses have yet to reach the socket.
	c.setActivity(&c.hasEarlyStreams, hasStreams)
}

// Abort closes the socket without waiting for the client to read anything.
func (c *Connection) Abort() {
	_ = c.Conn.Conn.Close() // It fails only for a closed connection.
}

func unwrapConnection(connection net.Conn) *Connection {
	if plaintext, isWrapped := connection.(*goAwayConn); isWrapped {
		connection = plaintext.Conn
	}
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return connection.(*Connection)
}

func updateGracePeriod(connection net.Conn, state http.ConnState) {
	accepted := unwrapConnection(connection)
	accepted.setActivity(&accepted.hasRequests, state == http.StateActive)
}

type connectionKey struct{}

// AttachConnection makes the Connection available to the handlers.
func AttachConnection(ctx context.Context, connection net.Conn) context.Context {
	accepted := unwrapConnection(connection)
	if accepted.plaintext, _ = connection.(*goAwayConn); accepted.plaintext != nil {
		accepted.plaintext.earlyStreams.onActivityChange = accepted.setHasEarlyStreams
	}
	return context.WithValue(ctx, connectionKey{}, accepted)
}

// GetConnection returns the connection of a request's context.
func GetConnection(ctx context.Context) *Connection {
	return ctx.Value(connectionKey{}).(*Connection)
}

// CountLongStream counts a call that may never end. A client queues the calls that exceed maxCallsPerConnection,
// and would wait forever behind such calls. So number maxLongStreamsPerConnection sends GOAWAY: the open calls continue,
// and the client makes further ones on a new connection.
func CountLongStream(ctx context.Context) (endStream func()) {
	connection := GetConnection(ctx)
	if connection.longStreamCount.Add(1) == maxLongStreamsPerConnection {
		connection.plaintext.sendGoAway()
	}
	return func() { connection.longStreamCount.Add(-1) }
}
