package api

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/kv"
)

// serveDeletePrefix logs the caller before the deletion begins, and before a page whose token this server has not returned
// to that caller, because anyone can construct one. The leaders log only this server's own credentials.
func (s *Service) serveDeletePrefix(ctx context.Context, store *client.Client, request *puckettv1.DeletePrefixRequest) (_ *puckettv1.DeletePrefixResponse, callErr error) {
	caller := getCaller(ctx)
	// DeletePage refuses a longer prefix.
	if len(request.Prefix) <= kv.MaxKeyBytes && !s.issuedPages.hasPage(caller.identity.Name, request.PageToken) {
		if err := admin.AuditRequest(s.config.Logger, caller.identity, "delete-prefix "+request.Prefix, caller.remoteAddress, true); err != nil {
			return nil, newDeletionRefusal(err)
		}
	}
	// The leaders never limit the node key.
	if request.PageToken == "" && s.config.Credentials.ReadToken() != "" {
		finishCall, err := s.deletionPacer.beginCall(ctx, caller.identity.Name)
		if err != nil {
			return nil, newDeletionRefusal(err)
		}
		defer func() { finishCall(callErr) }()
	}
	deletedCount, nextPageToken, err := store.DeletePage(ctx, request.Prefix, request.PageToken)
	if nextPageToken != "" {
		s.issuedPages.addPage(caller.identity.Name, nextPageToken)
	}
	return &puckettv1.DeletePrefixResponse{DeletedCount: uint32(deletedCount), NextPageToken: nextPageToken}, err
}

func newDeletionRefusal(err error) error {
	return fmt.Errorf("%w: %w", &client.RefusedError{Reason: kv.RefusalOverloaded, RetryAfter: time.Second}, err)
}

const issuedPageCount = 4096

// issuedPageSet has digests of recent page tokens with their callers. An eviction causes only another audit entry. The zero value is ready.
type issuedPageSet [issuedPageCount]atomic.Pointer[[sha256.Size]byte]

func (s *issuedPageSet) findSlot(tokenName, pageToken string) (*atomic.Pointer[[sha256.Size]byte], [sha256.Size]byte) {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q%s", tokenName, pageToken))
	return &s[binary.LittleEndian.Uint32(digest[:])%issuedPageCount], digest
}

func (s *issuedPageSet) addPage(tokenName, pageToken string) {
	slot, digest := s.findSlot(tokenName, pageToken)
	slot.Store(&digest)
}

func (s *issuedPageSet) hasPage(tokenName, pageToken string) bool {
	slot, digest := s.findSlot(tokenName, pageToken)
	stored := slot.Load()
	return stored != nil && *stored == digest
}
