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

// conflictDuration is how long one observation of the other catalog applies. It covers the two syncs of a recovery.
const conflictDuration = 2 * syncTimeout

var errCatalogConflict = errors.New("two commands have created catalogs of one epoch; run 'cluster recover-catalog', which keeps the one with the higher revision")

// catalogConflict is an observation of another catalog of epoch.
type catalogConflict struct {
	epoch  uint64
	expiry time.Time
}

func (a *agent) recordConflict(epoch uint64) {
	a.conflict.Store(&catalogConflict{epoch: epoch, expiry: time.Now().Add(conflictDuration)})
}

// applyFencingDocument is applyDocument for a document that another agent has accepted, so its refusal proves a conflict.
func (a *agent) applyFencingDocument(_ context.Context, document *catalog.Document) error {
	err := a.applyDocument(document)
	if errors.Is(err, errCatalogConflict) {
		a.recordConflict(document.Version.Epoch)
	}
	return err
}

func (a *agent) checkNoConflict(epoch uint64) error {
	if conflict := a.conflict.Load(); conflict != nil && conflict.epoch == epoch && time.Now().Before(conflict.expiry) {
		return errCatalogConflict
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

// findConflictingDocument returns one of documents that has the epoch of the latest and another catalog, or nil.
func findConflictingDocument(documents []*catalog.Document) *catalog.Document {
	latest := findLatest(documents)
	for _, other := range documents {
		if other != nil && other.Version.Epoch == latest.Version.Epoch && other.Catalog.ClusterID != latest.Catalog.ClusterID {
			return other
		}
	}
	return nil
}

// fenceCatalogs makes the agents confirm no further change, and then updates cached, which has the document of each of
// hosts or nil, with the changes that they have confirmed.
func (c *Cluster) fenceCatalogs(ctx context.Context, hosts []catalog.Host, cached []*catalog.Document, conflicting *catalog.Document) {
	// Each agent refuses one of the two documents, and records the conflict.
	for _, document := range []*catalog.Document{findLatest(cached), conflicting} {
		_ = forEachHostWithTimeout(ctx, hosts, 2*storeTimeout, func(ctx context.Context, index int) error {
			if cached[index] == nil {
				return nil
			}
			return c.client.sendDocument(ctx, &hosts[index], http.MethodPut, fencePath, document)
		})
	}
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
