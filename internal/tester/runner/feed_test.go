package runner

import (
	"context"
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

func TestFeedConsumerAcknowledgesApartFromItsReads(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), resolutionTimeout)
	defer cancel()
	store, err := client.Open(clustertest.Start(t, 1).GetConfig().Path, client.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	position := client.FeedPosition{Name: "feed"}
	consumer := &feedConsumer{feedRun: &feedRun{client: store, name: position.Name}, recorder: history.New(history.Config{}).NewRecorder(), position: position}
	checkIsAcknowledged := func() error {
		subscription, err := store.Subscribe(ctx, position)
		if err == nil && subscription.GetCursor() != consumer.position.Cursor {
			err = errors.New("the consumer's cursor is not acknowledged")
		}
		return err
	}
	creationErr := store.CreateFeed(ctx, kv.Feed{Name: position.Name})
	_, err = store.Commit(ctx, "foreign", kv.Put("key", nil))
	if err = errors.Join(creationErr, err, consumer.readFeed(ctx, true)); err != nil {
		t.Fatal(err)
	}
	if checkIsAcknowledged() == nil {
		t.Fatal("readFeed has acknowledged its last batch, expected it not to wait for that")
	}
	result := make(chan error)
	go func() { result <- consumer.acknowledgeCursors(ctx) }()
	err = retry.RunUntilSuccess(ctx, feedRetryDelay, checkIsAcknowledged)
	cancel()
	if err = errors.Join(err, <-result); err != nil {
		t.Error(err)
	}
}
