package server_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"

	"github.com/puckett-rail/puckett/internal/net/batchconn"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/httpserver"
)

// largestUploadCount calls of startLargestUpload leave no memory for another large message. Their overhead
// takes a little from the share of large messages, so each is slightly below the limit.
const largestUploadCount, largestUploadBytes = admission.MaxLargeMessageBytes / admission.MaxRequestBytes, admission.MaxRequestBytes - 4<<10

// startLargestUpload passes handler a request that declares largestUploadBytes. Its body ends with ctx.
func startLargestUpload(ctx context.Context, handler http.Handler, url string) (body io.Writer) {
	bodyReader, bodyWriter := io.Pipe()
	context.AfterFunc(ctx, func() { bodyWriter.CloseWithError(ctx.Err()) })
	request := httptest.NewRequestWithContext(httpserver.AttachConnection(ctx, &httpserver.Connection{Conn: batchconn.New(nil)}), http.MethodPost, url, bodyReader)
	request.Header.Set("Content-Type", "application/json")
	request.ContentLength = largestUploadBytes
	go func() {
		defer bodyReader.Close()
		handler.ServeHTTP(httptest.NewRecorder(), request)
	}()
	return bodyWriter
}
