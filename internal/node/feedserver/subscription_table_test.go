package feedserver

import (
	"context"
	"errors"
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

func TestReservedSubscriptionPassesTheWaitersUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, subscription := subscriptionTable{activeCount: maxSubscriptionCount}, &client.Subscription{}
		table.addWaiter()
		table.addSuspended(&suspendedSubscription{continuation: "first", subscription: subscription}, reservationTimeout)
		table.takeSuspended(client.FeedPosition{}, "unknown")
		if actual := table.takeReserved(client.FeedPosition{}, "first"); actual != subscription {
			t.Fatalf("the subscription is %p, expected %p", actual, subscription)
		}
		if time.Sleep(2 * reservationTimeout); !table.hasWaiters() {
			t.Fatal("the waiter has a subscription, expected none while the resumed call runs")
		}
		table.addSuspended(&suspendedSubscription{continuation: "second", subscription: subscription}, reservationTimeout)
		if time.Sleep(2 * reservationTimeout); table.hasWaiters() || table.takeReserved(client.FeedPosition{}, "second") != nil {
			t.Errorf("the reservation remains, expected its end after %v", reservationTimeout)
		}
		time.Sleep(suspensionTimeout)
		if synctest.Wait(); table.activeCount != maxSubscriptionCount {
			t.Errorf("activeCount is %d, expected %d", table.activeCount, maxSubscriptionCount)
		}
	})
}

func TestIdleCallersWithAShortTimeoutAllGetASubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := New(func(context.Context) time.Duration { return 3 * time.Second })
		var group sync.WaitGroup
		for range maxSubscriptionCount + maxWaiterCount {
			group.Go(func() {
				// A caller with the default timeout has three attempts.
				for index, refusalCount := 0, 0; index < 20; index++ {
					ctx, cancel := server.limitCall(t.Context())
					if err := server.subscriptions.reserveSubscription(ctx); err == nil {
						waiting, cancelWait := limitWait(ctx, maxBatchWait, batchWaitShare)
						<-waiting.Done()
						cancelWait()
						server.subscriptions.releaseSubscription()
						refusalCount = 0
					} else if refusalCount++; refusalCount == 3 {
						t.Errorf("call %d is the third in sequence with the error %v, expected a subscription", index, err)
					}
					cancel()
				}
			})
		}
		group.Wait()
	})
}
