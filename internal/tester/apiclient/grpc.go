package apiclient

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
)

// The initial values of HTTP/2's settings.
const (
	initialWindowBytes = 65535
	maxFrameBytes      = 16384
	headerTableBytes   = 4096
)

// grpcPrefixBytes is the size of the compression flag and the length before each message.
const grpcPrefixBytes = 5

// grpcLink is an HTTP/2 connection that carries unary calls whose messages fit in a stream's initial
// window. Request i has the stream ID 2i+1. Connect's client costs several times as much CPU time, and
// would set the latency of a run. See journal/http-api.md.
type grpcLink struct {
	sender *sender[commitCall]
	framer *http2.Framer
	// callLimit counts the open streams, and sendWindow the bytes that flow control has not returned.
	callLimit, sendWindow *semaphore.Weighted

	// mutex guards writer, which the framer writes to.
	mutex  sync.Mutex
	writer *bufio.Writer

	// These fields belong to the sending goroutine.
	headerBlock bytes.Buffer
	encoder     *hpack.Encoder
	message     []byte

	// These fields belong to the receiving goroutine.
	decoder *hpack.Decoder
	outcome puckettv1.Outcome
	// unreturnedBytes have been received since the last window update.
	unreturnedBytes uint32
}

func runGRPCLink(ctx context.Context, s *sender[commitCall], group *errgroup.Group) error {
	connection, err := s.server.openConnection(ctx, http2.NextProtoTLS)
	if err != nil {
		return err
	}
	l := &grpcLink{
		sender: s, writer: bufio.NewWriterSize(connection, initialWindowBytes), decoder: hpack.NewDecoder(headerTableBytes, nil),
		callLimit: semaphore.NewWeighted(int64(s.server.maxCallCount)), sendWindow: semaphore.NewWeighted(math.MaxInt32),
	}
	l.sendWindow.TryAcquire(math.MaxInt32 - initialWindowBytes)
	l.encoder, l.framer = hpack.NewEncoder(&l.headerBlock), http2.NewFramer(l.writer, bufio.NewReaderSize(connection, initialWindowBytes))
	l.framer.SetReuseFrames()
	_, err = l.writer.WriteString(http2.ClientPreface)
	if err = errors.Join(err, l.framer.WriteSettings(), l.framer.WriteWindowUpdate(0, math.MaxInt32-initialWindowBytes), l.writer.Flush()); err != nil {
		return err
	}
	startSending := sync.OnceFunc(func() {
		group.Go(func() error {
			return s.sendBatches(ctx, func(requests iter.Seq[[]byte], firstIndex uint64, timeout time.Duration) error {
				return l.sendCalls(ctx, requests, firstIndex, timeout)
			})
		})
	})
	for {
		frame, err := l.framer.ReadFrame()
		if err == nil {
			err = l.handleFrame(frame)
		}
		if err != nil {
			return err
		}
		startSending()
	}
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

// writeFrames calls write, which uses the framer. It then flushes if isFlushed.
func (l *grpcLink) writeFrames(isFlushed bool, write func() error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := write(); err != nil || !isFlushed {
		return err
	}
	return l.writer.Flush()
}

func (l *grpcLink) flushFrames() error { return l.writeFrames(true, func() error { return nil }) }

// acquireUnits flushes before it waits, since the server returns units only for what it has received.
func (l *grpcLink) acquireUnits(ctx context.Context, limit *semaphore.Weighted, unitCount int) error {
	if limit.TryAcquire(int64(unitCount)) {
		return nil
	}
	return cmp.Or(l.flushFrames(), limit.Acquire(ctx, int64(unitCount)))
}

func (l *grpcLink) sendCalls(ctx context.Context, requests iter.Seq[[]byte], firstIndex uint64, timeout time.Duration) error {
	index := firstIndex
	for request := range requests {
		l.message = append(binary.BigEndian.AppendUint32(append(l.message[:0], 0), uint32(len(request))), request...)
		if len(l.message) > initialWindowBytes {
			return fmt.Errorf("%w: the request has %d bytes, but the tester's gRPC client sends at most %d", errPermanent, len(l.message), initialWindowBytes)
		}
		// After the connection's first call, the block only refers to the header table and can be repeated.
		if index == firstIndex || index == 1 {
			l.encodeHeaders(timeout)
		}
		if err := cmp.Or(l.acquireUnits(ctx, l.callLimit, 1), l.acquireUnits(ctx, l.sendWindow, len(l.message))); err != nil {
			return err
		}
		if err := l.writeFrames(false, func() error { return l.writeCall(uint32(2*index + 1)) }); err != nil {
			return err
		}
		index++
	}
	return l.flushFrames()
}

func (l *grpcLink) encodeHeaders(timeout time.Duration) {
	l.headerBlock.Reset()
	timeoutField := hpack.HeaderField{Name: "grpc-timeout", Value: strconv.FormatInt(timeout.Milliseconds(), 10) + "m", Sensitive: true}
	for _, field := range append(buildGRPCHeaders(l.sender.server), timeoutField) {
		_ = l.encoder.WriteField(field) // It writes to memory, which cannot fail.
	}
}

func (l *grpcLink) writeCall(streamID uint32) error {
	err := l.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: l.headerBlock.Bytes(), EndHeaders: true})
	remainingBytes := len(l.message)
	for chunk := range slices.Chunk(l.message, maxFrameBytes) {
		remainingBytes -= len(chunk)
		err = cmp.Or(err, l.framer.WriteData(streamID, remainingBytes == 0, chunk))
	}
	return err
}

func (l *grpcLink) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return l.writeFrames(true, l.framer.WriteSettingsAck)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			l.sendWindow.Release(int64(frame.Increment))
		}
	case *http2.DataFrame:
		return l.handleResponse(frame)
	case *http2.HeadersFrame:
		fields, err := l.decoder.DecodeFull(frame.HeaderBlockFragment())
		if err != nil || !frame.StreamEnded() {
			return err
		}
		if err := parseGRPCStatus(fields); err != nil {
			l.finishCall(frame.StreamID, err)
		}
		l.callLimit.Release(1)
	case *http2.RSTStreamFrame:
		if frame.ErrCode != http2.ErrCodeNo {
			return fmt.Errorf("the server reset stream %d with %v", frame.StreamID, frame.ErrCode)
		}
	case *http2.GoAwayFrame:
		return fmt.Errorf("the server sent GOAWAY with %v", frame.ErrCode)
	}
	return nil
}

// handleResponse relies on the server to send an Outcome in one frame.
func (l *grpcLink) handleResponse(frame *http2.DataFrame) error {
	data := frame.Data()
	if len(data) < grpcPrefixBytes || int(binary.BigEndian.Uint32(data[1:])) != len(data)-grpcPrefixBytes {
		return fmt.Errorf("a frame of %d bytes on stream %d is not one message", len(data), frame.StreamID)
	}
	l.finishCall(frame.StreamID, proto.Unmarshal(data[grpcPrefixBytes:], &l.outcome))
	if l.unreturnedBytes += frame.Length; l.unreturnedBytes < initialWindowBytes {
		return nil
	}
	increment := l.unreturnedBytes
	l.unreturnedBytes = 0
	return l.writeFrames(false, func() error { return l.framer.WriteWindowUpdate(0, increment) })
}

func (l *grpcLink) finishCall(streamID uint32, err error) {
	l.sender.finishRequest(uint64(streamID/2), func(call commitCall, wasResent bool) { call.finishCall(&l.outcome, err, wasResent) })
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
	if code == 0 {
		return nil
	}
	return decodeError(code.String(), message, 0)
}
