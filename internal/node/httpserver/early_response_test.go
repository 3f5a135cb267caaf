package httpserver

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

const earlyPath = "/early"

var earlyBody = strings.Repeat("e", maxEarlyBodyBytes)

// newEarlyResponder answers the requests for earlyPath after delay.
func newEarlyResponder(delay time.Duration) EarlyResponder {
	response := RecordEarlyResponse(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusAccepted)
		_, _ = io.WriteString(writer, earlyBody) // The recorder cannot fail.
		writer.Header().Set(http.TrailerPrefix+"Result", "early")
	}), nil)
	return func(head *RequestHead) (*EarlyResponse, time.Duration) {
		if head.GetPath() != earlyPath {
			return nil, 0
		}
		return response, delay
	}
}

// startEchoServer returns a client with small windows, and the URL of a server that repeats the header Echo and the body.
func startEchoServer(t *testing.T, usesTLS bool, tableBytes int) (*http.Client, string) {
	config := Config{
		RespondEarly: newEarlyResponder(time.Millisecond), Logger: slog.New(slog.DiscardHandler), MaxConnectionCount: 1,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body) // The client compares the result.
			writer.Header().Set("Echo", request.Header.Get("Echo"))
			_, _ = writer.Write(body)
		}),
	}
	transport, scheme := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{
		MaxReceiveBufferPerConnection: 64 << 10, MaxReadFrameSize: 16 << 10, MaxEncoderHeaderTableSize: tableBytes,
	}}, "http"
	if transport.Protocols.SetUnencryptedHTTP2(!usesTLS); usesTLS {
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		transport.Protocols.SetHTTP2(true)
		config.TLS, scheme = &tls.Config{Certificates: certificateSource.TLS.Certificates}, "https"
		transport.TLSClientConfig = certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := New(config)
	go func() { _ = server.Serve(listener) }() // The requests report a failure.
	t.Cleanup(func() {
		transport.CloseIdleConnections()
		_ = server.Shutdown(t.Context(), func() {}) // The context has ended, so it closes the connections.
	})
	return &http.Client{Transport: transport}, scheme + "://" + listener.Addr().String()
}

// Both directions carry many times their window, and each request changes the client's HPACK table.
func TestEarlyResponsesShareAConnectionWithHandlers(t *testing.T) {
	for tableBytes, usesTLS := range map[int]bool{initialTableBytes: false, 256: true} {
		client, url := startEchoServer(t, usesTLS, tableBytes)
		sendRequest := func(random *rand.Rand) error {
			body, echo, path := strings.Repeat("b", random.IntN(1<<random.IntN(18))), strconv.Itoa(random.IntN(200)), "/echo"
			expected := fmt.Sprint(http.StatusOK, echo, "", body)
			if random.IntN(3) > 0 {
				path, expected = earlyPath, fmt.Sprint(http.StatusAccepted, "", "early", earlyBody)
			}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+path, strings.NewReader(body))
			if err != nil {
				return err
			}
			request.Header.Set("Echo", echo)
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			content, err := io.ReadAll(response.Body)
			if actual := fmt.Sprint(response.StatusCode, response.Header.Get("Echo"), response.Trailer.Get("Result"), string(content)); err == nil && actual != expected {
				err = fmt.Errorf("the response to %s is %.40q, expected %.40q", path, actual, expected)
			}
			return errors.Join(err, response.Body.Close())
		}
		var callers sync.WaitGroup
		for seed := range uint64(100) {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 20 {
					if err := sendRequest(random); err != nil {
						t.Errorf("with TLS %t: %v", usesTLS, err)
						return
					}
				}
			})
		}
		callers.Wait()
	}
}

// scriptedClient writes the input of a goAwayConn, and parses what net/http and the client would get.
type scriptedClient struct {
	net.Conn
	*http2.Framer
	t             *testing.T
	input, output bytes.Buffer
	connection    *goAwayConn
}

func (c *scriptedClient) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *scriptedClient) Write(data []byte) (int, error)  { return c.output.Write(data) }

func newScriptedClient(t *testing.T, delay time.Duration) *scriptedClient {
	c := &scriptedClient{t: t}
	c.Framer, c.connection = http2.NewFramer(&c.input, &c.output), newGoAwayConn(c, func(*goAwayConn) {}, newEarlyResponder(delay))
	c.input.WriteString(http2.ClientPreface)
	_, err := io.ReadFull(c.connection, make([]byte, len(http2.ClientPreface)))
	c.requireSuccess(err, http2.NewFramer(c.connection, nil).WriteSettings())
	c.output.Reset()
	return c
}

func (c *scriptedClient) requireSuccess(errs ...error) {
	c.t.Helper()
	if err := errors.Join(errs...); err != nil {
		c.t.Fatal(err)
	}
}

func (c *scriptedClient) openStream(streamID uint32, path string, endsStream bool) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	c.requireSuccess(encoder.WriteField(hpack.HeaderField{Name: ":method", Value: http.MethodPost}), encoder.WriteField(hpack.HeaderField{Name: ":path", Value: path}),
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: endsStream}))
}

func formatFrames(input io.Reader) (text string) {
	for framer := http2.NewFramer(nil, input); ; {
		frame, err := framer.ReadFrame()
		if err != nil {
			return strings.TrimSpace(text)
		}
		text += fmt.Sprintf(" %v:%d", frame.Header().Type, frame.Header().StreamID)
		if update, isUpdate := frame.(*http2.WindowUpdateFrame); isUpdate {
			text += fmt.Sprint("+", update.Increment)
		}
	}
}

func (c *scriptedClient) expectPassedFrames(expected string) {
	c.t.Helper()
	if actual := formatFrames(c.connection); actual != expected {
		c.t.Fatalf("net/http gets %q, expected %q", actual, expected)
	}
}

func (c *scriptedClient) expectOutputAfter(duration time.Duration, expected string) {
	c.t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if actual := formatFrames(&c.output); actual != expected {
		c.t.Fatalf("the client gets %q, expected %q", actual, expected)
	}
}

func TestEarlyResponseWaitsForItsDelayAndItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 300 * time.Millisecond
		c := newScriptedClient(t, delay)
		c.openStream(1, earlyPath, false)
		c.openStream(3, "/other", false)
		c.openStream(5, earlyPath, false)
		c.openStream(7, earlyPath, false)
		c.requireSuccess(c.WriteData(1, true, []byte("body")), c.WriteData(3, true, nil), c.WriteRSTStream(5, http2.ErrCodeCancel))
		c.expectPassedFrames("HEADERS:3 DATA:3")
		c.expectOutputAfter(delay-1, "")
		c.expectOutputAfter(2*earlyWriteInterval, "WINDOW_UPDATE:0+4 HEADERS:1 DATA:1 HEADERS:1")
		c.expectOutputAfter(earlyUploadTimeout, "HEADERS:7 DATA:7 HEADERS:7")
		c.expectOutputAfter(resetDelay, "RST_STREAM:7")
		// For net/http stream 7 is idle, so any frame of it would end the connection.
		c.requireSuccess(c.WriteData(7, true, nil), c.WriteRSTStream(7, http2.ErrCodeCancel), c.WriteWindowUpdate(0, 2*maxEarlyBodyBytes+9))
		c.expectPassedFrames("WINDOW_UPDATE:0+9")
		c.openStream(9, earlyPath, true)
		c.expectPassedFrames("")
		c.connection.sendGoAway()
		c.openStream(11, earlyPath, true)
		c.expectPassedFrames("HEADERS:11")
		c.expectOutputAfter(earlyWriteInterval, "GOAWAY:0 HEADERS:9 DATA:9 HEADERS:9")
	})
}

func TestEarlyResponsesAndHandlersStayWithinTheClientsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScriptedClient(t, 0)
		c.openStream(1, earlyPath, true)
		c.expectPassedFrames("")
		c.expectOutputAfter(earlyWriteInterval, "HEADERS:1 DATA:1 HEADERS:1")
		writeResult := make(chan error, 1)
		go func() {
			writeResult <- http2.NewFramer(c.connection, nil).WriteData(3, true, make([]byte, initialWindowBytes))
		}()
		if synctest.Wait(); len(writeResult) > 0 {
			t.Fatalf("a frame of %d bytes has been written beyond the window", initialWindowBytes)
		}
		c.requireSuccess(c.WriteWindowUpdate(0, maxEarlyBodyBytes))
		c.openStream(5, earlyPath, true)
		c.expectPassedFrames("")
		c.requireSuccess(<-writeResult)
		c.expectOutputAfter(time.Second, "DATA:3 DATA:3")
		c.requireSuccess(c.WriteWindowUpdate(0, maxEarlyBodyBytes))
		c.expectPassedFrames("WINDOW_UPDATE:0+1024")
		c.expectOutputAfter(earlyWriteInterval, "HEADERS:5 DATA:5 HEADERS:5")
	})
}

// The client updates its window only once that is 0. A write may end anywhere in a frame.
func TestDataFrameAboveTheClientsWindowIsSplit(t *testing.T) {
	for _, writeBytes := range []int{1, 4, frameHeaderBytes, 20, 4096, 2 * initialWindowBytes} {
		synctest.Test(t, func(t *testing.T) {
			c := newScriptedClient(t, 0)
			c.openStream(1, earlyPath, true)
			c.expectPassedFrames("")
			c.expectOutputAfter(earlyWriteInterval, "HEADERS:1 DATA:1 HEADERS:1")
			var frames bytes.Buffer
			framer, expected := http2.NewFramer(&frames, nil), make([]byte, initialWindowBytes)
			_, err := rand.NewChaCha8([32]byte{}).Read(expected)
			c.requireSuccess(err, framer.WriteData(3, false, expected[:5]), framer.WriteData(3, true, expected[5:]), framer.WritePing(true, [8]byte{}))
			go func() {
				for part := range slices.Chunk(frames.Bytes(), writeBytes) {
					_, _ = c.connection.Write(part) // The output is compared below.
				}
			}()
			defer c.connection.markClosed()
			var actual []byte
			for windowBytes := initialWindowBytes - maxEarlyBodyBytes; len(actual) < len(expected); {
				synctest.Wait()
				frame, err := c.ReadFrame()
				c.requireSuccess(err)
				data := frame.(*http2.DataFrame)
				actual = append(actual, data.Data()...)
				if windowBytes -= len(data.Data()); windowBytes < 0 || data.StreamID != 3 || data.StreamEnded() != (len(actual) == len(expected)) {
					t.Fatalf("with writeBytes %d, %v leaves a window of %d after %d bytes", writeBytes, data.FrameHeader, windowBytes, len(actual))
				}
				if windowBytes == 0 {
					windowBytes = 300
					c.requireSuccess(c.WriteWindowUpdate(0, uint32(windowBytes)))
					_ = formatFrames(c.connection) // The read applies the update.
				}
			}
			if c.expectOutputAfter(0, "PING:0"); !bytes.Equal(actual, expected) {
				t.Errorf("with writeBytes %d, the payload differs from net/http's", writeBytes)
			}
		})
	}
}

// Flow control applies only to DATA, so a PING must pass a window of 0.
func TestKnownIssuePingWaitsForTheClientsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScriptedClient(t, 0)
		c.openStream(1, earlyPath, true)
		c.expectPassedFrames("")
		c.expectOutputAfter(earlyWriteInterval, "HEADERS:1 DATA:1 HEADERS:1")
		var frames bytes.Buffer
		framer := http2.NewFramer(&frames, nil)
		c.requireSuccess(framer.WriteData(3, true, make([]byte, initialWindowBytes)), framer.WritePing(true, [8]byte{}))
		go func() { _, _ = c.connection.Write(frames.Bytes()) }() // The output is compared below.
		defer c.connection.markClosed()
		time.Sleep(time.Second)
		synctest.Wait()
		var violation error
		switch actual := formatFrames(&c.output); actual {
		case "DATA:3":
			violation = fmt.Errorf("the client gets %q within a second, expected a PING too", actual)
		case "DATA:3 PING:0":
		default:
			t.Fatalf("the client gets %q, expected the part of the DATA frame that fits", actual)
		}
		knownbug.ExpectFailure(t, "An exhausted HTTP/2 window can close a connection", violation)
	})
}

func TestEarlyStreamReturnsItsWindowUntilItsRequestEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newScriptedClient(t, 0)
		c.openStream(1, earlyPath, false)
		for range 2 {
			c.requireSuccess(c.WriteData(1, false, make([]byte, StreamReceiveBytes)))
			c.expectPassedFrames("")
			c.expectOutputAfter(earlyWriteInterval, "WINDOW_UPDATE:0+524288 WINDOW_UPDATE:1+524288")
		}
		c.requireSuccess(c.WriteData(1, true, []byte("end")))
		c.expectPassedFrames("")
		c.expectOutputAfter(earlyWriteInterval, "WINDOW_UPDATE:0+3 HEADERS:1 DATA:1 HEADERS:1")
		c.expectOutputAfter(earlyUploadTimeout+resetDelay, "")
	})
}

// Without an early response, the filter changes no frame that net/http would act on. With one, it must not panic.
func FuzzRequestFilter(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x01\x04\x00\x00\x00\x01\x83"+"\x00\x00\x01\x00\x01\x00\x00\x00\x01x"+"\x00\x00\x04\x08\x00\x00\x00\x00\x00\x00\x00\x00\x09"), true)
	f.Add([]byte("\x00\x00\x01\x01\x00\x00\x00\x00\x01\x83"+"\x00\x00\x01\x09\x04\x00\x00\x00\x01\xff"+"\x00\x00\x00\x04\x00\x00\x00\x00\x00"), false)
	f.Fuzz(func(t *testing.T, frames []byte, respondsEarly bool) {
		c, input := &scriptedClient{}, append([]byte(http2.ClientPreface), frames...)
		c.input.Write(input)
		actual, err := io.ReadAll(newGoAwayConn(c, func(*goAwayConn) {}, func(*RequestHead) (response *EarlyResponse, delay time.Duration) {
			if respondsEarly {
				response = &EarlyResponse{}
			}
			return response, 0
		}))
		if !respondsEarly && (err != nil || !bytes.Equal(actual, input)) {
			t.Errorf("the output is %x with error %v, expected %x", actual, err, input)
		}
	})
}
