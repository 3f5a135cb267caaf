package server

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

func TestLimitMemoryRefusesExcessAndReleasesBudget(t *testing.T) {
	const bodyBytes = 1000
	budget := semaphore.NewWeighted(callOverheadBytes + bodyBytes)
	var readErr error
	var concurrentCode int
	var handler http.Handler
	sendBody := func(byteCount int) int {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", byteCount))))
		return recorder.Code
	}
	handler = limitMemory(budget, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, readErr = io.ReadAll(request.Body)
		concurrentCode = sendBody(0)
	}))
	if sendBody(bodyBytes + 1); connect.CodeOf(readErr) != connect.CodeUnavailable {
		t.Errorf("reading a body above the budget: error %v, expected the code unavailable", readErr)
	}
	if sendBody(bodyBytes); readErr != nil || concurrentCode != http.StatusServiceUnavailable {
		t.Errorf("body within the budget: error %v, and %d for a concurrent call; expected no error and 503", readErr, concurrentCode)
	}
}
