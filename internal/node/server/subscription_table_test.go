package server

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/session"
)

func TestReadFeedCallersAboveTheLimitWaitForASubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 5
		var table subscriptionTable
		var group sync.WaitGroup
		for range maxSubscriptionCount + maxWaiterCount {
			group.Go(func() {
				for index := range callCount {
					if err := table.reserveSubscription(t.Context()); err != nil {
						t.Errorf("call %d has the error %v, expected a subscription", index, err)
						return
					}
					time.Sleep(maxBatchWait)
					table.releaseSubscription()
				}
			})
		}
		synctest.Wait()
		if _, err := table.reserveOrEnqueue(); !errors.Is(err, session.ErrOverloaded) {
			t.Errorf("the error behind %d waiters is %v, expected %v", maxWaiterCount, err, session.ErrOverloaded)
		}
		group.Wait()
	})
}

func TestNewSubscriptionsRetainSuspendedBacklogs(t *testing.T) {
	table := subscriptionTable{activeCount: maxSubscriptionCount}
	for _, continuation := range []string{"first", "present", "second", "third"} {
		table.suspended = append(table.suspended, &suspendedSubscription{continuation: continuation, hasBacklog: continuation != "present", timer: time.NewTimer(suspensionTimeout)})
	}
	for _, expected := range [][]string{{"first", "second", "third"}, {"second", "third"}, {"second", "third"}} {
		table.takeSuspended(client.FeedPosition{}, "")
		var actual []string
		for _, suspended := range table.suspended {
			actual = append(actual, suspended.continuation)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the suspended subscriptions are %q, expected %q", actual, expected)
		}
	}
}
