package bulk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// batchTimeout limits the retries of one batch.
	batchTimeout = time.Minute
	retryDelay   = 100 * time.Millisecond
)

var errAborted = errors.New("was aborted")

// committer commits batches as single-shard transactions. It is safe for concurrent use.
type committer struct {
	client *client.Client
	// tags holds, for each shard, the start of transaction IDs that the shard owns.
	tags []string
}

func formatTag(number int) string { return fmt.Sprintf("{bulk%d}", number) }

func newCommitter(c *client.Client) *committer {
	tags := make([]string, c.GetShardCount())
	// The text of an ID up to its first '}' selects its shard.
	for number, missingCount := 0, len(tags); missingCount > 0; number++ {
		tag := formatTag(number)
		if shard := c.GetTransactionShard(tag); tags[shard] == "" {
			tags[shard] = tag
			missingCount--
		}
	}
	return &committer{client: c, tags: tags}
}

// commitBatch commits operations at most once for shard and batchName.
func (c *committer) commitBatch(ctx context.Context, shard keyspace.ShardID, batchName string, operations []kv.Operation) (kv.Outcome, error) {
	return c.commitUntilFinal(ctx, c.tags[shard]+batchName, operations)
}

// commitUntilFinal retries until operations are committed or rejected, for up to batchTimeout.
func (c *committer) commitUntilFinal(ctx context.Context, transactionID string, operations []kv.Operation) (kv.Outcome, error) {
	return runUntilFinal(ctx, transactionID, func(ctx context.Context) (kv.Outcome, error) {
		return c.client.Commit(ctx, transactionID, operations...)
	})
}

func (c *committer) readOutcome(ctx context.Context, transactionID string) (kv.Outcome, error) {
	return readUntilAnswered(ctx, func(ctx context.Context) (kv.Outcome, error) { return c.client.GetOutcome(ctx, transactionID) })
}

// readUntilAnswered retries read after a refusal, for up to batchTimeout.
func readUntilAnswered[T any](ctx context.Context, read func(context.Context) (T, error)) (result T, err error) {
	retryContext, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	err = driver.RetryRefusals(retryContext, nil, func() (err error) {
		result, err = read(ctx)
		return err
	})
	return result, err
}

// runUntilFinal retries commit, which uses transactionID, until it is committed or rejected, for up to batchTimeout.
func runUntilFinal(ctx context.Context, transactionID string, commit func(context.Context) (kv.Outcome, error)) (outcome kv.Outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	err = retry.RunUntilSuccess(ctx, retryDelay, func() (err error) {
		outcome, err = commit(ctx)
		if _, isReadRefused := errors.AsType[*client.RefusedError](err); isReadRefused {
			return err
		} else if err != nil {
			return retry.MarkPermanent(err)
		}
		if outcome.Status == kv.StatusCommitted || outcome.Status == kv.StatusRejected {
			return nil
		}
		if outcome.Status == kv.StatusAborted {
			return retry.MarkPermanent(fmt.Errorf("transaction %q %w", transactionID, errAborted))
		}
		err = fmt.Errorf("transaction %q ended %v (refusal: %v)", transactionID, outcome.Status, outcome.Refusal)
		select {
		case <-time.After(outcome.RetryAfter - retryDelay):
		case <-ctx.Done():
		}
		return err
	})
	return outcome, err
}
