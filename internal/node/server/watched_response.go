package server

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
)

// An HTTP/2 client can leave up to maxCallsPerConnection responses unread, and each keeps its goroutine and buffers. So
// every request that waits for its client has a reservation: in callMemory if the API admitted it, and otherwise here.
const (
	// Callers without a valid token have their own pool, so that they cannot exclude the others.
	anonymousPoolBytes, authenticatedPoolBytes = 32 << 20, 64 << 20
	// responseOverheadBytes is the memory of a request without its headers.
	responseOverheadBytes = 2 * callOverheadBytes
	// pageBytes is added for an authenticated request outside the API, such as one for the metrics.
	pageBytes = 256 << 10
)

var errResponseRefused = errors.New("the server has its limit of responses in progress")

// responsePools is what the connections of a server share.
type responsePools struct{ anonymous, authenticated *memoryPool }

func newResponsePools() responsePools {
	return responsePools{anonymous: newMemoryPool(anonymousPoolBytes), authenticated: newMemoryPool(authenticatedPoolBytes)}
}

// watchedResponse is the ResponseWriter of an HTTP/2 request.
type watchedResponse struct {
	http.ResponseWriter
	clientWatch
	server  *Server
	request *http.Request
	// hasReservation is true while the request counts in a pool, or is the free request of its connection.
	hasReservation, isRefused, isFlushed bool
}

// serveWatched serves an HTTP/2 request. HTTP/1 needs no pool, because a connection has one request at a time.
func (s *Server) serveWatched(writer http.ResponseWriter, request *http.Request) {
	response := &watchedResponse{ResponseWriter: writer, server: s, request: request}
	response.controller, response.connection = http.NewResponseController(writer), getBatchingConnection(request.Context())
	serveRequest := func() {
		s.mux.ServeHTTP(response, request)
		if hasUnflushedResponse(response) {
			response.Flush()
		}
	}
	if isAPIRequest(request) {
		serveRequest()
	} else {
		response.runReserved(serveRequest)
	}
	if response.isRefused {
		// Unlike any response, a reset does not wait for the client.
		panic(http.ErrAbortHandler)
	}
}

func isAPIRequest(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, "/"+puckettv1connect.StoreServiceName+"/")
}

// markReserved reports that the request of writer has a reservation in callMemory until its response is flushed.
func markReserved(writer http.ResponseWriter) {
	if response, isWatched := writer.(*watchedResponse); isWatched {
		response.hasReservation = true
	}
}

// hasUnflushedResponse reports whether the HTTP/2 server would wait for the client after the handler, where no pool counts it.
func hasUnflushedResponse(writer http.ResponseWriter) bool {
	response, isWatched := writer.(*watchedResponse)
	return isWatched && !response.isFlushed
}

// runReserved runs action with a reservation, or sets isRefused. As with HTTP/1, one request of each
// connection is free, so that a full pool excludes no probe.
func (r *watchedResponse) runReserved(action func()) {
	connection := getAttachedConnection(r.request.Context())
	pool, byteCount := connection.responsePools.authenticated, int64(responseOverheadBytes+countHeaderBytes(r.request))
	isAnonymous := r.server.authenticateRequest(r.request) == nil
	if isAnonymous {
		pool = connection.responsePools.anonymous
		// No route reads it, and the connection would buffer it.
		_ = r.request.Body.Close() // It cannot fail for HTTP/2.
	} else if !isAPIRequest(r.request) {
		byteCount += pageBytes
	}
	switch {
	case connection.hasFreeRequest.CompareAndSwap(false, true):
		defer connection.hasFreeRequest.Store(false)
	case pool.reserveBytes(r, byteCount):
		defer pool.releaseMember(r)
	default:
		if r.isRefused = true; isAnonymous {
			// Behind a full socket, even the resets would accumulate.
			_ = connection.Conn.Conn.Close() // It fails only for a closed connection.
		}
		return
	}
	r.hasReservation = true
	action()
	r.hasReservation = false
}

func countHeaderBytes(request *http.Request) int {
	byteCount := len(request.RequestURI) + len(request.Host)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += len(name) + len(value)
		}
	}
	return byteCount
}

// sendOutput runs send, which may wait until the client has read byteCount bytes, unless the request is refused.
func (r *watchedResponse) sendOutput(byteCount int, send func()) {
	switch {
	case r.isRefused:
	case !r.hasReservation:
		r.runReserved(func() { r.sendOutput(byteCount, send) })
	default:
		r.beginPhase(phaseSending, stallTimeout+time.Duration(byteCount)*time.Second/minTransferRate)
		send()
		r.beginPhase(phaseExecuting, 0)
	}
}

// Write implements http.ResponseWriter.
func (r *watchedResponse) Write(data []byte) (writtenBytes int, err error) {
	r.isFlushed, err = false, errResponseRefused
	r.sendOutput(len(data), func() { writtenBytes, err = r.ResponseWriter.Write(data) })
	return writtenBytes, err
}

// FlushError is what http.ResponseController calls.
func (r *watchedResponse) FlushError() (err error) {
	r.isFlushed, err = true, errResponseRefused
	r.sendOutput(0, func() { err = r.controller.Flush() })
	return err
}

// Flush implements http.Flusher, which gRPC requires.
func (r *watchedResponse) Flush() {
	_ = r.FlushError() // It fails only if the request has ended.
}

// Unwrap lets http.ResponseController set deadlines.
func (r *watchedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
