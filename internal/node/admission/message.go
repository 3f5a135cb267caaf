package admission

import "fmt"

const (
	// MaxRequestBytes holds a transaction of kv.MaxTransactionBytes in JSON, with its token.
	MaxRequestBytes = 8 << 20
	// SmallMessageBytes of a request, of its headers and of its response are included in the overhead of a call.
	SmallMessageBytes = 1 << 10
	// LargeMessageBytes is the size from which a message of a unary call counts in classLargeMessage.
	LargeMessageBytes = 16 << 10
	// A message counts messageCopyCount times, for its encoded and decoded copies.
	messageCopyCount = 4
	// MaxLargeMessageBytes bounds the sum of the large messages in progress.
	MaxLargeMessageBytes = 2 * MaxClassBytes / messageCopyCount
	// slowCodecBytes of JSON take a millisecond or more to decode or encode.
	slowCodecBytes = 256 << 10
	// Such a message occupies largeMessageWorkerCount processors: for its transfer, the codec, the SDK
	// client and the garbage collector.
	largeMessageWorkerCount = 4
	// GRPCPrefixBytes is the size of the flags and the length that precede a gRPC message.
	GRPCPrefixBytes = 5
)

// ErrRequestTooLarge is the error of a request, or a message of a stream, above MaxRequestBytes.
var ErrRequestTooLarge = fmt.Errorf("the request is larger than the limit of %d bytes", MaxRequestBytes)

// reserveMessage reserves the copies of addedBytes, with which a message reaches messageBytes.
func (c *Call) reserveMessage(class Class, addedBytes, messageBytes int) (isReserved bool) {
	if messageBytes >= slowCodecBytes {
		c.controller.reserveProcessors(largeMessageWorkerCount)
	}
	return addedBytes <= 0 || c.reserveBytes(class, messageCopyCount*int64(addedBytes))
}

// readBody reads the body from the connection.
func (c *Call) readBody(buffer []byte) (int, error) {
	byteCount, err := c.source.Read(buffer)
	if err == nil {
		c.receiving.recordProgress(byteCount)
	}
	return byteCount, err
}

// bodyReader is an io.Reader that calls Call.readBody.
type bodyReader struct{ call *Call }

func (r bodyReader) Read(buffer []byte) (int, error) { return r.call.readBody(buffer) }
