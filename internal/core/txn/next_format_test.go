//go:build nextformat

package txn

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func TestNextFormatOperationNeedsTheFormatOnEveryShard(t *testing.T) {
	h := newStockedHarness(t, 5)
	sendCommit := func() uint64 {
		return h.sendCommit(getKey("a", 0), kv.Add(stockKey, -1), kv.Operation{Kind: kv.OperationCheckNothing, Key: walletKey})
	}
	if response := h.waitForResponse(sendCommit()); response.Code != wire.CodeInvalid {
		t.Errorf("response %+v of a coordinator without the format, expected CodeInvalid", response)
	}

	h.engines[0].SetSupportedFormat(format.CurrentVersion)
	if outcome := h.expectStatus(sendCommit(), kv.StatusRefused); outcome.Refusal != kv.RefusalUnavailable {
		t.Errorf("refusal %v with a participant without the format, expected %v", outcome.Refusal, kv.RefusalUnavailable)
	}
	h.runFor(time.Second)
	h.expectCounter(stockKey, 5)

	// The shard of stockKey keeps the earlier format, which has all operations of its branch.
	h.engines[2].SetSupportedFormat(format.CurrentVersion)
	h.expectStatus(sendCommit(), kv.StatusCommitted)
	h.expectCounter(stockKey, 4)
	h.expectIdle()
}
