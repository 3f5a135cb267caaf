package server

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowNodeDoesNotEvictAnUploadThatHasArrived(t *testing.T) {
	message := append([]byte{2: slowCodecBytes >> 16, grpcPrefixBytes - 1: 0}, make([]byte, slowCodecBytes)...)
	for name, startUpload := range map[string]func(*callMemory, *http.ResponseController) (poolMember, func() ([]byte, error)){
		"call": func(memory *callMemory, controller *http.ResponseController) (poolMember, func() ([]byte, error)) {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(message))
			call := &meteredCall{ResponseWriter: httptest.NewRecorder(), callMemory: memory, basePool: memory.ordinaryPool, queue: memory.ordinaryQueue, request: request, source: request.Body}
			call.controller = controller
			return call, call.receiveRequest
		},
		"stream": func(memory *callMemory, controller *http.ResponseController) (poolMember, func() ([]byte, error)) {
			stream := &meteredStream{callMemory: memory, source: bytes.NewReader(message)}
			stream.receiving.controller = controller
			return stream, stream.readMessage
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var upload poolMember
			// The node is slow while it prepares the buffer, and its pool is full meanwhile.
			memory := newCallMemory(minStreamLimit, func(int) {
				if time.Sleep(2 * stallTimeout); upload.evictIfStalled(time.Now()) {
					t.Errorf("%s: evicted before the node's first read", name)
				}
			})
			upload, receive := startUpload(memory, http.NewResponseController(httptest.NewRecorder()))
			if received, err := receive(); len(received) != len(message) || err != nil {
				t.Errorf("%s: %d bytes and error %v, expected %d bytes", name, len(received), err, len(message))
			}
		})
	}
}
