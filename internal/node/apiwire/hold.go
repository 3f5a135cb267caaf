package apiwire

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/puckett-rail/puckett/kv"
)

const (
	tagHoldTimeout      = 1*numberUnit + typeBytes
	tagExtensionTimeout = 2*numberUnit + typeBytes
)

// holdFields holds the fields of a Hold while it is decoded.
type holdFields struct {
	isSet   bool
	timeout *durationpb.Duration
}

func (f *holdFields) mergeHold(data []byte) error {
	f.isSet = true
	reader := fieldReader{data: data}
	for reader.readField() {
		if reader.tag == tagHoldTimeout {
			f.timeout, reader.err = mergeTimeout(f.timeout, reader.content)
		}
	}
	return reader.err
}

func (f *holdFields) buildHold() (kv.Operation, error) {
	if f.timeout == nil {
		return kv.Operation{}, errors.New("hold requires timeout")
	}
	return kv.Hold(f.timeout.AsDuration()), nil
}

func (f *holdFields) buildExtension(holdID string) (kv.Operation, error) {
	if f.timeout == nil {
		return kv.Operation{}, errors.New("extend_hold requires timeout")
	}
	return kv.ExtendHold(holdID, f.timeout.AsDuration()), nil
}

// mergeTimeout merges an encoded Duration into timeout, which may be nil.
func mergeTimeout(timeout *durationpb.Duration, data []byte) (*durationpb.Duration, error) {
	if timeout == nil {
		timeout = new(durationpb.Duration)
	}
	if err := (proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}).Unmarshal(data, timeout); err != nil {
		return nil, fmt.Errorf("%w: timeout: %w", kv.ErrInvalid, err)
	}
	return timeout, nil
}

func appendDuration(output []byte, tag uint64, duration time.Duration) []byte {
	output, contentStart := beginMessage(output, tag)
	return endMessage(appendInteger(appendInteger(output, tagSeconds, uint64(duration/time.Second)), tagNanos, uint64(duration%time.Second)), contentStart)
}
