package env

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Request is the request that is being handled. Its strings share the memory of payload.
type Request struct {
	wire.Request
	ReplyTo ReplyAddress
	Payload []byte
	// PacedKeyBytes and PacedValueBytes are the costs of a read that the readPacer has admitted, or 0.
	PacedKeyBytes, PacedValueBytes int
}

// DecodePayload overwrites the request with a copy of payload.
func (q *Request) DecodePayload(from wire.Address, payload []byte) error {
	if cap(q.Payload) > max(MaxPooledBytes, 2*len(payload)) {
		// A transaction takes these buffers, and admission counts only the length of its payload.
		*q = Request{}
	}
	q.Payload = append(q.Payload[:0], payload...)
	err := q.Decode(q.Payload)
	q.ReplyTo, q.PacedKeyBytes, q.PacedValueBytes = ReplyAddress{Client: from, Method: wire.PeekMethod(payload), RequestID: q.ID}, 0, 0
	return err
}

// TakePayload transfers the memory that the strings of the request share, in exchange for an unused
// buffer, which may be nil.
func (q *Request) TakePayload(unused []byte) []byte {
	payload := q.Payload
	q.Payload = unused
	return payload
}

// ValidateReads returns the first error of validateKey for the keys of reads.
func ValidateReads(reads []lock.ReadStamp, validateKey func(string) error) error {
	for index := range reads {
		if err := validateKey(reads[index].Key); err != nil {
			return fmt.Errorf("reads[%d]: %w", index, err)
		}
	}
	return nil
}
