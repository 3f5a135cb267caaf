package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/puckett-rail/puckett/kv"
)

// DeletePrefix deletes all rows with prefix that were committed before the call, and returns their number. It is
// atomic only for each page of DeletePage, which the client's timeout limits. After an error, call it again.
func (c *Client) DeletePrefix(ctx context.Context, prefix string) (deletedCount int, err error) {
	for startAfter := ""; ; {
		var pageRowCount int
		pageRowCount, startAfter, err = c.DeletePage(ctx, prefix, startAfter)
		if deletedCount += pageRowCount; err != nil || startAfter == "" {
			return deletedCount, err
		}
	}
}

// DeletePage deletes the rows of one page of Scan, in one ordinary transaction with a random ID. prefix must
// not be empty. After a *RefusedError the transaction may still commit.
func (c *Client) DeletePage(ctx context.Context, prefix, startAfter string) (deletedCount int, nextStartAfter string, err error) {
	if prefix == "" {
		return 0, "", fmt.Errorf("%w: prefix is empty, which would delete every row", kv.ErrInvalid)
	}
	page, err := c.Scan(ctx, ScanRequest{Prefix: prefix, StartAfter: startAfter})
	if err != nil || len(page.Entries) == 0 {
		return 0, page.NextStartAfter, err
	}
	operations := make([]kv.Operation, len(page.Entries))
	for index := range operations {
		operations[index] = kv.Delete(page.Entries[index].Key)
	}
	outcome, err := c.Commit(ctx, NewTransactionID(), operations...)
	if err == nil && outcome.Status != kv.StatusCommitted {
		refused := &RefusedError{Reason: cmp.Or(outcome.Refusal, kv.RefusalTimeout), RetryAfter: outcome.RetryAfter}
		err = fmt.Errorf("the deletion of %d rows from %q ended as %v: %w", len(operations), operations[0].Key, outcome.Status, refused)
	}
	if err != nil {
		return 0, "", err
	}
	return len(operations), page.NextStartAfter, nil
}
