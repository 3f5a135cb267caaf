package admission

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowNodeDoesNotEvictAnUploadThatHasArrived(t *testing.T) {
	message := append([]byte{2: slowCodecBytes >> 16, GRPCPrefixBytes - 1: 0}, make([]byte, slowCodecBytes)...)
	for class, receive := range map[Class]func(*Call) (byteCount int, err error){
		ClassCall: func(call *Call) (int, error) {
			err := call.ReceiveRequest(getDefaultMaxWait)
			return call.received.Len(), err
		},
		ClassStream: func(call *Call) (byteCount int, err error) {
			err = errors.Join(call.OpenStream(ClassCommitBatch), call.ReceiveMessage(func() { byteCount = call.received.Len() }))
			return byteCount, err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var upload *Call
			// The node is slow while it prepares the buffer, and the class is full meanwhile.
			controller := NewController(1, func(int) {
				if time.Sleep(2 * stallTimeout); upload.evictIfStalled(time.Now()) {
					t.Errorf("class %d: evicted before the node's first read", class)
				}
			})
			controller.Admit(class, httptest.NewRecorder(), newRequest(t.Context(), bytes.NewReader(message)), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				upload = GetCall(request.Context())
				if byteCount, err := receive(upload); byteCount != len(message) || err != nil {
					t.Errorf("class %d: %d bytes and error %v, expected %d bytes", class, byteCount, err, len(message))
				}
			}))
		})
	}
}
