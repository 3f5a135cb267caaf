package server

import (
	"context"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// auditedCaller is in the context of a DeletePrefix request, under the key auditedCaller{}.
type auditedCaller struct{ tokenName, remoteAddress string }

// deletePrefix logs the caller before it returns the first page token, without which no row is deleted.
// The leaders log only this server's own credentials.
func (s *Server) deletePrefix(ctx context.Context, request *puckettv1.DeletePrefixRequest) (*puckettv1.DeletePrefixResponse, error) {
	return forwardCall(ctx, s.service, 0, func(store *client.Client) (*puckettv1.DeletePrefixResponse, error) {
		deletedCount, nextPageToken, err := store.DeletePage(ctx, request.Prefix, request.PageToken)
		if err == nil && request.PageToken == "" {
			caller, _ := ctx.Value(auditedCaller{}).(auditedCaller)
			s.config.Logger.Info(admin.AuditMessage, "token", caller.tokenName, "action", "delete-prefix "+request.Prefix, "allowed", true, "remote", caller.remoteAddress)
		}
		return &puckettv1.DeletePrefixResponse{DeletedCount: uint32(deletedCount), NextPageToken: nextPageToken}, err
	})
}
