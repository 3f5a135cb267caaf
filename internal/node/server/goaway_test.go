package server

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"testing"

	"golang.org/x/net/http2"
)

type outputRecorder struct {
	net.Conn
	output bytes.Buffer
}

func (r *outputRecorder) Write(data []byte) (int, error) { return r.output.Write(data) }

// insertGoAway writes output, byte by byte after the first requestOffset, where it calls sendGoAway.
func insertGoAway(output string, requestOffset int) string {
	recorder := &outputRecorder{}
	connection := newGoAwayConn(recorder, func(*goAwayConn) {})
	_, _ = connection.Write([]byte(output[:requestOffset])) // A bytes.Buffer cannot fail.
	connection.sendGoAway()
	for part := range slices.Chunk([]byte(output[requestOffset:]), 1) {
		_, _ = connection.Write(part)
	}
	return recorder.output.String()
}

func TestGoAwayIsInsertedAtTheNextFrameBoundary(t *testing.T) {
	var buffer bytes.Buffer
	framer := http2.NewFramer(&buffer, nil)
	var boundaries []int
	addBoundary := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
		boundaries = append(boundaries, buffer.Len())
	}
	addBoundary(framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: 1}))
	addBoundary(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("a")}),
		framer.WriteContinuation(1, false, []byte("b")), framer.WriteContinuation(1, true, nil))
	addBoundary(framer.WriteData(1, true, make([]byte, 300)))
	addBoundary(framer.WriteGoAway(1, http2.ErrCodeNo, nil))
	output := buffer.String()
	for offset := frameHeaderBytes; offset <= len(output); offset++ {
		expected := output
		if index, _ := slices.BinarySearch(boundaries, offset); index < len(boundaries)-1 {
			expected = output[:boundaries[index]] + initialGoAwayFrame + output[boundaries[index]:]
		}
		if actual := insertGoAway(output, offset); actual != expected {
			t.Fatalf("with a request at offset %d the output is %x, expected %x", offset, actual, expected)
		}
	}
}
