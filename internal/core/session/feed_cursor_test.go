package session

import "testing"

// FuzzParseFeedCursor verifies that only the exact text of a cursor parses, and only in its own cluster.
func FuzzParseFeedCursor(f *testing.F) {
	const clusterID, shardCount = 7, 4
	valid := (&feedCursor{name: "a-b", partition: 2, partitionCount: 3, start: 1 << 20, timestamp: 1 << 62}).encode(clusterID)
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Fuzz(func(t *testing.T, text string) {
		cursor, err := parseFeedCursor(text, clusterID, shardCount)
		if (err == nil) != (text == valid) || err == nil && cursor.encode(clusterID) != text {
			t.Errorf("%q parses as %+v with error %v", text, cursor, err)
		}
		if _, err := parseFeedCursor(text, clusterID+1, shardCount); err == nil {
			t.Errorf("%q parses in another cluster", text)
		}
	})
}
