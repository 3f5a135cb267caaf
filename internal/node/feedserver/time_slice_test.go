package feedserver

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/client"
)

// callBacklog models one ReadFeed call of a backlog in which only a new subscription takes firstReadTime.
func callBacklog(t *testing.T, table *subscriptionTable, continuation string, firstReadTime time.Duration) (isNew bool) {
	var position client.FeedPosition
	slice := table.findTimeSlice(position, continuation)
	if table.takeReserved(position, continuation) == nil {
		if err := table.reserveSubscription(t.Context()); err != nil {
			t.Errorf("consumer %s has the error %v, expected a subscription", continuation, err)
			return false
		}
		if isNew = table.takeSuspended(position, continuation) == nil; isNew {
			time.Sleep(firstReadTime)
			slice = startTimeSlice(firstReadTime)
		}
	}
	table.addSuspended(&suspendedSubscription{continuation: continuation, subscription: &client.Subscription{}, slice: slice}, table.computeReservationTime(slice))
	return isNew
}

func TestBacklogConsumersAboveTheLimitShareSubscriptionsInTimeSlices(t *testing.T) {
	const callCount, minCallsPerOpening = 1000, 10
	const firstReadTime, processingTime = 200 * time.Millisecond, 7 * time.Millisecond
	for _, consumerCount := range []int{maxSubscriptionCount + 1, 2 * maxSubscriptionCount, maxWaiterCount} {
		synctest.Test(t, func(t *testing.T) {
			var table subscriptionTable
			var group sync.WaitGroup
			var openingCount atomic.Int64
			for index := range consumerCount {
				group.Go(func() {
					for range callCount {
						if callBacklog(t, &table, strconv.Itoa(index), firstReadTime) {
							openingCount.Add(1)
						}
						time.Sleep(processingTime)
					}
				})
			}
			group.Wait()
			if actual, limit := int(openingCount.Load()), consumerCount*callCount/minCallsPerOpening; actual > limit {
				t.Errorf("%d consumers opened %d subscriptions, expected at most %d", consumerCount, actual, limit)
			}
		})
	}
}

func TestTimeSliceOfAnAbsentCallerEndsAfterHalfOfItsFirstRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstReadTime = 20 * time.Millisecond
		table := subscriptionTable{activeCount: maxSubscriptionCount - 1}
		callBacklog(t, &table, "absent", firstReadTime)
		startTime := time.Now()
		if err := table.reserveSubscription(t.Context()); err != nil || time.Since(startTime) != firstReadTime/2 {
			t.Errorf("the waiter has the error %v after %v, expected a subscription after %v", err, time.Since(startTime), firstReadTime/2)
		}
	})
}
