package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// checkFeeds compares the ID's outcome and operations with its deliveries in each feed. The timestamps
// are a serial order, which the replay verifies, so a feed in their order is one too.
func (t *transactionCalls) checkFeeds(deliveries []history.Position) {
	if len(t.calls) > 0 && t.final == nil && t.hasCall(mayHaveEffect) {
		return
	}
	if len(t.calls) == 0 && len(deliveries) > 0 && t.lacksHoldLookups() {
		if t.history.ReadRecord(deliveries[0], &t.record); isExpiry(&t.record) {
			return
		}
	}
	for index := range t.metadata.Feeds {
		feed, request, deliveryCount := &t.metadata.Feeds[index], t.findCommittedRequest(), 0
		t.checkedCounts[PropertyFeeds]++
		for _, position := range deliveries {
			if t.history.ReadRecord(position, &t.record); t.record.Delivery.Name == feed.Name {
				deliveryCount++
				t.checkDelivery(feed, request, deliveryCount)
			}
		}
		if deliveryCount == 0 && request != nil && isSelected(feed, request) && t.isDue(feed) {
			t.reportCalls(PropertyFeeds, fmt.Sprintf("committed, but is missing from feed %q", feed.Name))
		}
	}
}

// findCommittedRequest returns the request as a feed has it, or nil unless the ID has committed.
func (t *transactionCalls) findCommittedRequest() *history.Request {
	for index := 0; t.final != nil && t.final.Outcome.Status == kv.StatusCommitted && index < len(t.calls); index++ {
		if request := findRequest(&t.calls[index], t.final.Outcome.RequestHash); request != nil && t.final.Selections != "" {
			resolved := &history.Request{Operations: slices.Clone(request.Operations)}
			resolveCommit(resolved, t.final.Selections)
			resolved.Operations = slices.DeleteFunc(resolved.Operations, func(operation history.Operation) bool { return operation.IsSkipped })
			return resolved
		} else if request != nil {
			return request
		}
	}
	return nil
}

func isSelected(feed *history.Feed, request *history.Request) bool {
	return len(feed.Prefixes) == 0 || slices.ContainsFunc(request.Operations, func(operation history.Operation) bool {
		return operation.Kind.IsWrite() && slices.ContainsFunc(feed.Prefixes, func(prefix string) bool { return strings.HasPrefix(operation.Key, prefix) })
	})
}

// isDue reports whether real time or the checkpoints place the commit within what the consumers read.
func (t *transactionCalls) isDue(feed *history.Feed) bool {
	timestamp := t.final.Outcome.Timestamp
	followsCreation := !t.hasCall(func(call *history.Record) bool {
		return call.Generator != feed.Generator || call.Invoked < feed.Created
	})
	precedesDrain := t.final.Generator == feed.Generator && t.final.Completed < feed.Drained
	return (followsCreation || timestamp > feed.FirstTimestamp) && (precedesDrain || timestamp <= feed.LastTimestamp)
}

// checkDelivery checks the delivery in t.record.
func (t *transactionCalls) checkDelivery(feed *history.Feed, request *history.Request, deliveryCount int) {
	var problem string
	switch delivered := &t.record; {
	case len(t.calls) == 0:
		t.reportFinal(PropertyFeeds, "feed %q has transaction %q, which no client sent", feed.Name, delivered.TransactionID)
	case request == nil:
		problem = "did not commit, but is in"
	case deliveryCount > 1:
		problem = "is between more than one pair of checkpoints of"
	case delivered.Timestamp != t.final.Outcome.Timestamp:
		problem = fmt.Sprintf("has timestamp %d in", delivered.Timestamp)
	case delivered.Selections != t.final.Selections:
		problem = fmt.Sprintf("has the selections %s in", describeSelections(delivered.Selections))
	case !slices.EqualFunc(delivered.Requests[0].Operations, request.Operations, isDeliveryOf):
		problem = fmt.Sprintf("has the operations %s in", describeList(delivered.Requests[0].Operations, describeOperation))
	case delivered.Timestamp < delivered.Delivery.MinTimestamp || delivered.Timestamp > delivered.Delivery.Checkpoint:
		problem = fmt.Sprintf("is out of order, among the timestamps %d to %d of", delivered.Delivery.MinTimestamp, delivered.Delivery.Checkpoint)
	case !isSelected(feed, request):
		problem = "writes no key with a prefix of, but is in,"
	}
	if problem != "" {
		t.reportCalls(PropertyFeeds, fmt.Sprintf("%s feed %q", problem, feed.Name))
	}
}

// isDeliveryOf allows for a feed, in which a reversal is ordinary operations.
func isDeliveryOf(delivered, requested history.Operation) bool {
	requested.IsReversal = false
	return delivered == requested
}
