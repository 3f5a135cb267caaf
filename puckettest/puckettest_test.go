package puckettest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/puckettest"
)

func TestHoldsExpireOnDemand(t *testing.T) {
	const holdCount = 20
	cluster := puckettest.Start(t, 2)
	cluster.Commit(kv.PutCounter("seats", holdCount, 0, holdCount))
	for index := range holdCount {
		if outcome, err := cluster.Client.Commit(t.Context(), fmt.Sprint("cart-", index), kv.Add("seats", -1), kv.Hold(time.Hour)); outcome.Status != kv.StatusCommitted {
			t.Fatalf("hold %d has %+v and the error %v", index, outcome, err)
		}
	}
	if status, seatCount := cluster.ExpireHold("cart-0"), cluster.Read("seats").Counter; status.State != kv.HoldExpired || seatCount != 1 {
		t.Errorf("the hold is %v with %d seats left, expected expired with 1", status.State, seatCount)
	}
	cluster.Commit(kv.ConfirmHold("cart-1"))
	if expiredCount, seatCount := cluster.ExpireAllHolds(), cluster.Read("seats").Counter; expiredCount != holdCount-2 || seatCount != holdCount-1 {
		t.Errorf("%d holds expired with %d seats left, expected %d with %d", expiredCount, seatCount, holdCount-2, holdCount-1)
	}
}
