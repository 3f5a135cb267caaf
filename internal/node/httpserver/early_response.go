package httpserver

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// EarlyResponder may answer an HTTP/2 POST before net/http reads it, which costs a small fraction of a handler's CPU time and
// memory. The response is sent after delay. If it is nil, the handler gets the request. It must not block. See journal/server-admission.md.
type EarlyResponder func(head *RequestHead) (response *EarlyResponse, delay time.Duration)

// maxEarlyBodyBytes is below the frame size and the stream window of any client that gets an EarlyResponse.
const maxEarlyBodyBytes = 1 << 10

// EarlyResponse is an encoded response. Any number of connections may share it.
type EarlyResponse struct {
	// headerBlock and trailerBlock neither use nor change HPACK's dynamic table, which belongs to net/http.
	headerBlock, body, trailerBlock []byte
}

// RecordEarlyResponse returns the response of handler to request, or nil if its body exceeds maxEarlyBodyBytes.
func RecordEarlyResponse(handler http.Handler, request *http.Request) *EarlyResponse {
	recorder := &responseRecorder{header: http.Header{}, status: http.StatusOK}
	if handler.ServeHTTP(recorder, request); recorder.body.Len() > maxEarlyBodyBytes {
		return nil
	}
	var headerBlock, trailerBlock bytes.Buffer
	appendField := func(block *bytes.Buffer, name, value string) {
		_ = hpack.NewEncoder(block).WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: value, Sensitive: true}) // A bytes.Buffer cannot fail.
	}
	appendField(&headerBlock, ":status", strconv.Itoa(recorder.status))
	for _, key := range slices.Sorted(maps.Keys(recorder.header)) {
		name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix)
		block := &headerBlock
		if isTrailer {
			block = &trailerBlock
		}
		for _, value := range recorder.header[key] {
			appendField(block, name, value)
		}
	}
	return &EarlyResponse{headerBlock: headerBlock.Bytes(), body: recorder.body.Bytes(), trailerBlock: trailerBlock.Bytes()}
}

// writeFrames begins the first header block with blockPrefix. It ignores errors, because framer writes to a bytes.Buffer.
func (r *EarlyResponse) writeFrames(framer *http2.Framer, streamID uint32, blockPrefix []byte) {
	hasTrailers := len(r.trailerBlock) > 0
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: slices.Concat(blockPrefix, r.headerBlock), EndHeaders: true})
	if len(r.body) > 0 || !hasTrailers {
		_ = framer.WriteData(streamID, !hasTrailers, r.body)
	}
	if hasTrailers {
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: r.trailerBlock, EndHeaders: true, EndStream: true})
	}
}

// responseRecorder is an http.ResponseWriter and http.Flusher in memory.
type responseRecorder struct {
	header http.Header
	status int
	body   bytes.Buffer
}

func (r *responseRecorder) Header() http.Header            { return r.header }
func (r *responseRecorder) WriteHeader(status int)         { r.status = status }
func (r *responseRecorder) Write(data []byte) (int, error) { return r.body.Write(data) }
func (*responseRecorder) Flush()                           {}
