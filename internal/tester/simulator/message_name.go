package simulator

import (
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// getMessageName returns a name such as "commit-request" or "commit-response" for a client's
// message, and otherwise that of txn.GetMessageName.
func getMessageName(payload []byte) string {
	switch wire.Kind(payload[0]) {
	case wire.KindRequest:
		return wire.PeekMethod(payload).String() + "-request"
	case wire.KindResponse:
		return wire.PeekMethod(payload).String() + "-response"
	default:
		return txn.GetMessageName(payload)
	}
}
