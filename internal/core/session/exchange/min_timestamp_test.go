package exchange_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
)

func TestCallOnAllShardsSendsNoUncheckedMinTimestamp(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	scope := h.Router.NewScope(exchange.Options{MinTimestamp: 1 << 40})
	h.Router.CallAllShards(scope, wire.Request{Body: &wire.ValidateRequest{}}, func(uint64, error) {})
	// These requests read the clocks, for which those of the call wait.
	for _, request := range h.TakeRequests(wire.MethodValidate, h.Router.GetShardCount()) {
		sessiontest.RequireEqual(t, "min_timestamp", request.MinTimestamp, 0)
	}
}
