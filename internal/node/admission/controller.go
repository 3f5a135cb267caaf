// Package admission decides which HTTP requests a server holds in memory, and when they execute. One policy applies to all:
//
//   - A request reserves its memory before it uses it, in its Class. A class may hold a share of the memory that is
//     free, so the total is bounded, and every class finds some.
//   - A class that is full ends its requests whose client has stalled. If that frees too little, the new one is refused.
//   - While the process lacks CPU time, unary calls and their refusals start at a pace that leaves some for the event loops.
//   - While a class is full or its queue is too long, its unary HTTP/2 calls are refused from their headers, without a handler.
//
// See journal/server-admission.md.
package admission

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/node/httpserver"
)

// minStreamLimit is the least number of streams that a server accepts.
const minStreamLimit = 4096

// Controller admits the requests of one server. It is safe for concurrent use.
type Controller struct {
	memory ledger
	queue  callQueue
	// codecMutex is held while a large message is decoded or encoded. One at a time leaves a processor for the
	// event loop and the small calls.
	codecMutex        sync.Mutex
	reserveProcessors func(workerCount int)
}

// NewController returns a controller that accepts a stream for each of maxConnectionCount connections. It calls
// reserveProcessors, which may be nil, when a large message needs workerCount further processors.
func NewController(maxConnectionCount int, reserveProcessors func(workerCount int)) *Controller {
	if reserveProcessors == nil {
		reserveProcessors = func(int) {}
	}
	return &Controller{
		memory: ledger{limitBytes: memoryLimitBytes, maxStreamCount: max(maxConnectionCount, minStreamLimit)},
		queue:  callQueue{waitForRound: waitForRound, startTime: time.Now()}, reserveProcessors: reserveProcessors,
	}
}

// Admit passes a request of an httpserver.Server to handler, with a Call as its ResponseWriter and in its context. A request
// for which not even an error response has memory is reset.
func (c *Controller) Admit(class Class, writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	call := &Call{
		ResponseWriter: writer, controller: c, class: class, connection: httpserver.GetConnection(request.Context()), source: request.Body,
	}
	call.request = request.WithContext(context.WithValue(request.Context(), callKey{}, call))
	call.responseController = http.NewResponseController(writer)
	call.receiving.call, call.sending.call = call, call
	defer call.endCall()
	if !call.reserveOverhead() {
		if class == ClassAnonymous {
			call.connection.Abort() // Behind a full socket, even the resets would accumulate.
		}
		// Unlike any response, a reset does not wait for the client.
		panic(http.ErrAbortHandler)
	}
	isHTTP2 := request.ProtoMajor == 2
	switch call.getKind() {
	case kindPlain:
		if class == ClassAnonymous && isHTTP2 {
			// No route reads it, and the connection would buffer it.
			_ = request.Body.Close() // It cannot fail for HTTP/2.
		}
	case kindUnary:
		// The responses of concurrent calls share a write.
		call.connection.BeginCall()
		defer call.connection.EndCall()
		fallthrough
	case kindStream:
		call.request.Body = io.NopCloser(&call.received)
	}
	// After the handler, the HTTP/2 server would wait for the client without a reservation.
	if handler.ServeHTTP(call, call.request); isHTTP2 && !call.isFlushed {
		call.Flush()
	}
}
