package checker

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

func TestBackupMayLackOnlyTheOutcomesBelowItsMinIDTime(t *testing.T) {
	const idTime, transactionID = 0x0194_1f29_7c00, "01941f29-7c00-7000-8000-000000000000"
	for minIDTime, expected := range map[uint64]Verdict{0: VerdictFail, idTime: VerdictFail, idTime + 1: VerdictPass} {
		b := newBuilder()
		b.addCommit(10, 20, transactionID, newCommitted(10), heldTransfer...)
		b.addCommit(21, 22, "c", newCommitted(11), kv.ConfirmHold(transactionID))
		b.setFinalRows(afterDebit, afterCredit)
		b.addBackup(30, 20, b.finalRows, "c")
		b.Metadata.Backups[0].MinIDTime = minIDTime
		if result := Check(b.finishHistory(), Options{}); result.Verdict != expected {
			t.Errorf("MinIDTime %d: the verdict is %s, expected %s: %v", minIDTime, result.Verdict, expected, result.Err())
		}
	}
}

func TestExpiredHoldLookupIsInconclusive(t *testing.T) {
	b := newBuilder()
	b.addHold()
	b.setFinalRows(reversedWallets...)
	b.AddFeed(history.Feed{Name: "wallets", FirstTimestamp: 15, LastTimestamp: 20, Created: time.Second})
	expiry := kv.FeedTransaction{TransactionID: kv.GetExpiryID("t"), Timestamp: 20, Operations: []kv.Operation{{Kind: kv.OperationExpireHold, Key: "t"}}}
	b.recorder.RecordFeedBatch("wallets", 15, &kv.FeedBatch{Transactions: []kv.FeedTransaction{expiry}, Timestamp: 20})
	b.recorder.RecordExpiredHoldLookup()
	if result := Check(b.finishHistory(), Options{}); result.Verdict != VerdictInconclusive {
		t.Errorf("the result is %v, expected inconclusive", result.Err())
	}
}
