package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

const (
	// refreshTimeout limits one read of the catalog, and one of the other agents.
	refreshTimeout = time.Second
	// bootCatalogTimeout is how long a booting agent waits for the catalog once it has asked all other agents. After a power
	// loss of all hosts, the catalog cannot answer until the agents have started its nodes.
	bootCatalogTimeout = 150 * time.Millisecond
	// outageReportDelay keeps an election or a slow sync of the catalog from counting as a problem.
	outageReportDelay = 10 * time.Second
	// catalogClientBytes limits the unfinished requests to the catalog.
	catalogClientBytes = 8 << 20
)

var errNotAdopted = errors.New("the agent has no catalog; run 'puckett cluster adopt'")

// view is a document whose files are durable, with what derives from it. It is immutable.
type view struct {
	*catalog.Document
	host     *catalog.Host
	configs  map[catalog.GroupID]*clusterfile.Config
	monitors map[catalog.GroupID]*monitor.Monitor
	store    catalog.ClusterStore
}

// close releases the connections that next, which may be nil, does not share.
func (v *view) close(next *view) {
	for _, groupMonitor := range v.monitors {
		groupMonitor.CloseConnections()
	}
	if next == nil || next.store != v.store {
		v.store.Client.Close()
	}
}

func (v *view) getNodeStatus(ctx context.Context, id catalog.ReplicaID) (admin.Status, error) {
	return v.monitors[id.Group].GetInstanceStatus(ctx, placement.Entry{Node: id.Address, Location: v.GetLocation(v.GetReplica(id).Instance)})
}

// applyDocument makes document the current one, unless that is at least as recent. The cache is synced first, so the
// derived files are never ahead of the document from which the agent would write them again.
func (a *agent) applyDocument(document *catalog.Document) error {
	a.applyRevocations(document)
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	previous := a.current.Load()
	next := &view{Document: document, host: document.FindHost(a.hostID), configs: map[catalog.GroupID]*clusterfile.Config{}, monitors: map[catalog.GroupID]*monitor.Monitor{}}
	switch {
	case document.Data.ClusterID.String() != a.files.ClusterID || !document.IsManaged():
		return fmt.Errorf("the document is of cluster %v or has no catalog, expected one of cluster %s", document.Data.ClusterID, a.files.ClusterID)
	case previous != nil && document.Version.Epoch == previous.Version.Epoch && document.Catalog.ClusterID != previous.Catalog.ClusterID:
		// It may be the candidate of a claimEpoch that has lost, which no agent accepts, so this records no conflict.
		return errCatalogConflict
	case previous != nil && !document.Version.IsAfter(previous.Version):
		return nil
	case previous != nil && document.Version.Epoch > previous.Version.Epoch && document.Version.Epoch < a.promisedEpoch.Load():
		// It would delete the directories that the later recovery has prepared.
		return errCatalogFenced
	case previous != nil && document.Version.Epoch != a.promisedEpoch.Load() && document.OmitsChangesOf(previous.Document) &&
		!mutation.IsActive("agent-accepts-any-forced-recovery"):
		a.recordConflict(previous.Version.Epoch, errLostHostsReturned)
		return errLostHostsReturned
	case next.host == nil && previous == nil:
		return fmt.Errorf("the document lacks the host ID %s", a.hostID)
	}
	isNewEpoch := !a.directory.hasFile(documentFileName) || previous != nil && document.Version.Epoch > previous.Version.Epoch
	if err := a.directory.saveDocument(document); err != nil {
		return errors.Join(err, a.recordUnsavedView(next, previous))
	}
	if isNewEpoch {
		a.problems.recordResult("delete an unused catalog", a.deleteUnusedCatalogs(document))
	}
	if next.host == nil {
		a.stop(errRemoved)
		return nil
	}
	a.installCredentials(document)
	a.problems.recordResult("record its address for the dashboard", writeIfChanged(a.directory.getPath(monitor.AgentAddressFileName), fmt.Appendln(nil, next.host.GetAgentAddress())))
	for _, group := range document.ListGroups() {
		config, err := document.BuildConfig(group, next.host, string(a.directory))
		if err == nil {
			err = saveClusterFile(config)
		}
		if err == nil {
			err = config.SaveActiveFormat(document.Release.ActiveFormat)
		}
		if err != nil {
			return errors.Join(err, a.recordUnsavedView(next, previous))
		}
		next.configs[group], next.monitors[group] = config, monitor.New(config, &a.credentials.Credentials)
	}
	if err := a.openStore(next, previous); err != nil {
		return err
	}
	if a.current.Store(next); previous != nil {
		previous.close(next)
	}
	return nil
}

// recordUnsavedView completes next without a write, and with the connections of previous. The caller holds applyMutex.
func (a *agent) recordUnsavedView(next, previous *view) (err error) {
	if previous == nil || next.host == nil || next.Version.Epoch != previous.Version.Epoch || !next.Version.IsAfter(a.getLatestView().Version) {
		return nil
	}
	next.monitors, next.store = previous.monitors, previous.store
	for _, group := range next.ListGroups() {
		if next.configs[group], err = next.BuildConfig(group, next.host, string(a.directory)); err != nil {
			return err
		}
	}
	a.unsaved.Store(next)
	return nil
}

// getLatestView returns the current view, or a later one whose files could not be written. That may only stop and delete
// superseded instances, which frees a full disk. If an earlier document starts one again, its peers ignore its generation.
func (a *agent) getLatestView() *view {
	current := a.current.Load()
	if unsaved := a.unsaved.Load(); unsaved != nil && unsaved.Version.IsAfter(current.Version) {
		return unsaved
	}
	return current
}

// applyRevocations needs no file, so the agent refuses a revoked token while its disk is full.
func (a *agent) applyRevocations(document *catalog.Document) {
	if document.Data.ClusterID.String() == a.files.ClusterID {
		a.credentials.RevokeTokens(tokens.ListRevokedNames(document.Tokens))
	}
}

// installCredentials reports a failure as a problem, because nodes keep working with their earlier credentials.
func (a *agent) installCredentials(document *catalog.Document) {
	if !a.files.IsSecure() {
		return
	}
	err := a.files.GetTokenDirectory().ReplaceEntries(document.Tokens)
	if document.Certificates.Node != "" {
		err = errors.Join(err, a.files.InstallCertificates(document.Certificates))
	}
	a.problems.recordResult(installTask, err)
	a.hasInstalledCredentials.Store(err == nil)
}

const installTask = "install the tokens and certificates"

// openStore keeps the client of previous unless the catalog's replicas have changed. An agent that was down may know none of their hosts.
func (a *agent) openStore(next, previous *view) (err error) {
	config := next.configs[catalog.CatalogGroup]
	if previous != nil && previous.Catalog.ClusterID == config.ClusterID && slices.Equal(previous.configs[catalog.CatalogGroup].GetLocations(), config.GetLocations()) {
		next.store = previous.store
		return nil
	}
	next.store.Client, err = client.Open(config.Path, client.Config{MaxQueuedBytes: catalogClientBytes, GetNodeCertificate: a.getClientCredentials().GetNodeCertificate})
	return err
}

// Load implements catalog.Store with the current client of the catalog.
func (a *agent) Load(ctx context.Context) (*catalog.Document, error) {
	current := a.current.Load()
	if current == nil {
		return nil, errNotAdopted
	}
	document, err := current.store.Load(ctx)
	// Only an adoption or a recovery creates a catalog that serves without a row, and the document is then its first.
	if errors.Is(err, catalog.ErrNotFound) {
		if err = current.store.Create(ctx, current.Document); err == nil || errors.Is(err, catalog.ErrConflict) {
			return current.store.Load(ctx)
		}
	}
	return document, err
}

// CompareAndSwap implements catalog.Store.
func (a *agent) CompareAndSwap(ctx context.Context, next *catalog.Document) error {
	return a.runFencedChange(ctx, next, func(current *view) error { return current.store.CompareAndSwap(ctx, next) })
}

// refreshDocument reads the catalog, and compares versions with one other agent, which may know of a recovered catalog. It
// asks all agents at a boot, and while the catalog does not answer.
func (a *agent) refreshDocument(ctx context.Context, isBooting bool) {
	current := a.current.Load()
	if current == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(current.Hosts), func(host catalog.Host) bool { return host.ID == a.hostID })
	if a.nextPeer++; !isBooting && a.outageTime.IsZero() && len(peers) > 0 {
		peers = peers[a.nextPeer%len(peers):][:1]
	}
	var requests sync.WaitGroup
	for _, peer := range peers {
		requests.Go(func() {
			switch status, err := a.peers.GetStatus(ctx, &peer); {
			case err != nil:
			case status.Version.Epoch == current.Version.Epoch && status.CatalogID != 0 && status.CatalogID != current.Catalog.ClusterID:
				a.recordConflict(status.Version.Epoch, errCatalogConflict)
			case status.Version.IsAfter(a.current.Load().Version):
				if document, err := a.peers.GetCachedDocument(ctx, &peer); err == nil {
					a.problems.recordResult(applyTask, a.applyDocument(document))
				}
			}
		})
	}
	loadContext, cancelLoad := context.WithCancel(ctx)
	defer cancelLoad()
	if isBooting {
		go func() {
			requests.Wait()
			time.AfterFunc(bootCatalogTimeout, cancelLoad)
		}()
	}
	document, err := a.Load(loadContext)
	switch {
	case err == nil:
		a.outageTime = time.Time{}
		a.problems.recordResult(readTask, nil)
		a.problems.recordResult(applyTask, a.applyDocument(document))
	case a.outageTime.IsZero():
		a.outageTime = time.Now()
	case time.Since(a.outageTime) > outageReportDelay:
		a.problems.recordResult(readTask, err)
	}
	requests.Wait()
	epoch := a.current.Load().Version.Epoch
	a.problems.recordResult(changeTask, cmp.Or(a.checkNoConflict(epoch), a.checkNoPromise(epoch)))
	if !a.hasInstalledCredentials.Load() {
		a.applyMutex.Lock()
		defer a.applyMutex.Unlock()
		a.installCredentials(a.current.Load().Document)
	}
}

const (
	readTask   = "reach the catalog"
	changeTask = "change the catalog"
	applyTask  = "write the files of the catalog's document"
)
