package api

import (
	"bytes"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/puckett-rail/puckett/internal/node/apiwire"
)

// strictJSONCodec replaces Connect's JSON codec, which ignores a misspelled field and omits a
// balance of 0. Its value is the name under which it is registered.
type strictJSONCodec string

var _ connect.Codec = strictJSONCodec("")

var jsonOutput = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func (c strictJSONCodec) Name() string { return string(c) }

func (c strictJSONCodec) Marshal(value any) ([]byte, error) {
	if shared, isShared := value.(*sharedMessage); isShared {
		return bytes.Clone(*shared), nil // Connect reuses the result as a buffer.
	}
	if encoded, isEncoded := value.(apiwire.EncodedMessage); isEncoded {
		message := encoded.NewMessage()
		if err := proto.Unmarshal(*encoded.GetData(), message); err != nil {
			return nil, err
		}
		return c.Marshal(message)
	}
	message, err := apiwire.ConvertToMessage(value)
	if err != nil {
		return nil, err
	}
	// Growing a buffer of megabytes is a copy that cannot be preempted, so a garbage collection would
	// stop the event loop until it ends. This capacity holds values in base64.
	const minCapacity = 256
	return jsonOutput.MarshalAppend(make([]byte, 0, minCapacity+proto.Size(message)*3/2), message)
}

func (c strictJSONCodec) Unmarshal(data []byte, value any) (err error) {
	if encoded, isEncoded := value.(apiwire.EncodedMessage); isEncoded {
		message := encoded.NewMessage()
		if err = c.Unmarshal(data, message); err == nil {
			*encoded.GetData(), err = proto.Marshal(message)
		}
		return err
	}
	message, err := apiwire.ConvertToMessage(value)
	if err != nil {
		return err
	}
	if err := checkJSONElementCount(data); err != nil {
		return err
	}
	return protojson.Unmarshal(data, message)
}
