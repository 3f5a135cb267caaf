package bulk_test

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestOverwriteOfAnUnchangedCounterNeedsAnIDOnlyWithAnActiveHold(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	clienttest.Commit(t, c, kv.PutCounter("held", 10, 0, 10), kv.PutCounter("sold", 10, 0, 10))
	clienttest.Commit(t, c, kv.Add("held", -4), kv.Hold(time.Hour))
	clienttest.Commit(t, c, kv.Add("sold", -4))
	requireOverwrite(t, c, "key,counter\nsold,6\n", bulk.ImportOptions{}, bulk.ImportNew, nil)
	requireOverwrite(t, c, "key,counter\nheld,6\n", bulk.ImportOptions{}, bulk.ImportNew, bulk.ErrPossibleRepeat)
	requireOverwrite(t, c, "key,counter\nheld,6\n", bulk.ImportOptions{ID: "reset"}, bulk.ImportNew, nil)
}

func TestOverwriteFindsAHoldThatPrecedesAChangeOfBounds(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	clienttest.Commit(t, c, kv.PutCounter("resized", 10, 0, 10), kv.PutCounter("free", 6, 0, 10))
	clienttest.Commit(t, c, kv.Add("resized", -4), kv.Hold(time.Hour))
	clienttest.Commit(t, c, kv.SetBounds("resized", 0, 12), kv.SetBounds("free", 0, 12))
	for _, line := range []string{"resized,6", "resized,7"} {
		requireOverwrite(t, c, "key,counter\n"+line+"\n", bulk.ImportOptions{}, bulk.ImportNew, bulk.ErrPossibleRepeat)
	}
	requireOverwrite(t, c, "key,counter\nfree,7\n", bulk.ImportOptions{}, bulk.ImportNew, nil)
}
