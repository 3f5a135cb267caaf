package apiwire

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/puckett-rail/puckett/kv"
)

// MaxBatchLength limits the requests of one message.
const MaxBatchLength = 4096

// The tags of the requests and responses of all batch and stream methods, and of Duration.
const (
	tagElements = 1*numberUnit + typeBytes
	tagTimeout  = 2*numberUnit + typeBytes

	tagSeconds = 1*numberUnit + typeVarint
	tagNanos   = 2*numberUnit + typeVarint
)

// Batch is the request or the response of a batch or stream method.
type Batch struct {
	// Elements are the encoded requests or results.
	Elements [][]byte
	// Timeout is positive, or 0 if it is unset.
	Timeout time.Duration
}

// Decode replaces b, and reuses b.Elements. An error wraps kv.ErrInvalid.
func (b *Batch) Decode(data []byte) error {
	*b = Batch{Elements: b.Elements[:0]}
	var timeout *durationpb.Duration
	elementCount, reader := 0, fieldReader{data: data}
	for reader.readField() {
		switch reader.tag {
		case tagElements:
			if elementCount++; elementCount <= MaxBatchLength {
				b.Elements = append(b.Elements, reader.content)
			}
		case tagTimeout:
			timeout, reader.err = mergeTimeout(timeout, reader.content)
		}
	}
	switch b.Timeout = timeout.AsDuration(); {
	case reader.err != nil:
		return reader.err
	case elementCount > MaxBatchLength:
		return fmt.Errorf("%w: %d requests in one message, the limit is %d", kv.ErrInvalid, elementCount, MaxBatchLength)
	case timeout != nil && b.Timeout <= 0:
		return fmt.Errorf("%w: timeout is %v, expected a positive duration", kv.ErrInvalid, b.Timeout)
	}
	return nil
}

// AppendElement appends an encoded request or result to a batch.
func AppendElement(batch, element []byte) []byte { return appendContent(batch, tagElements, element) }

// AppendMessageElement is AppendElement for a generated message, whose strings must be valid UTF-8.
func AppendMessageElement(batch []byte, element proto.Message) []byte {
	batch, contentStart := beginMessage(batch, tagElements)
	batch, err := proto.MarshalOptions{AllowPartial: true}.MarshalAppend(batch, element)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", element, err))
	}
	return endMessage(batch, contentStart)
}

// AppendTimeout appends a positive timeout to a batch of requests.
func AppendTimeout(batch []byte, timeout time.Duration) []byte {
	return appendDuration(batch, tagTimeout, timeout)
}
