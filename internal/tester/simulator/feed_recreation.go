package simulator

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// CreateFeed makes one attempt to create a feed that has no consumers.
func (c *Client) CreateFeed(definition kv.Feed, timeout time.Duration, done func(error)) {
	c.session.CreateFeed(session.Options{Timeout: timeout}, definition, false, done)
	c.Wake()
}

// DeleteFeed makes one attempt to delete a feed.
func (c *Client) DeleteFeed(name string, timeout time.Duration, done func(error)) {
	c.session.DeleteFeed(session.Options{Timeout: timeout}, name, 0, done)
	c.Wake()
}

// recreateFeed precedes the creation of a feed with creations and deletions of its name, some of which time out
// after a part of the shards. Their requests arrive once more, up to maxDelay after the last deletion has succeeded.
func (r *run) recreateFeed(feed *Feed, maxDelay time.Duration) {
	client := r.AddClient(0)
	requests := r.ObserveMessages(simcluster.MatchFrom(client.Address), simcluster.MatchName("feed-create-request", "feed-start-request", "feed-delete-request"))
	var runCalls func(remainingCount int)
	runCalls = func(remainingCount int) {
		continueCalls := func(error) { r.ScheduleAction(r.drawDuration(feedRetryDelay), func() { runCalls(remainingCount - 1) }) }
		timeout := simcluster.DrawOne(r.random, time.Millisecond+r.drawDuration(30*time.Millisecond), time.Second)
		switch {
		case remainingCount > 0 && r.random.IntN(3) > 0:
			client.CreateFeed(kv.Feed{Name: feed.definition.Name}, timeout, continueCalls)
		case remainingCount > 0:
			client.DeleteFeed(feed.definition.Name, timeout, continueCalls)
		default:
			client.DeleteFeed(feed.definition.Name, time.Second, func(err error) {
				if feed.checkError(err); err != nil {
					continueCalls(err)
					return
				}
				requests.Remove()
				for _, request := range requests.Messages {
					r.ScheduleAction(r.drawDuration(maxDelay), func() { r.DeliverMessage(request) })
				}
				r.ScheduleAction(r.drawDuration(maxDelay/4), func() { feed.startCreation(r.startConsumers) })
			})
		}
	}
	runCalls(1 + r.random.IntN(3))
}
