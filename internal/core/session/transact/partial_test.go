package transact_test

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestSessionLimitsBytesOfPartialReads(t *testing.T) {
	const acceptedCount, excessCount = 64 << 20 / kv.MaxValueBytes, 10
	h := sessiontest.NewHarness(t, session.Config{})
	keys := []string{sessiontest.GetKey(0, "key"), sessiontest.GetKey(2, "key")}
	largeResponse := sessiontest.NewFetchResponse(0, 1, 0)
	largeResponse.Fetched[0].Row = kv.Row{Kind: kv.RowBytes, Value: make([]byte, kv.MaxValueBytes)}
	// The second round fails if the first has not released its bytes.
	for range 2 {
		refusedCount := 0
		var finishReads []func()
		for range acceptedCount + excessCount {
			h.Read(session.Options{}, keys, func(_ session.ReadResult, err error) {
				if errors.Is(err, session.ErrOverloaded) {
					refusedCount++
				}
			})
			requests := h.TakeRequests(wire.MethodFetch, 2)
			h.SendResponse(requests[0], largeResponse)
			finishReads = append(finishReads, func() { h.SendResponse(requests[1], wire.Response{Code: wire.CodeInvalid}) })
		}
		for _, finishRead := range finishReads {
			finishRead()
		}
		sessiontest.RequireEqual(t, "refused reads", refusedCount, excessCount)
		h.Requests = nil
	}
}
