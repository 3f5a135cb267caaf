package feed_test

import (
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/feed"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/sessiontest"
	"github.com/puckett-rail/puckett/kv"
)

// A reader advances the shards' clocks to its cursor, and would skip every transaction below it.
func TestCursorAboveAllClocksIsInvalid(t *testing.T) {
	const start, clock = 5, 1 << 20
	status := wire.FeedStatus{Feed: format.Feed{Feed: kv.Feed{Name: "orders", PartitionCount: 1}, Start: start}}
	for timestamp, expectedErr := range map[uint64]error{clock: nil, 1 << 40: kv.ErrInvalid} {
		h, err := sessiontest.NewHarness(t, session.Config{ClusterID: sessiontest.ClusterID}), errors.New("OpenFeed has not ended")
		position := session.FeedPosition{Name: "orders", Cursor: feed.EncodeCursor(sessiontest.ClusterID, "orders", start, timestamp)}
		h.OpenFeed(session.Options{}, position, func(_ *session.FeedReader, openErr error) { err = openErr })
		for _, request := range h.TakeRequests(wire.MethodFeedList, sessiontest.ShardCount) {
			h.SendResponse(request, wire.Response{Feed: &wire.FeedResponse{List: wire.FeedList{HighestCommit: clock, Feeds: []wire.FeedStatus{status}}}})
		}
		if !errors.Is(err, expectedErr) {
			t.Errorf("the error for a cursor at timestamp %d is %v, expected %v", timestamp, err, expectedErr)
		}
	}
}
