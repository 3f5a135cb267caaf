package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

func TestFeedOmitsOnlyTheExpiriesOfEarlierRuns(t *testing.T) {
	var firstRunID workload.TransactionID
	for runNumber := range workload.RunNumber(2) {
		f := &feedRun{run: &run{rendezvous: &rendezvous{number: runNumber}}}
		if isForeign := f.isForeign(kv.FeedTransaction{TransactionID: kv.GetExpiryID(firstRunID.String())}); isForeign != (runNumber > 0) {
			t.Errorf("in run %d, isForeign is %t for an expiry of run 0", runNumber, isForeign)
		}
		if f.isForeign(kv.FeedTransaction{TransactionID: firstRunID.String()}) {
			t.Errorf("run %d omits a commit of run 0", runNumber)
		}
	}
}
