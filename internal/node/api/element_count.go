package api

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// A decoded list element takes up to 40 times its encoded size, so elements are counted before a request is decoded.
// These limits exceed those of every valid request, which its method checks afterwards.
const (
	// maxListLength exceeds the longest list of a request.
	maxListLength = 2 * kv.MaxOperationCount
	// minObjectBytes is below the mean size of the objects of a valid operation in JSON, such as {"delete":{"key":"k"}}.
	minObjectBytes = 10
	// maxJSONValueCount exceeds the keys of a batch of bounds reads. Every other value but a unit takes more than minValueBytes.
	maxJSONValueCount, minValueBytes = 1 << 17, 8
)

// checkJSONElementCount rejects data that has more objects or values than a valid request of its size. It does not check the syntax.
func checkJSONElementCount(data []byte) error {
	objectCount, separatorCount, isInString := 0, 0, false
	// A unit takes two bytes or more, and only four once it is decoded. Any other element in that list ends the decoding.
	stringStart, stringEnd, isInUnits := 0, 0, false
	for index := 0; index < len(data); index++ {
		switch character := data[index]; {
		case character == '"' && isInString:
			isInString, stringEnd = false, index
		case character == '"':
			isInString, stringStart = true, index+1
		case isInString && character == '\\':
			index++
		case isInString:
		case character == '[' || character == ']':
			isInUnits = character == '[' && string(data[stringStart:stringEnd]) == "units"
		case character == '{':
			objectCount++
		case character == ',' && !isInUnits:
			separatorCount++
		}
	}
	if objectCount > maxListLength+len(data)/minObjectBytes || separatorCount > maxJSONValueCount+len(data)/minValueBytes {
		return fmt.Errorf("%w: the request has %d objects and %d values in %d bytes, above the limit for one message; expected at most %d operations in a transaction, no empty ones, and about 100,000 keys in a batch",
			kv.ErrInvalid, objectCount, separatorCount+1, len(data), kv.MaxOperationCount)
	}
	return nil
}

// boundedProtoCodec rejects a request with more than maxListLength fields before it is decoded. Only batches have
// nested lists, and they stay encoded.
type boundedProtoCodec struct{ apiwire.Codec }

func (c boundedProtoCodec) Unmarshal(data []byte, value any) error {
	if _, isEncoded := value.(apiwire.EncodedMessage); !isEncoded {
		for remaining, fieldCount := data, 1; len(remaining) > 0; fieldCount++ {
			_, _, length := protowire.ConsumeField(remaining)
			if length < 0 {
				return protowire.ParseError(length)
			}
			if remaining = remaining[length:]; fieldCount > maxListLength {
				return fmt.Errorf("%w: the request has more than %d list elements, the limit is %d", kv.ErrInvalid, maxListLength, kv.MaxOperationCount)
			}
		}
	}
	return c.Codec.Unmarshal(data, value)
}
