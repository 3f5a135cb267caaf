package server

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/internal/net/batchconn"
)

// LargePoolUploadCount calls of StartLargestUpload leave no memory for another large message.
const LargePoolUploadCount = largePoolBytes / (messageCopyCount * maxRequestBytes)

// StartLargestUpload passes handler a request that declares the largest size. Its body ends with ctx.
func StartLargestUpload(ctx context.Context, handler http.Handler, writer http.ResponseWriter, url string) (body io.Writer) {
	bodyReader, bodyWriter := io.Pipe()
	context.AfterFunc(ctx, func() { bodyWriter.CloseWithError(ctx.Err()) })
	request := httptest.NewRequestWithContext(attachConnection(ctx, &clientConnection{Conn: batchconn.New(nil)}), http.MethodPost, url, bodyReader)
	request.Header.Set("Content-Type", "application/json")
	request.ContentLength = maxRequestBytes - 1
	go func() {
		defer bodyReader.Close()
		handler.ServeHTTP(writer, request)
	}()
	return bodyWriter
}

// evictionRecorder counts the read deadlines, with which a pool evicts an upload.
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
		memory := newCallMemory(1, nil)
		handler := memory.meterCalls(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = getMeteredCall(request.Context()).receiveRequest() // It fails at the end of the test.
		}))
		var evictionCount atomic.Int64
		var bodies []io.Writer
		for range LargePoolUploadCount {
			bodies = append(bodies, StartLargestUpload(t.Context(), handler, evictionRecorder{httptest.NewRecorder(), &evictionCount}, "/"))
		}
		expectEvictions := func(delay time.Duration, expectedCount int64) {
			t.Helper()
			time.Sleep(delay)
			if isReserved := memory.largePool.reserveBytes(&clientWatch{}, messageCopyCount*largeMessageBytes); isReserved || evictionCount.Load() != expectedCount {
				t.Fatalf("isReserved is %t after %d evictions, expected false after %d", isReserved, evictionCount.Load(), expectedCount)
			}
		}
		for range writeCount {
			if _, err := io.MultiWriter(bodies...).Write(make([]byte, writeBytes)); err != nil {
				t.Fatal(err)
			}
			expectEvictions(writeInterval, 0)
		}
		expectEvictions(stallTimeout-writeInterval, LargePoolUploadCount)
	})
}
