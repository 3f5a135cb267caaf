package httpserver

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func encodeFrame(t *testing.T, writeFrame func(*http2.Framer) error) string {
	t.Helper()
	var buffer bytes.Buffer
	if err := writeFrame(http2.NewFramer(&buffer, nil)); err != nil {
		t.Fatal(err)
	}
	return buffer.String()
}

func TestResetAfterAResponseIsDelayed(t *testing.T) {
	encodeReset := func(code http2.ErrCode) string {
		return encodeFrame(t, func(f *http2.Framer) error { return f.WriteRSTStream(1, code) })
	}
	finalReset, closedReset, failureReset := encodeReset(http2.ErrCodeNo), encodeReset(http2.ErrCodeStreamClosed), encodeReset(http2.ErrCodeInternal)
	settings := encodeFrame(t, func(f *http2.Framer) error { return f.WriteSettings() })
	// Its payload has the bytes of a reset.
	data := encodeFrame(t, func(f *http2.Framer) error { return f.WriteData(3, false, []byte(finalReset+finalReset)) })
	synctest.Test(t, func(t *testing.T) {
		recorder := &outputRecorder{}
		connection := newGoAwayConn(recorder, func(*goAwayConn) {}, nil)
		expectOutput := func(input, expected string) {
			t.Helper()
			if byteCount, err := connection.Write([]byte(input)); byteCount != len(input) || err != nil {
				t.Fatal(errors.Join(errors.New("the write is incomplete"), err))
			}
			// The timers of the resets write to recorder.
			connection.mutex.Lock()
			defer connection.mutex.Unlock()
			if actual := recorder.output.String(); actual != expected {
				t.Fatalf("the output is %x, expected %x", actual, expected)
			}
			recorder.output.Reset()
		}
		waitForResets := func() {
			time.Sleep(resetDelay)
			synctest.Wait()
		}
		expectOutput(settings+finalReset+data+failureReset+closedReset, settings+data+failureReset)
		expectOutput(data[:frameHeaderBytes], data[:frameHeaderBytes])
		waitForResets()
		expectOutput(data[frameHeaderBytes:], data[frameHeaderBytes:]+finalReset+closedReset)

		expectOutput(strings.Repeat(finalReset, maxDelayedResetCount+1), finalReset)
		waitForResets()
		if actual, expected := recorder.output.Len(), maxDelayedResetCount*resetFrameBytes; actual != expected {
			t.Errorf("the output has %d bytes without a further write, expected %d", actual, expected)
		}
	})
}
