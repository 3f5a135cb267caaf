package apiclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strconv"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/net/batchconn"
)

// The initial values of HTTP/2's settings.
const (
	initialWindowBytes = 65535
	maxFrameBytes      = 16384
	headerTableBytes   = 4096
)

// grpcPrefixBytes is the size of the compression flag and the length before each message.
const grpcPrefixBytes = 5

// grpcEndpoint keeps one HTTP/2 connection, and replaces it after a failure.
type grpcEndpoint struct {
	target
	mutex      sync.Mutex
	connection *grpcConnection
}

func newGRPCEndpoint(node target) endpoint { return &grpcEndpoint{target: node} }

func (e *grpcEndpoint) sendCommit(ctx context.Context, request []byte) (*puckettv1.Outcome, error) {
	if len(request) > initialWindowBytes {
		return nil, fmt.Errorf("%w: the request has %d bytes, but the tester's gRPC client sends at most %d", errPermanent, len(request), initialWindowBytes)
	}
	connection, err := e.getConnection(ctx)
	if err != nil {
		return nil, err
	}
	response, err := connection.sendRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	outcome := new(puckettv1.Outcome)
	return outcome, proto.Unmarshal(response[min(grpcPrefixBytes, len(response)):], outcome)
}

func (e *grpcEndpoint) getConnection(ctx context.Context) (_ *grpcConnection, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connection == nil || e.connection.lifetime.Err() != nil {
		e.connection, err = dialGRPC(ctx, e.target)
	}
	return e.connection, err
}

func (e *grpcEndpoint) closeConnections() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connection != nil {
		e.connection.closeWithError(net.ErrClosed)
	}
}

// grpcConnection carries unary calls whose messages fit in a stream's initial window. At 40,000
// calls a second the generator uses 64 us a call with it and 180 us with Connect's client, and the
// p99 is 41 ms instead of 315 ms. See journal/http-api.md.
type grpcConnection struct {
	socket       *batchconn.Conn
	framer       *http2.Framer
	fixedHeaders []hpack.HeaderField
	sendWindow   *semaphore.Weighted
	// lifetime ends with the first error of the connection, which closes it.
	lifetime       context.Context
	closeWithError context.CancelCauseFunc

	// mutex guards the fields below, and the framer's writes.
	mutex        sync.Mutex
	headerBlock  bytes.Buffer
	encoder      *hpack.Encoder
	nextStreamID uint32
	streams      map[uint32]*grpcStream
}

type grpcStream struct {
	response []byte
	result   chan error
}

func dialGRPC(ctx context.Context, node target) (*grpcConnection, error) {
	c := &grpcConnection{nextStreamID: 1, streams: map[uint32]*grpcStream{}, sendWindow: semaphore.NewWeighted(math.MaxInt32)}
	connection, err := node.openConnection(ctx, http2.NextProtoTLS, func(socket net.Conn) net.Conn {
		c.socket = batchconn.New(socket)
		return c.socket
	})
	if err != nil {
		return nil, err
	}
	c.sendWindow.TryAcquire(math.MaxInt32 - initialWindowBytes)
	c.encoder, c.framer = hpack.NewEncoder(&c.headerBlock), http2.NewFramer(connection, connection)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	c.fixedHeaders = buildGRPCHeaders(node)
	c.lifetime, c.closeWithError = context.WithCancelCause(context.Background())
	context.AfterFunc(c.lifetime, func() { _ = c.socket.Close() }) // The cause of the failure is already recorded.
	_, err = io.WriteString(connection, http2.ClientPreface)
	if err = errors.Join(err, c.framer.WriteSettings(), c.framer.WriteWindowUpdate(0, math.MaxInt32-initialWindowBytes)); err != nil {
		c.closeWithError(err)
		return nil, err
	}
	go c.readFrames()
	return c, nil
}

func buildGRPCHeaders(node target) []hpack.HeaderField {
	return []hpack.HeaderField{
		{Name: ":method", Value: "POST"},
		{Name: ":scheme", Value: node.getScheme()},
		{Name: ":authority", Value: node.address},
		{Name: ":path", Value: puckettv1connect.StoreServiceCommitProcedure},
		{Name: "content-type", Value: "application/grpc"},
		{Name: "te", Value: "trailers"},
		{Name: "authorization", Value: "Bearer " + node.credentials.Token},
	}
}

func (c *grpcConnection) sendRequest(ctx context.Context, request []byte) ([]byte, error) {
	if err := c.acquireWindow(ctx, int64(len(request))); err != nil {
		return nil, err
	}
	c.socket.BeginCall()
	defer c.socket.EndCall()
	stream := &grpcStream{result: make(chan error, 1)}
	if err := c.openStream(ctx, stream, request); err != nil {
		c.closeWithError(err)
		return nil, err
	}
	select {
	case err := <-stream.result:
		return stream.response, err
	case <-c.lifetime.Done():
		return nil, context.Cause(c.lifetime)
	case <-ctx.Done():
		// The node ends the stream at the same deadline, and readFrames then removes it.
		return nil, ctx.Err()
	}
}

// acquireWindow waits for flow control, unless the connection fails first.
func (c *grpcConnection) acquireWindow(ctx context.Context, byteCount int64) error {
	if c.sendWindow.TryAcquire(byteCount) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	return c.sendWindow.Acquire(ctx, byteCount)
}

func (c *grpcConnection) openStream(ctx context.Context, stream *grpcStream, request []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	streamID := c.nextStreamID
	c.nextStreamID += 2
	c.streams[streamID] = stream
	c.headerBlock.Reset()
	// The encoder writes to memory, which cannot fail.
	for _, field := range c.fixedHeaders {
		_ = c.encoder.WriteField(field)
	}
	_ = c.encoder.WriteField(hpack.HeaderField{Name: "grpc-timeout", Value: strconv.FormatInt(getRemainingMillis(ctx), 10) + "m"})
	err := c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true})
	remainingBytes := len(request)
	for chunk := range slices.Chunk(request, maxFrameBytes) {
		remainingBytes -= len(chunk)
		err = errors.Join(err, c.framer.WriteData(streamID, remainingBytes == 0, chunk))
	}
	return err
}

func (c *grpcConnection) readFrames() {
	for c.lifetime.Err() == nil {
		frame, err := c.framer.ReadFrame()
		if err == nil {
			err = c.handleFrame(frame)
		}
		if err != nil {
			c.closeWithError(err)
		}
	}
}

func (c *grpcConnection) handleFrame(frame http2.Frame) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	streamID := frame.Header().StreamID
	stream := c.streams[streamID]
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return c.framer.WriteSettingsAck()
		}
	case *http2.WindowUpdateFrame:
		if streamID == 0 {
			c.sendWindow.Release(int64(frame.Increment))
		}
	case *http2.DataFrame:
		if stream != nil && frame.Length > 0 {
			stream.response = append(stream.response, frame.Data()...)
			return c.framer.WriteWindowUpdate(0, frame.Length)
		}
	case *http2.MetaHeadersFrame:
		if stream != nil && frame.StreamEnded() {
			delete(c.streams, streamID)
			stream.result <- parseGRPCStatus(frame.Fields)
		}
	case *http2.RSTStreamFrame:
		if stream != nil {
			return fmt.Errorf("the node reset stream %d with %v", streamID, frame.ErrCode)
		}
	case *http2.GoAwayFrame:
		return fmt.Errorf("the node sent GOAWAY with %v", frame.ErrCode)
	}
	return nil
}

func parseGRPCStatus(trailers []hpack.HeaderField) error {
	code, message := connect.CodeUnknown, ""
	for _, field := range trailers {
		if number, err := strconv.Atoi(field.Value); field.Name == "grpc-status" && err == nil {
			code = connect.Code(number)
		} else if field.Name == "grpc-message" {
			message = field.Value
		}
	}
	switch code {
	case 0:
		return nil
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled:
		return fmt.Errorf("gRPC status %v: %s", code, message)
	default:
		return fmt.Errorf("%w with gRPC status %v: %s", errPermanent, code, message)
	}
}
