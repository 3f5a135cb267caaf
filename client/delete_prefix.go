package client

import (
	"context"
	"encoding/base64"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// DeletePrefix deletes the rows with prefix that were committed before the call, and returns their number. It
// never deletes a row that is put after it has returned, even with an error. It is atomic only for each page of
// DeletePage, which the client's timeout limits. After an error, call it again.
func (c *Client) DeletePrefix(ctx context.Context, prefix string) (deletedCount int, err error) {
	return c.ContinueDeletion(ctx, prefix, "")
}

// ContinueDeletion calls DeletePage from pageToken to the last page.
func (c *Client) ContinueDeletion(ctx context.Context, prefix, pageToken string) (deletedCount int, err error) {
	for {
		var pageRowCount int
		pageRowCount, pageToken, err = c.DeletePage(ctx, prefix, pageToken)
		if deletedCount += pageRowCount; err != nil || pageToken == "" {
			return deletedCount, err
		}
	}
}

// DeletePage is one step of DeletePrefix, and may be repeated. With an empty pageToken it deletes nothing, and
// selects the rows that have prefix now. Each later step deletes up to 1,000 of them in one transaction, except those
// that have been put again. nextPageToken is empty after the last. After a *RefusedError the transaction may still commit.
func (c *Client) DeletePage(ctx context.Context, prefix, pageToken string) (deletedCount int, nextPageToken string, err error) {
	loop := c.getKeyLoop(prefix)
	if pageToken == "" {
		deletion, err := driver.CallWithOptions(ctx, loop, c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(session.Deletion, error)) {
			s.BeginDeletion(options, prefix, done)
		})
		if err != nil {
			return 0, "", err
		}
		return 0, c.encodePageToken(deletion), nil
	}
	token, err := base64.RawURLEncoding.DecodeString(pageToken)
	if err != nil {
		return 0, "", fmt.Errorf("%w: page_token is malformed: %w", kv.ErrInvalid, err)
	}
	deletion, err := session.DecodeDeletion(token, prefix, c.clusterID)
	if err != nil {
		return 0, "", err
	}
	page, err := driver.CallWithOptions(ctx, loop, c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(session.DeletedPage, error)) {
		s.DeletePage(options, NewTransactionID(), deletion, session.DeletePageCall{Done: done})
	})
	if page.NextStartAfter == "" {
		return page.RowCount, "", err
	}
	deletion.StartAfter = page.NextStartAfter
	return page.RowCount, c.encodePageToken(deletion), nil
}

func (c *Client) encodePageToken(deletion session.Deletion) string {
	return base64.RawURLEncoding.EncodeToString(deletion.EncodeToken(c.clusterID))
}
