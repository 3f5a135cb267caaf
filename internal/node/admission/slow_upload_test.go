package admission

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// evictionRecorder counts the read deadlines, with which the ledger evicts an upload.
type evictionRecorder struct {
	http.ResponseWriter
	evictionCount *atomic.Int64
}

func (r evictionRecorder) SetReadDeadline(time.Time) error {
	r.evictionCount.Add(1)
	return nil
}

func TestSlowUploadsAreEvictedOnlyOnceTheyStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeInterval, writeBytes, writeCount = 100 * time.Millisecond, 32 << 10, 100
		const uploadCount = MaxLargeMessageBytes / MaxRequestBytes
		controller := NewController(1, nil)
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_ = GetCall(request.Context()).ReceiveRequest(getDefaultMaxWait) // It fails at the end of the test.
		})
		var evictionCount atomic.Int64
		var bodies []io.Writer
		for range uploadCount {
			bodyReader, bodyWriter := io.Pipe()
			defer bodyWriter.CloseWithError(context.Canceled)
			request := newRequest(t.Context(), bodyReader)
			request.ContentLength, bodies = MaxRequestBytes-1, append(bodies, bodyWriter)
			go controller.Admit(ClassCall, evictionRecorder{httptest.NewRecorder(), &evictionCount}, request, handler)
		}
		expectEvictions := func(delay time.Duration, expectedCount int64) {
			t.Helper()
			time.Sleep(delay)
			if isReserved := controller.memory.reserveBytes(&Call{}, classLargeMessage, messageCopyCount*LargeMessageBytes); isReserved || evictionCount.Load() != expectedCount {
				t.Fatalf("isReserved is %t after %d evictions, expected false after %d", isReserved, evictionCount.Load(), expectedCount)
			}
		}
		for range writeCount {
			if _, err := io.MultiWriter(bodies...).Write(make([]byte, writeBytes)); err != nil {
				t.Fatal(err)
			}
			expectEvictions(writeInterval, 0)
		}
		expectEvictions(stallTimeout-writeInterval, uploadCount)
	})
}
