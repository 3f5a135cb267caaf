package httpserver

import (
	"crypto/tls"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// maxDecodedBytes limits the fields of a header block, as HPACK counts them. net/http accepts less.
	maxDecodedBytes = 3 * maxHeaderBytes / 2
	// A RequestHead remembers the canonical form of up to maxCachedNameCount names, each of up to maxCachedNameBytes.
	maxCachedNameCount, maxCachedNameBytes = 32, 64
)

// RequestHead has the headers of an HTTP/2 request, which have not been validated. Its memory is reused for the
// connection's next request.
type RequestHead struct {
	decoder *hpack.Decoder
	// fields is empty if decodedBytes exceeds maxDecodedBytes, so that net/http rejects them.
	fields       []hpack.HeaderField
	decodedBytes uint32

	request        *http.Request
	values         []string
	canonicalNames map[string]string
}

func (h *RequestHead) initialize(connection *goAwayConn) {
	h.decoder = hpack.NewDecoder(initialTableBytes, func(field hpack.HeaderField) {
		if h.fields, h.decodedBytes = append(h.fields, field), h.decodedBytes+field.Size(); h.decodedBytes > maxDecodedBytes {
			h.fields = nil
			h.decoder.SetEmitEnabled(false)
		}
	})
	h.request, h.canonicalNames = &http.Request{Method: http.MethodPost, URL: new(url.URL), Header: http.Header{}}, map[string]string{}
	if secured, isTLS := connection.Conn.(*tls.Conn); isTLS {
		h.request.TLS = unwrapConnection(secured).tlsState
	}
}

// decodeBlock reads the CONTINUATION frames of frame from framer.
func (h *RequestHead) decodeBlock(frame *http2.HeadersFrame, framer *http2.Framer) error {
	clear(h.fields)
	h.fields, h.decodedBytes = h.fields[:0], 0
	h.decoder.SetEmitEnabled(true)
	for fragment, isLast := frame.HeaderBlockFragment(), frame.HeadersEnded(); ; {
		if _, err := h.decoder.Write(fragment); err != nil {
			return err
		}
		if isLast {
			return h.decoder.Close()
		}
		next, err := framer.ReadFrame()
		if err != nil {
			return err
		}
		continuation := next.(*http2.ContinuationFrame) // ReadFrame fails for any other frame.
		fragment, isLast = continuation.HeaderBlockFragment(), continuation.HeadersEnded()
	}
}

func (h *RequestHead) getField(name string) string {
	for _, field := range h.fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// GetPath returns the path with its query, without decoding it.
func (h *RequestHead) GetPath() string { return h.getField(":path") }

// GetRequest returns a request that has only the method, URL, host, TLS state and the first value of each header.
func (h *RequestHead) GetRequest() *http.Request {
	h.request.URL.Path, h.request.Host, h.values = h.GetPath(), h.getField(":authority"), h.values[:0]
	clear(h.request.Header)
	for _, field := range slices.Backward(h.fields) {
		if strings.HasPrefix(field.Name, ":") {
			continue
		}
		name, isCached := h.canonicalNames[field.Name]
		if !isCached {
			if name = http.CanonicalHeaderKey(field.Name); len(h.canonicalNames) < maxCachedNameCount && len(name) <= maxCachedNameBytes {
				h.canonicalNames[field.Name] = name
			}
		}
		h.values = append(h.values, field.Value)
		h.request.Header[name] = h.values[len(h.values)-1:]
	}
	return h.request
}
