package scan_test

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

func TestSessionLimitsBytesOfPartialScans(t *testing.T) {
	const excessCount = 10
	row := wire.StoredRow{Key: "key", Value: format.AppendRow(nil, &kv.Row{Kind: kv.RowBytes, Value: make([]byte, kv.MaxValueBytes), Version: kv.Version{Timestamp: 1}})}
	h := sessiontest.NewHarness(t, session.Config{})
	// The second round fails if the first has not released its bytes.
	for range 2 {
		refusedCount := 0
		var unanswered []sessiontest.SentRequest
		for range 64<<20/(len(row.Key)+len(row.Value)) + excessCount {
			h.Scan(session.Options{}, session.ScanRequest{}, func(_ session.ScanPage, err error) {
				if errors.Is(err, session.ErrOverloaded) {
					refusedCount++
				}
			})
			requests := h.TakeRequests(wire.MethodScan, sessiontest.ShardCount)
			h.SendResponse(requests[0], wire.Response{StoredRows: []wire.StoredRow{row}})
			unanswered = append(unanswered, requests[1:]...)
		}
		for _, request := range unanswered {
			h.SendResponse(request, wire.Response{})
		}
		sessiontest.RequireEqual(t, "refused scans", refusedCount, excessCount)
	}
}
