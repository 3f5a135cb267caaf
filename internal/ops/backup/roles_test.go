package backup_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// A node forwards the API's calls through the SDK with the admin role, so the SDK must fail with that too.
func TestNoClientReadsOrAcknowledgesTheFeedOfABackup(t *testing.T) {
	source, directory := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig(), filepath.Join(t.TempDir(), "backup")
	killFollower := startFollower(t, source, directory)
	waitForPoint(t, directory)
	killFollower()
	clienttest.Commit(t, clienttest.Open(t, source.Path), kv.Put("key", nil))
	head := readLogHead(t, directory)
	for role := wire.RoleRead; role <= wire.RoleAdmin; role++ {
		t.Setenv(pki.TokenFileVariable, source.GetTokenDirectory().GetRolePath(role))
		c := clienttest.Open(t, source.Path)
		subscription, readErr := c.Subscribe(t.Context(), client.FeedPosition{Name: head.FeedName})
		if readErr == nil {
			_, readErr = subscription.Next(t.Context())
		}
		acknowledgeErr := c.AcknowledgeFeed(t.Context(), head.Cursor)
		if !errors.Is(readErr, kv.ErrBackupFeed) || !errors.Is(acknowledgeErr, kv.ErrBackupFeed) && !errors.Is(acknowledgeErr, client.ErrDenied) {
			t.Fatalf("role %d: read error %v and acknowledgement error %v, expected %v", role, readErr, acknowledgeErr, kv.ErrBackupFeed)
		}
	}
}
