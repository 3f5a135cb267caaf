package cut_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestSnapshotCallsOnAFullQueueAreRefused(t *testing.T) {
	const maxQueuedBytes = 64 << 10
	atSnapshot := exchange.AtSnapshot(session.Options{}, wire.ReaderCutFlag)
	for name, startCall := range map[string]func(h *sessiontest.Harness, done func(error)){
		"open": func(h *sessiontest.Harness, done func(error)) {
			h.OpenSnapshot(session.Options{}, func(_ uint64, err error) { done(err) })
		},
		"scan": func(h *sessiontest.Harness, done func(error)) {
			h.Scan(atSnapshot, session.ScanRequest{}, func(_ session.ScanPage, err error) { done(err) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := sessiontest.NewHarness(t, session.Config{MaxQueuedBytes: maxQueuedBytes})
			h.Router.AddQueuedBytes(maxQueuedBytes)
			var results []error
			startCall(h, func(err error) { results = append(results, err) })
			if len(results) != 1 || exchange.GetRefusal(results[0]) != kv.RefusalOverloaded {
				t.Errorf("results are %v, expected one refusal as overloaded", results)
			}
			sessiontest.RequireEqual(t, "unfinished request count", h.CountRequests(), 0)
		})
	}
}
