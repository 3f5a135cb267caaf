package runner

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

func TestRunQueriesEachFinalOutcomeAgain(t *testing.T) {
	t.Parallel()
	const text = "clients: {timeout: 60s}\nstreams: [{name: buyers, kind: purchase, duration: 1s, count: 100}]"
	result := runToVerdict(t, text, Options{ClusterFile: clustertest.Start(t, 1).GetConfig().Path}, checker.VerdictPass)
	if property := result.Report.Properties[checker.PropertyFinalOutcomes]; property.CheckedCount < 100 {
		t.Errorf("the property is %+v, expected a second answer for each of 100 IDs", property)
	}
}

func TestSampleOfIDsIsEvenlySpaced(t *testing.T) {
	const stride = 4
	w := newTestWorker(t, 3*maxSampledIDCount, nil)
	c := &call{outcome: kv.Outcome{Status: kv.StatusCommitted}}
	var ids []workload.TransactionID
	for arrivals := w.arrivals[0]; arrivals.Time != workload.Never; arrivals.AdvanceToNext() {
		if err := w.generator.GenerateRequest(w.clock.getRequestKey(arrivals.Number, 0), &c.request); err != nil {
			t.Fatal(err)
		}
		ids = append(ids, c.request.ID)
		w.finalIDs.offerCall(c)
	}
	if len(w.finalIDs.ids) != len(ids)/stride {
		t.Fatalf("the sample has %d of %d IDs, expected one in %d", len(w.finalIDs.ids), len(ids), stride)
	}
	for index, id := range w.finalIDs.ids {
		if id != ids[stride*index] {
			t.Fatalf("ID %d of the sample is %v, expected %v", index, id, ids[stride*index])
		}
	}
}
