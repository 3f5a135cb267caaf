package api

import (
	"context"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// serveDeletePrefix logs the caller before it returns the first page token, without which no row is deleted.
// The leaders log only this server's own credentials.
func (s *Service) serveDeletePrefix(ctx context.Context, store *client.Client, request *puckettv1.DeletePrefixRequest) (*puckettv1.DeletePrefixResponse, error) {
	deletedCount, nextPageToken, err := store.DeletePage(ctx, request.Prefix, request.PageToken)
	if err == nil && request.PageToken == "" {
		caller := getCaller(ctx)
		s.config.Logger.Info(admin.AuditMessage, "token", caller.identity.Name, "action", "delete-prefix "+request.Prefix, "allowed", true, "remote", caller.remoteAddress)
	}
	return &puckettv1.DeletePrefixResponse{DeletedCount: uint32(deletedCount), NextPageToken: nextPageToken}, err
}
