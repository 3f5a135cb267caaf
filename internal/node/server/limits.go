package server

import (
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

const (
	// maxRequestBytes holds a transaction of kv.MaxTransactionBytes in JSON, with its token.
	maxRequestBytes = 8 << 20
	// maxInFlightBytes limits the bodies of the API calls in progress, plus callOverheadBytes for each.
	maxInFlightBytes  = 64 << 20
	callOverheadBytes = 8 << 10
)

var errOverloaded = errors.New("this node has too many calls in progress; the request had no effect, so retry it on another node")

// limitMemory refuses the calls that do not fit in budget, which counts bytes.
func limitMemory(budget *semaphore.Weighted, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !budget.TryAcquire(callOverheadBytes) {
			writeError(writer, request, connect.CodeUnavailable, errOverloaded)
			return
		}
		body := &meteredBody{ReadCloser: request.Body, budget: budget}
		defer func() { budget.Release(callOverheadBytes + body.acquiredBytes) }()
		request.Body = body
		handler.ServeHTTP(writer, request)
	})
}

// meteredBody charges a request body to a budget as it is read, because gRPC declares no length.
type meteredBody struct {
	io.ReadCloser
	budget        *semaphore.Weighted
	acquiredBytes int64
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	// Connect discards, without storing it, what exceeds maxRequestBytes.
	if byteCount == 0 || b.acquiredBytes > maxRequestBytes {
		return byteCount, err
	}
	if !b.budget.TryAcquire(int64(byteCount)) {
		return 0, connect.NewError(connect.CodeUnavailable, errOverloaded)
	}
	b.acquiredBytes += int64(byteCount)
	return byteCount, err
}
