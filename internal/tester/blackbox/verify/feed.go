package verify

import (
	"maps"
	"slices"
)

// indexDeliveries maps IDs to their deliveries, and verifies that those are unique and ordered.
func (v *verifier) indexDeliveries() map[string]Delivery {
	deliveries := map[string]Delivery{}
	for _, partition := range v.FeedPartitions {
		var previous Delivery
		for _, delivery := range partition {
			_, isRepeated := deliveries[delivery.ID]
			v.assertProperty(PropertyFeeds, !isRepeated && delivery.Timestamp >= previous.Timestamp, "%+v is repeated, or out of order after %+v", delivery, previous)
			deliveries[delivery.ID], previous = delivery, delivery
		}
	}
	return deliveries
}

// checkFeed verifies that the feed has exactly the effects, with their timestamps and operations.
func (v *verifier) checkFeed(deliveries map[string]Delivery) {
	for id := range deliveries {
		v.assertProperty(PropertyFeeds, v.effectsByID[id] != nil, "the feed has %q, which had no effect", id)
	}
	for _, e := range v.effects {
		delivery := deliveries[e.ID]
		isWhole := slices.ContainsFunc(e.Calls, func(call Call) bool {
			return call.Method == MethodCommit && call.Status != StatusRefused && call.Digest+e.SelectionDigest == delivery.Digest
		})
		if e.EndState == HoldExpired {
			isWhole = maps.Equal(delivery.Deltas, e.Deltas)
		}
		v.assertProperty(PropertyFeeds, isWhole && delivery.Timestamp == e.timestamp, "the feed has %+v for %v", delivery, e)
	}
}
