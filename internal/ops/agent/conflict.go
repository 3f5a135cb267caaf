package agent

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// Recoveries that reach different agents create two catalogs of one epoch. Their controllers would assign the same
// generations, and the next recovery keeps only one of their documents. So an agent that knows of both runs no
// controller and confirms no change, until an operator recovers the catalog or stops the agents of the other.
// A recovery fences the catalog that it replaces in the same way.

// conflictDuration is how long one observation of the other catalog applies. It covers the two syncs of a recovery.
const conflictDuration = 2 * syncTimeout

var (
	errCatalogConflict = errors.New("two commands have created catalogs of one epoch; run 'cluster recover-catalog', which keeps the one with the higher revision")
	errCatalogFenced   = errors.New("'cluster recover-catalog' is replacing the catalog; wait for that command, or repeat it if it has failed")
)

// catalogConflict is an observation of another catalog of epoch, or of a recovery that replaces those up to epoch.
type catalogConflict struct {
	epoch  uint64
	cause  error
	expiry time.Time
}

func (a *agent) recordConflict(epoch uint64, cause error) {
	a.conflict.Store(&catalogConflict{epoch: epoch, cause: cause, expiry: time.Now().Add(conflictDuration)})
}

// fenceCatalog ignores the delayed request of a recovery whose epoch the agent has left, so that it cannot end a later fence.
func (a *agent) fenceCatalog(_ context.Context, replaced *catalog.Document) error {
	if current := a.current.Load(); current != nil && current.Data.ClusterID == replaced.Data.ClusterID && current.Version.Epoch <= replaced.Version.Epoch {
		a.recordConflict(replaced.Version.Epoch, errCatalogFenced)
	}
	return nil
}

func (a *agent) checkNoConflict(epoch uint64) error {
	if conflict := a.conflict.Load(); conflict != nil && epoch <= conflict.epoch && time.Now().Before(conflict.expiry) {
		return conflict.cause
	}
	return nil
}

// runFencedChange returns nil only for a change that was stored before the agent knew of a conflict.
func (a *agent) runFencedChange(change func(current *view) error) error {
	current := a.current.Load()
	if current == nil {
		return errNotAdopted
	}
	if err := a.checkNoConflict(current.Version.Epoch); err != nil {
		return err
	}
	if err := change(current); err != nil {
		return err
	}
	return a.checkNoConflict(current.Version.Epoch)
}

// isConflicting reports whether other, which may be nil, has the epoch of document and another catalog.
func isConflicting(document, other *catalog.Document) bool {
	return other != nil && other.Version.Epoch == document.Version.Epoch && other.Catalog.ClusterID != document.Catalog.ClusterID
}

// fenceCatalogs makes the agents confirm no further change up to the epoch of replaced, and then updates cached, which has the
// document of each of hosts or nil, with the changes that they have confirmed.
func (c *Cluster) fenceCatalogs(ctx context.Context, hosts []catalog.Host, cached []*catalog.Document, replaced *catalog.Document) {
	// An agent of an earlier build has no fence.
	_ = forEachHostWithTimeout(ctx, hosts, 2*storeTimeout, func(ctx context.Context, index int) error {
		if cached[index] == nil {
			return nil
		}
		return c.client.sendDocument(ctx, &hosts[index], http.MethodPut, fencePath, replaced)
	})
	// A catalog that does not serve has only the agents' copies, which may have advanced.
	_ = forEachHostWithTimeout(ctx, hosts, 2*storeTimeout, func(ctx context.Context, index int) error {
		if cached[index] == nil {
			return nil
		}
		document, err := c.client.queryDocument(ctx, &hosts[index], catalogPath)
		if err != nil {
			document, err = c.client.GetCachedDocument(ctx, &hosts[index])
		}
		cached[index] = findLatest([]*catalog.Document{cached[index], document})
		return err
	})
}
