package apiwire

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// Encoded holds a message of the generated type M in its binary encoding.
type Encoded[M proto.Message] struct{ Data []byte }

// EncodedMessage is a pointer to any Encoded.
type EncodedMessage interface {
	// GetData returns the address of the field Data.
	GetData() *[]byte
	// NewMessage returns an empty message of the generated type.
	NewMessage() proto.Message
}

// GetData implements EncodedMessage.
func (e *Encoded[M]) GetData() *[]byte { return &e.Data }

// NewMessage implements EncodedMessage.
func (*Encoded[M]) NewMessage() proto.Message {
	var message M
	return message.ProtoReflect().New().Interface()
}

// Codec is Connect's protobuf codec, extended to Encoded messages.
type Codec struct{}

var _ connect.Codec = Codec{}

// Name implements connect.Codec.
func (Codec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (c Codec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect reuse its buffers.
func (Codec) MarshalAppend(output []byte, value any) ([]byte, error) {
	if encoded, isEncoded := value.(EncodedMessage); isEncoded {
		return append(output, *encoded.GetData()...), nil
	}
	message, err := ConvertToMessage(value)
	if err != nil {
		return nil, err
	}
	return proto.MarshalOptions{}.MarshalAppend(output, message)
}

// Unmarshal implements connect.Codec.
func (Codec) Unmarshal(data []byte, value any) error {
	if encoded, isEncoded := value.(EncodedMessage); isEncoded {
		*encoded.GetData() = bytes.Clone(data) // Connect reuses data.
		return nil
	}
	message, err := ConvertToMessage(value)
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}

// ConvertToMessage asserts that the argument of a codec has a generated type.
func ConvertToMessage(value any) (proto.Message, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return message, nil
}
