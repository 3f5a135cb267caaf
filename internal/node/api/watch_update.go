package api

import (
	"runtime"
	"sync"
	"weak"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
)

// sharedMessage is an encoded response that many calls send. It must not be modified.
type sharedMessage []byte

// updateCache has the encoder of each update that a reader can still get.
type updateCache struct {
	// encoders maps an encoderKey to an *updateEncoder.
	encoders sync.Map
}

type encoderKey struct {
	update weak.Pointer[client.WatchUpdate]
	isJSON bool
}

func (c *updateCache) getEncoder(update *client.WatchUpdate, isJSON bool) *updateEncoder {
	key := encoderKey{weak.Make(update), isJSON}
	encoder, found := c.encoders.Load(key)
	if !found {
		// The encoder has a copy, because a reference would keep update alive.
		if encoder, found = c.encoders.LoadOrStore(key, newUpdateEncoder(*update, isJSON)); !found {
			runtime.AddCleanup(update, c.encoders.Delete, any(key))
		}
	}
	return encoder.(*updateEncoder)
}

// updateEncoder shares one encoding of an update among the calls that are sending it. Only those have reserved memory,
// so the encoder does not keep it alive for the calls that wait.
type updateEncoder struct {
	// getMaxBytes returns an upper bound of the encoding's length, without encoding.
	getMaxBytes   func() int
	marshalAppend func([]byte) ([]byte, error)
	mutex         sync.Mutex
	message       weak.Pointer[sharedMessage]
}

func newUpdateEncoder(update client.WatchUpdate, isJSON bool) *updateEncoder {
	marshalAppend := proto.MarshalOptions{}.MarshalAppend
	computeMaxBytes := func(message *puckettv1.WatchUpdate) int { return proto.Size(message) }
	if isJSON {
		marshalAppend, computeMaxBytes = jsonOutput.MarshalAppend, computeMaxJSONBytes
	}
	return &updateEncoder{
		getMaxBytes:   sync.OnceValue(func() int { return computeMaxBytes(encodeWatchUpdate(&update)) }),
		marshalAppend: func(output []byte) ([]byte, error) { return marshalAppend(output, encodeWatchUpdate(&update)) },
	}
}

func (e *updateEncoder) encodeMessage() (*sharedMessage, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if message := e.message.Value(); message != nil {
		return message, nil
	}
	encoded, err := e.marshalAppend(make([]byte, 0, e.getMaxBytes()))
	if err != nil {
		return nil, err
	}
	message := new(sharedMessage(encoded))
	e.message = weak.Make(message)
	return message, nil
}

// computeMaxJSONBytes adds what JSON needs beyond the binary encoding: field names, decimal numbers, escapes and base64.
func computeMaxJSONBytes(message *puckettv1.WatchUpdate) int {
	// A counter and a version each have three numbers.
	const updateSyntaxBytes, rowSyntaxBytes, numbersSyntaxBytes = 96, 64, 96
	byteCount := proto.Size(message) + updateSyntaxBytes
	for _, row := range message.Rows {
		byteCount += rowSyntaxBytes + countEscapeBytes(row.Key) + countEscapeBytes(row.GetValue()) + len(row.GetBinaryValue())/3
		if row.GetCounter() != nil {
			byteCount += numbersSyntaxBytes
		}
		if row.Version != nil {
			byteCount += numbersSyntaxBytes
		}
	}
	return byteCount
}

// countEscapeBytes returns an upper bound of the bytes that JSON's escapes add to text.
func countEscapeBytes(text string) (byteCount int) {
	for index := range len(text) {
		if character := text[index]; character < ' ' {
			byteCount += len(`\u0000`) - 1
		} else if character == '"' || character == '\\' {
			byteCount++
		}
	}
	return byteCount
}

func encodeWatchUpdate(update *client.WatchUpdate) *puckettv1.WatchUpdate {
	message := &puckettv1.WatchUpdate{
		Reset_: update.IsReset, Rows: make([]*puckettv1.Row, len(update.Entries)), Position: update.Position, Staleness: durationpb.New(update.Staleness),
	}
	for index := range update.Entries {
		message.Rows[index] = encodeRow(update.Entries[index].Key, &update.Entries[index].Row)
	}
	return message
}

// MarshalAppend extends the codec to a sharedMessage. Connect prefers it to Marshal.
func (c boundedProtoCodec) MarshalAppend(output []byte, value any) ([]byte, error) {
	if shared, isShared := value.(*sharedMessage); isShared {
		return append(output, *shared...), nil
	}
	return c.Codec.MarshalAppend(output, value)
}
