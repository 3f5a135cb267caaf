package server

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// strictJSONCodec replaces Connect's JSON codec, which ignores a misspelled field and omits a
// balance of 0. Its value is the name under which it is registered.
type strictJSONCodec string

var _ connect.Codec = strictJSONCodec("")

var jsonOutput = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func (c strictJSONCodec) Name() string { return string(c) }

func (strictJSONCodec) Marshal(value any) ([]byte, error) {
	message, err := convertToMessage(value)
	if err != nil {
		return nil, err
	}
	return jsonOutput.Marshal(message)
}

func (strictJSONCodec) Unmarshal(data []byte, value any) error {
	message, err := convertToMessage(value)
	if err != nil {
		return err
	}
	return protojson.Unmarshal(data, message)
}

func convertToMessage(value any) (proto.Message, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("%T is not a protobuf message", value)
	}
	return message, nil
}
