package client_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestFeedContinuesASnapshot(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 2).GetConfig().Path)
	openSnapshot := func() client.FeedPosition {
		snapshot, err := c.OpenSnapshot(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		snapshot.Close()
		return client.FeedPosition{Name: "f", Snapshot: snapshot.GetID()}
	}
	beforeFeed := openSnapshot()
	if err := c.CreateFeed(t.Context(), kv.Feed{Name: "f"}); err != nil {
		t.Fatal(err)
	}
	clienttest.Commit(t, c, kv.Put("earlier", nil))
	position := openSnapshot()
	_, err := c.Commit(t.Context(), "later", kv.Put("later", nil))
	transactionIDs, cursor := clienttest.ReadFeed(t, c, position)
	if err := errors.Join(err, c.AcknowledgeFeed(t.Context(), cursor)); err != nil || !slices.Equal(transactionIDs, []string{"later"}) {
		t.Errorf("the feed has %q with error %v, expected only the later transaction", transactionIDs, err)
	}
	for position, expected := range map[client.FeedPosition]error{beforeFeed: kv.ErrInvalid, position: kv.ErrFeedExpired, {Name: "f", Snapshot: "x"}: kv.ErrInvalid} {
		if _, err := c.Subscribe(t.Context(), position); !errors.Is(err, expected) {
			t.Errorf("%+v has the error %v, expected %v", position, err, expected)
		}
	}
}
