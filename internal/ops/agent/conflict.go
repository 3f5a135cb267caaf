package agent

import (
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// Recoveries that reach different agents create two catalogs of one epoch. Their controllers would assign the same
// generations, and the next recovery keeps only one of their documents. So an agent that knows of both runs no
// controller and confirms no change, until an operator recovers the catalog or stops the agents of the other.

// conflictDuration is how long one observation of the other catalog applies.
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

func (a *agent) checkNoConflict(epoch uint64) error {
	if conflict := a.conflict.Load(); conflict != nil && epoch <= conflict.epoch && time.Now().Before(conflict.expiry) {
		return errCatalogConflict
	}
	return nil
}

// isConflicting reports whether other, which may be nil, has the epoch of document and another catalog.
func isConflicting(document, other *catalog.Document) bool {
	return other != nil && other.Version.Epoch == document.Version.Epoch && other.Catalog.ClusterID != document.Catalog.ClusterID
}
