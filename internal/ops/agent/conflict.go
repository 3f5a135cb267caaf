package agent

import (
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// A recovery that declares running hosts lost, or one by the previous release, can leave two catalogs. Their controllers would
// assign the same generations, and the next recovery keeps only one of their documents. So an agent that knows of both runs no
// controller and confirms no change, until an operator recovers the catalog or stops the agents of the other.

// conflictDuration is how long one observation of the other catalog applies.
const conflictDuration = 2 * syncTimeout

var errCatalogConflict = errors.New("two commands have created catalogs of one epoch; run 'cluster recover-catalog', which keeps the one with the higher revision")

var errLostHostsReturned = errors.New("'recover-catalog --lost-hosts' has created a catalog that lacks changes of this one; run 'cluster recover-catalog' without that flag")

// catalogConflict is an observation of another catalog than that of epoch.
type catalogConflict struct {
	epoch  uint64
	expiry time.Time
	cause  error
}

func (a *agent) recordConflict(epoch uint64, cause error) {
	a.conflict.Store(&catalogConflict{epoch: epoch, expiry: time.Now().Add(conflictDuration), cause: cause})
}

func (a *agent) checkNoConflict(epoch uint64) error {
	if conflict := a.conflict.Load(); conflict != nil && epoch <= conflict.epoch && time.Now().Before(conflict.expiry) {
		return conflict.cause
	}
	return nil
}

// isConflicting reports whether neither of document and other, which may be nil, descends from the other.
func isConflicting(document, other *catalog.Document) bool {
	return other != nil && (other.Version.Epoch == document.Version.Epoch && other.Catalog.ClusterID != document.Catalog.ClusterID ||
		document.OmitsChangesOf(other) || other.OmitsChangesOf(document))
}
