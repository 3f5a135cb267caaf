package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// One agent performs a recovery. It sets Status.ReplacedEpoch, then reads the old catalog, and clears that field only
// once it has installed the new catalog or failed. A change is first stored, and then confirmed only if no agent has that
// field or a later epoch. So the recovery reads the change, or the change sees the recovery. See journal/catalog.md.

const (
	// confirmationTimeout is how long a stored change waits for a silent agent.
	confirmationTimeout = 2 * time.Second
	// maxRecoveryPause is the longest pause of its agent after which a recovery need not read again. After confirmationTimeout a change may have missed it.
	maxRecoveryPause = confirmationTimeout / 2
	// precheckTimeout limits the check before a change, which only avoids storing one that cannot be confirmed.
	precheckTimeout = 100 * time.Millisecond
)

var (
	errCatalogFenced  = errors.New("'cluster recover-catalog' is replacing the catalog; repeat the change after that command")
	errRecoveryPaused = errors.New("the agent was paused during the recovery")
)

// checkNoRecovery fails if an agent of hosts answers within timeout that it is replacing the catalog of epoch, or has replaced it.
func (c *Client) checkNoRecovery(ctx context.Context, hosts []catalog.Host, epoch uint64, timeout time.Duration) error {
	var isFenced atomic.Bool
	_ = forEachHostWithTimeout(ctx, hosts, timeout, func(ctx context.Context, index int) error { // It reports no error.
		if hosts[index].State == catalog.HostRemoved {
			return nil
		}
		if status, err := c.GetStatus(ctx, &hosts[index]); err == nil && (status.ReplacedEpoch >= epoch || status.Version.Epoch > epoch) {
			isFenced.Store(true)
		}
		return nil
	})
	if isFenced.Load() {
		return errCatalogFenced
	}
	return ctx.Err()
}

// confirmChange fails unless a recovery would read document, which the catalog has stored.
func (c *Client) confirmChange(ctx context.Context, document *catalog.Document) error {
	return c.checkNoRecovery(ctx, document.Hosts, document.Version.Epoch, confirmationTimeout)
}

// runFencedChange returns nil only for a change that was stored before the agent knew of a conflict. Unless the change
// is the controller's, for which a recovery skips generations, the caller continues with confirmChange.
func (a *agent) runFencedChange(ctx context.Context, change func(current *view) error) error {
	current := a.current.Load()
	if current == nil {
		return errNotAdopted
	}
	if err := a.checkNoConflict(current.Version.Epoch); err != nil {
		return err
	}
	if err := a.peers.checkNoRecovery(ctx, current.Hosts, current.Version.Epoch, precheckTimeout); err != nil {
		return err
	}
	if err := change(current); err != nil {
		return err
	}
	return a.checkNoConflict(current.Version.Epoch)
}

// recoveryRequest has the latest document that the command knows, and the hosts that may receive the new catalog.
type recoveryRequest struct {
	Document json.RawMessage `json:"document"`
	UpHosts  []catalog.Host  `json:"up_hosts"`
}

// serveRecovery replaces the catalog of the request's document, unless the agent has left that epoch.
func (a *agent) serveRecovery(ctx context.Context, body []byte) ([]byte, error) {
	if !a.hasFullAccess(ctx) {
		return nil, fmt.Errorf("create a catalog: %w", errNeedsNodeKey)
	}
	var request recoveryRequest
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, err
	}
	replaced, err := catalog.Decode(request.Document)
	if err != nil {
		return nil, err
	}
	a.recoveryMutex.Lock()
	defer a.recoveryMutex.Unlock()
	switch current := a.current.Load(); {
	case current == nil:
		return nil, errNotAdopted
	case replaced.Data.ClusterID != current.Data.ClusterID:
		return nil, fmt.Errorf("the document is of cluster %v, expected %v", replaced.Data.ClusterID, current.Data.ClusterID)
	case current.Version.Epoch > replaced.Version.Epoch:
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	a.replacedEpoch.Store(replaced.Version.Epoch)
	defer a.replacedEpoch.Store(0)
	for {
		if err := a.replaceCatalog(ctx, replaced, request.UpHosts); !errors.Is(err, errRecoveryPaused) {
			return nil, err
		}
	}
}

// replaceCatalog is one attempt of a recovery.
func (a *agent) replaceCatalog(ctx context.Context, replaced *catalog.Document, upHosts []catalog.Host) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var detector pauseDetector
	detector.recordTick(time.Now())
	go repeatUntilDone(ctx, processInterval, func() { detector.recordTick(time.Now()) })
	c := &Cluster{directory: a.directory, client: a.peers}
	documents := append(c.readDocuments(ctx, replaced), a.current.Load().Document)
	if latest := findLatest(documents); latest.Version.Epoch > replaced.Version.Epoch {
		// A concurrent recovery has replaced the catalog, and its own is not fenced.
		return a.applyDocument(latest)
	}
	document, err := c.buildRecoveredDocument(ctx, documents)
	if err != nil {
		return err
	}
	if err := c.prepareCatalog(ctx, document, matchHosts(upHosts)); err != nil {
		return err
	}
	if detector.recordTick(time.Now()) > maxRecoveryPause {
		return errRecoveryPaused
	}
	return a.applyDocument(document)
}

// readDocuments returns replaced, and the document of each catalog and each agent's cache that answers.
func (c *Cluster) readDocuments(ctx context.Context, replaced *catalog.Document) []*catalog.Document {
	readPath := func(path string, timeout time.Duration) []*catalog.Document {
		documents := make([]*catalog.Document, len(replaced.Hosts))
		// A lost catalog or a dead host has an error.
		_ = forEachHostWithTimeout(ctx, replaced.Hosts, timeout, func(ctx context.Context, index int) error {
			document, err := c.client.queryDocument(ctx, &replaced.Hosts[index], path)
			if err == nil && document.IsManaged() && document.Data.ClusterID == replaced.Data.ClusterID {
				documents[index] = document
			}
			return err
		})
		return documents
	}
	// The caches are read last, because they may advance while a read of the catalog fails.
	return slices.Concat([]*catalog.Document{replaced}, readPath(catalogPath, storeTimeout), readPath(cachePath, queryTimeout))
}

// pauseDetector measures the intervals between the calls of recordTick.
type pauseDetector struct {
	mutex       sync.Mutex
	tickTime    time.Time
	maxInterval time.Duration
}

// recordTick returns the longest interval so far. It also uses the wall clock, because the monotonic one stops while the machine is suspended.
func (d *pauseDetector) recordTick(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.tickTime.IsZero() {
		d.maxInterval = max(d.maxInterval, now.Sub(d.tickTime), now.Round(0).Sub(d.tickTime.Round(0)))
	}
	d.tickTime = now
	return d.maxInterval
}
