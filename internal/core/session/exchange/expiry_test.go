package exchange_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

// A leader returns the queued fetches of a client that it suspects of being frozen, as unavailable.
func TestRetryThatWaitsInALockQueueEndsAsTimeout(t *testing.T) {
	h := sessiontest.NewHarness(t, session.Config{})
	var fetchErr error
	h.Fetch(session.Options{Timeout: time.Second}, &session.ReadSet{}, []string{"key"}, func(_ []kv.Row, err error) { fetchErr = err })
	h.SendResponse(h.TakeRequest(wire.MethodFetch), sessiontest.NewRefusalResponse(kv.RefusalUnavailable))
	h.AdvanceTime(time.Second)
	sessiontest.RequireEqual(t, "refusal", exchange.GetRefusal(fetchErr), kv.RefusalTimeout)
}
