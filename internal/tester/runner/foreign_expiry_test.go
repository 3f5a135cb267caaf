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

func TestFeedKeepsAnEarlierExpiryThatChangesALoadedRow(t *testing.T) {
	plan, err := workload.NewPlan(parseWorkload(t, listStream), 1)
	if err != nil {
		t.Fatal(err)
	}
	r := &run{plan: plan, rendezvous: &rendezvous{number: 1}, preexistingKeys: map[string]bool{"w/999999": true}}
	f := &feedRun{run: r, isRecordedKey: r.newKeyFilter()}
	var firstRunID workload.TransactionID
	for key, expected := range map[string]bool{"w/0": false, "w/999999": true} {
		expiry := kv.FeedTransaction{TransactionID: kv.GetExpiryID(firstRunID.String()), Operations: []kv.Operation{
			{Kind: kv.OperationExpireHold, Key: firstRunID.String()}, kv.Add(key, 1),
		}}
		if isForeign := f.isForeign(expiry); isForeign != expected {
			t.Errorf("isForeign is %t for an expiry of run 0 that adds to %s, expected %t", isForeign, key, expected)
		}
	}
}
