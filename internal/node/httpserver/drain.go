package httpserver

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeLifetime is how long a successful readiness check counts as evidence of a load balancer.
	probeLifetime = time.Minute
	// finalResponseTimeout is the time for the responses to the calls that a shutdown ends.
	finalResponseTimeout = 500 * time.Millisecond
	// The idle connections are closed after quietPeriod without a call, or at the latest after maxQuietWait.
	quietPeriod, maxQuietWait = 250 * time.Millisecond, time.Second
)

// eventTime is the time of the latest event of some kind. It is safe for concurrent use.
type eventTime struct{ sinceStart atomic.Int64 }

var processStartTime = time.Now()

func (e *eventTime) recordEvent() { e.sinceStart.Store(int64(time.Since(processStartTime))) }

func (e *eventTime) isWithin(age time.Duration) bool {
	sinceStart := time.Duration(e.sinceStart.Load())
	return sinceStart != 0 && time.Since(processStartTime)-sinceStart < age
}

// drainState lets a server stop without an error for any caller. See journal/draining.md.
type drainState struct {
	// isDraining fails the readiness check, and isClosing ends each HTTP/1 connection with its next response.
	isDraining, isClosing atomic.Bool
	lastProbe, lastCall   eventTime
	http2ConnectionCount  atomic.Int64
	// listener is nil before Serve.
	listener atomic.Pointer[net.Listener]
	// unusedConnections has a key for each *Connection in http.StateNew.
	unusedConnections sync.Map
}

func (s *Server) recordConnectionState(connection net.Conn, state http.ConnState) {
	if updateGracePeriod(connection, state); state == http.StateNew {
		s.drain.unusedConnections.Store(unwrapConnection(connection), nil)
	} else {
		s.drain.unusedConnections.Delete(unwrapConnection(connection))
	}
}

// closeUnusedConnections closes the connections without a request or an HTTP/2 preface, which clients' pools often have.
// http.Server.Shutdown waits for them for 5 s, although it serves no further HTTP/1 request.
func (d *drainState) closeUnusedConnections() {
	for connection := range d.unusedConnections.Range {
		_ = connection.(*Connection).Close() // The descriptor is released even after an error.
	}
}

// trackHTTP2Connection makes connection send its initial GOAWAY when the server stops listening.
func (s *Server) trackHTTP2Connection(connection *goAwayConn) {
	s.drain.http2ConnectionCount.Add(1)
	cancelGoAway := context.AfterFunc(s.listening, connection.sendGoAway)
	context.AfterFunc(connection.open, func() {
		cancelGoAway()
		s.drain.http2ConnectionCount.Add(-1)
	})
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodPost {
		s.drain.lastCall.recordEvent()
	}
	if request.ProtoMajor == 1 && s.drain.isClosing.Load() {
		writer.Header().Set("Connection", "close")
	}
	if request.ProtoMajor == 2 {
		request.TLS = GetConnection(request.Context()).tlsState
	}
	s.config.Handler.ServeHTTP(writer, request)
}

// IsDraining reports whether Drain has been called.
func (s *Server) IsDraining() bool { return s.drain.isDraining.Load() }

// RecordProbe reports a successful readiness check, which shows that a load balancer may be watching.
func (s *Server) RecordProbe() { s.drain.lastProbe.recordEvent() }

// Drain moves the callers to other servers, and answers every request meanwhile. It precedes Shutdown.
//
// If a load balancer checks the readiness, the server fails that check for drainTime. It then refuses new
// connections. An HTTP/1 client cannot tell whether a request that crossed the close of an idle connection
// was executed, so a connection in use ends with a response instead. An HTTP/2 connection gets initialGoAwayFrame.
func (s *Server) Drain(drainTime time.Duration) {
	if s.drain.isDraining.Store(true); s.drain.lastProbe.isWithin(probeLifetime) && drainTime > 0 {
		s.config.Logger.Info("failing the readiness check, so that load balancers stop sending requests", "drain_time", drainTime)
		time.Sleep(drainTime)
	}
	// A client redials after a GOAWAY or "Connection: close", and the close resets the connections in the accept queue.
	if listener := s.drain.listener.Load(); listener != nil {
		_ = (*listener).Close() // The descriptor is released even after an error.
	}
	if s.drain.http2ConnectionCount.Load() > 0 {
		s.drain.lastCall.recordEvent() // A call may cross the GOAWAY.
	}
	s.stopListening()
	s.drain.isClosing.Store(true)
	for deadline := time.Now().Add(maxQuietWait); s.drain.lastCall.isWithin(quietPeriod) && time.Now().Before(deadline); {
		time.Sleep(quietPeriod / 10)
	}
}
