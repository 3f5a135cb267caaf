package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxParsedBytes limits a frame or header block that a requestFilter parses. net/http accepts less.
	maxParsedBytes = 3 * maxHeaderBytes
	// maxRetainedBytes limits the buffer that a requestFilter keeps between frames.
	maxRetainedBytes = 4 << 10
	// These are the defaults of RFC 9113, and the highest frame size.
	initialTableBytes, initialWindowBytes, maxFrameBytes = 4096, 1<<16 - 1, 1<<24 - 1
)

// requestFilter is the input of net/http, without the streams that have an EarlyResponse. Until the first of those, it
// changes no byte, and leaves every error to net/http. From then on net/http's HPACK table differs from the client's,
// so the filter encodes each header block again. One goroutine may read it.
type requestFilter struct {
	connection *goAwayConn
	respond    EarlyResponder
	// prefaceBytes of http2.ClientPreface have been read. isBypassed is true for any other input, and after an error.
	prefaceBytes int
	isBypassed   bool

	// framer copies what it reads to output, and writes there too.
	framer *http2.Framer
	output bytes.Buffer
	// payloadBytes of the connection follow output unchanged.
	payloadBytes int

	// head has the current header block.
	head RequestHead

	// lastStreamID is the highest stream that the client has opened, and lastPassedID the highest that net/http knows.
	lastStreamID, lastPassedID uint32
	// encoder writes to headerBlock. It is nil until the first EarlyResponse.
	encoder     *hpack.Encoder
	headerBlock bytes.Buffer
}

func (f *requestFilter) Read(buffer []byte) (int, error) {
	for !f.isBypassed && f.framer != nil && f.output.Len() == 0 && f.payloadBytes == 0 {
		if f.output.Cap() > maxRetainedBytes {
			f.output = bytes.Buffer{}
		}
		if err := f.filterFrame(); err != nil && f.encoder != nil {
			f.output.Reset()
			return 0, err
		} else if err != nil {
			f.isBypassed = true
		}
	}
	switch {
	case f.output.Len() > 0:
		return f.output.Read(buffer)
	case f.isBypassed:
		return f.connection.Conn.Read(buffer)
	case f.framer == nil:
		return f.readPreface(buffer)
	}
	byteCount, err := f.connection.Conn.Read(buffer[:min(len(buffer), f.payloadBytes)])
	f.payloadBytes -= byteCount
	return byteCount, err
}

func (f *requestFilter) readPreface(buffer []byte) (int, error) {
	remaining := http2.ClientPreface[f.prefaceBytes:]
	byteCount, err := f.connection.Conn.Read(buffer[:min(len(buffer), len(remaining))])
	f.prefaceBytes, f.isBypassed = f.prefaceBytes+byteCount, string(buffer[:byteCount]) != remaining[:byteCount]
	if !f.isBypassed && byteCount == len(remaining) {
		f.framer = http2.NewFramer(&f.output, copyingReader{f})
		f.head.initialize(f.connection)
	}
	return byteCount, err
}

// copyingReader reads the connection of a filter, and appends the bytes to its output.
type copyingReader struct{ filter *requestFilter }

func (r copyingReader) Read(buffer []byte) (int, error) {
	output := &r.filter.output
	if output.Len()+len(buffer) > maxParsedBytes {
		return 0, fmt.Errorf("a header block or control frame exceeds %d bytes", maxParsedBytes)
	}
	byteCount, err := r.filter.connection.Conn.Read(buffer)
	output.Write(buffer[:byteCount])
	return byteCount, err
}

// filterFrame reads one frame or header block, and sets output and payloadBytes to what net/http gets of it.
func (f *requestFilter) filterFrame() error {
	f.framer.SetMaxReadFrameSize(maxFrameBytes)
	header, err := f.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	streams := &f.connection.earlyStreams
	switch {
	case header.Type == http2.FrameHeaders, header.StreamID == 0 && (header.Type == http2.FrameSettings || header.Type == http2.FrameWindowUpdate):
		return f.parseFrame(header)
	case f.isEarlyStream(header.StreamID):
		f.output.Reset()
		streams.recordFrame(header)
		_, err = io.CopyN(io.Discard, f.connection.Conn, int64(header.Length))
	default:
		f.payloadBytes = int(header.Length)
	}
	return err
}

// isEarlyStream is false for an ended one below lastPassedID, whose frames net/http treats as those of any closed stream.
func (f *requestFilter) isEarlyStream(streamID uint32) bool {
	return f.encoder != nil && streamID <= f.lastStreamID && (streamID > f.lastPassedID || f.connection.earlyStreams.hasStream(streamID))
}

func (f *requestFilter) parseFrame(header http2.FrameHeader) error {
	if header.Length > maxParsedBytes {
		return http2.ErrFrameTooLarge
	}
	f.framer.SetMaxReadFrameSize(maxParsedBytes) // It applies to the CONTINUATION frames.
	frame, err := f.framer.ReadFrameForHeader(header)
	if err != nil {
		return err
	}
	switch streams := &f.connection.earlyStreams; frame := frame.(type) {
	case *http2.HeadersFrame:
		if err := f.head.decodeBlock(frame, f.framer); err != nil {
			return err
		}
		return f.filterHeaders(header)
	case *http2.SettingsFrame:
		return frame.ForeachSetting(streams.recordSetting)
	case *http2.WindowUpdateFrame:
		increment := streams.recordWindowUpdate(frame.Increment)
		if increment == frame.Increment {
			return nil
		}
		if f.output.Reset(); increment > 0 {
			return f.framer.WriteWindowUpdate(0, increment)
		}
	}
	return nil
}

func (f *requestFilter) filterHeaders(header http2.FrameHeader) error {
	streams, endsStream := &f.connection.earlyStreams, header.Flags.Has(http2.FlagHeadersEndStream)
	if f.isEarlyStream(header.StreamID) {
		f.output.Reset()
		streams.recordFrame(header)
		return nil
	}
	isNew := header.StreamID > f.lastStreamID && header.StreamID%2 == 1
	f.lastStreamID = max(f.lastStreamID, header.StreamID)
	if isNew && f.head.getField(":method") == http.MethodPost && streams.hasCapacity() {
		if response, delay := f.respond(&f.head); response != nil {
			if f.encoder == nil {
				// Its entries are the newest of net/http's table, and so have the same indexes there.
				f.encoder = hpack.NewEncoder(&f.headerBlock)
				f.encoder.SetMaxDynamicTableSize(initialTableBytes)
			}
			f.output.Reset()
			streams.addStream(header.StreamID, response, delay, endsStream)
			return nil
		}
	}
	if f.lastPassedID = max(f.lastPassedID, header.StreamID); f.encoder == nil {
		return nil
	}
	f.output.Reset()
	f.headerBlock.Reset()
	for _, field := range f.head.fields {
		_ = f.encoder.WriteField(field) // A bytes.Buffer cannot fail.
	}
	return f.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: header.StreamID, BlockFragment: f.headerBlock.Bytes(), EndStream: endsStream, EndHeaders: true})
}
