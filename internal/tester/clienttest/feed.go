package clienttest

import (
	"testing"

	"github.com/puckett-rail/puckett/client"
)

// ReadFeed returns the IDs of a feed's transactions from position up to the present, and the cursor after them.
func ReadFeed(tb testing.TB, c *client.Client, position client.FeedPosition) (transactionIDs []string, cursor string) {
	tb.Helper()
	subscription, err := c.Subscribe(tb.Context(), position)
	if err != nil {
		tb.Fatalf("subscribe at %+v: %v", position, err)
	}
	for !subscription.HasReachedPresent() {
		batch, err := subscription.Next(tb.Context())
		if err != nil {
			tb.Fatalf("read the feed from %+v: %v", position, err)
		}
		for _, transaction := range batch.Transactions {
			transactionIDs = append(transactionIDs, transaction.TransactionID)
		}
	}
	return transactionIDs, subscription.GetCursor()
}
