package api

import (
	"context"
	"fmt"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/kv"
)

// serveDeletePrefix logs the caller before the deletion begins.
// The leaders log only this server's own credentials.
func (s *Service) serveDeletePrefix(ctx context.Context, store *client.Client, request *puckettv1.DeletePrefixRequest) (*puckettv1.DeletePrefixResponse, error) {
	// DeletePage refuses a longer prefix.
	if request.PageToken == "" && len(request.Prefix) <= kv.MaxKeyBytes {
		caller := getCaller(ctx)
		if err := admin.AuditRequest(s.config.Logger, caller.identity, "delete-prefix "+request.Prefix, caller.remoteAddress, true); err != nil {
			return nil, fmt.Errorf("%w: %w", &client.RefusedError{Reason: kv.RefusalOverloaded, RetryAfter: time.Second}, err)
		}
	}
	deletedCount, nextPageToken, err := store.DeletePage(ctx, request.Prefix, request.PageToken)
	return &puckettv1.DeletePrefixResponse{DeletedCount: uint32(deletedCount), NextPageToken: nextPageToken}, err
}
