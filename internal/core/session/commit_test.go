package session

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func TestUnknownTakesPrecedenceOverAnError(t *testing.T) {
	for _, code := range []wire.Code{wire.CodeInvalid, wire.CodeIDExpired, wire.CodeDenied} {
		h := newHarness(t, Config{})
		result := h.startCommit(0, Options{})
		h.sendResponse(h.takeRequest(wire.MethodCommit), wire.Response{Code: wire.CodeUnknown, Leader: 1, Term: 2})
		h.sendResponse(h.takeRequest(wire.MethodCommit), wire.Response{Code: code, Leader: wire.NoLeader})
		if result.Status != kv.StatusUnknown || errors.Is(result.err, kv.ErrInvalid) || errors.Is(result.err, ErrIDExpired) != (code == wire.CodeIDExpired) {
			t.Errorf("code %d: status %v with error %v, expected unknown and no kv.ErrInvalid", code, result.Status, result.err)
		}
	}
}
