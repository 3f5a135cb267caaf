package feed

import (
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
)

// FuzzParseFeedCursor verifies that only the exact text of a cursor parses, and only in its own cluster.
func FuzzParseFeedCursor(f *testing.F) {
	const clusterID, shardCount = 7, 4
	var valid []string
	for _, transactionID := range []string{"", "order-1.é"} {
		checkpoint := format.FeedCheckpoint{Timestamp: 1 << 62, TransactionID: transactionID}
		text := (&feedCursor{name: "a-b", partition: 2, partitionCount: 3, start: 1 << 20, checkpoint: checkpoint}).encode(clusterID)
		valid = append(valid, text)
		for length := range len(text) + 1 {
			f.Add(text[:length])
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		cursor, err := parseFeedCursor(text, clusterID, shardCount)
		if (err == nil) != slices.Contains(valid, text) || err == nil && cursor.encode(clusterID) != text {
			t.Errorf("%q parses as %+v with error %v", text, cursor, err)
		}
		if _, err := parseFeedCursor(text, clusterID+1, shardCount); err == nil {
			t.Errorf("%q parses in another cluster", text)
		}
	})
}
