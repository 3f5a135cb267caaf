package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

const (
	// recoveryGenerationStep puts next_generation above any that the lost catalog assigned after the latest cached document.
	recoveryGenerationStep = 1024
	// maxRecoveryAttemptCount limits the agents that a command asks to perform the recovery.
	maxRecoveryAttemptCount = 3
	// promiseTimeout includes a sync, or a failed read of the catalog by an agent of the previous release.
	promiseTimeout = 3 * storeTimeout
)

// RecoverCatalog replaces a lost catalog by a new one, from the latest document that an agent has. It changes no row of the data.
// It needs a quorum of the voters, or all except those at lostAddresses, which the operator declares permanently off.
func (c *Cluster) RecoverCatalog(ctx context.Context, lostAddresses []string) (*catalog.Document, error) {
	if _, err := c.GetOverview(ctx); err != nil { // It updates c.known.
		return nil, err
	}
	refusal := c.checkCatalogIsLost(ctx)
	agents, err := c.discoverAgents(ctx)
	if err != nil {
		return nil, err
	}
	latest, upHosts := findLatest(listDocuments(c.known, agents)), listHosts(agents)
	isBlocked := slices.ContainsFunc(agents, func(state agentState) bool {
		return state.replacedEpoch >= latest.Version.Epoch || isConflicting(latest, state.document)
	})
	if refusal != nil && !isBlocked && (len(lostAddresses) == 0 || catalog.HasJointQuorum(latest.ListVoterSets(), matchHosts(upHosts))) {
		return nil, refusal
	}
	if err := c.checkRecovery(ctx, latest, agents, lostAddresses, latest.Version.Epoch+1); err != nil {
		return nil, err
	}
	document, err := c.requestRecovery(ctx, latest, upHosts, lostAddresses)
	if err != nil {
		return nil, err
	}
	if err := c.publishCatalog(ctx, document); err != nil || len(c.known.PreviousVoters) == 0 {
		return document, err
	}
	// This change drops the previous voters, so that the command's success means that no later change needs them.
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	_ = c.CompareAndSwap(ctx, c.known.Clone()) // After a failure, completeVoterChange repeats it.
	return document, nil
}

// agentState is the answer of the agent of host to a recovery.
type agentState struct {
	host          catalog.Host
	document      *catalog.Document
	replacedEpoch uint64
	// isPreviousRelease is true for an agent that makes no promise, and confirms a change without a quorum.
	isPreviousRelease bool
}

func listHosts(agents []agentState) (hosts []catalog.Host) {
	for _, state := range agents {
		hosts = append(hosts, state.host)
	}
	return hosts
}

// listDocuments returns known, and the document of each of agents.
func listDocuments(known *catalog.Document, agents []agentState) []*catalog.Document {
	documents := []*catalog.Document{known}
	for _, state := range agents {
		documents = append(documents, state.document)
	}
	return documents
}

// queryAgents returns the states of those of hosts for which query succeeds within timeout, and the errors of the others.
func (c *Cluster) queryAgents(ctx context.Context, hosts []catalog.Host, timeout time.Duration, query func(context.Context, *agentState) error) ([]agentState, error) {
	agents := make([]agentState, len(hosts))
	err := forEachHostWithTimeout(ctx, hosts, timeout, func(ctx context.Context, index int) error {
		state := agentState{host: hosts[index]}
		if err := query(ctx, &state); err != nil {
			return err
		} else if !state.document.IsManaged() || state.document.Data.ClusterID != c.known.Data.ClusterID {
			return fmt.Errorf("its document has no catalog or is of cluster %v, expected %v", state.document.Data.ClusterID, c.known.Data.ClusterID)
		}
		agents[index] = state
		return nil
	})
	return slices.DeleteFunc(agents, func(state agentState) bool { return state.document == nil }), err
}

func (c *Cluster) readAgentState(ctx context.Context, state *agentState) error {
	status, err := c.client.GetStatus(ctx, &state.host)
	if err == nil {
		state.replacedEpoch, state.isPreviousRelease = status.ReplacedEpoch, status.CatalogID == 0
		state.document, err = c.client.GetCachedDocument(ctx, &state.host)
	}
	return err
}

// discoverAgents asks the hosts of the known document, and those that the documents of their agents add.
func (c *Cluster) discoverAgents(ctx context.Context) (agents []agentState, _ error) {
	hosts := c.known.Hosts
	for queriedCount := 0; queriedCount < len(hosts); {
		found, err := c.queryAgents(ctx, hosts[queriedCount:], queryTimeout, c.readAgentState)
		if agents, queriedCount = append(agents, found...), len(hosts); len(agents) == 0 {
			return nil, fmt.Errorf("no agent answers: %w", err)
		}
		for _, state := range found {
			hosts = mergeHosts(hosts, state.document.Hosts)
		}
	}
	return agents, nil
}

// recoveryRequest has the latest document that the command knows, and the hosts whose agents have answered it.
type recoveryRequest struct {
	Document      []byte         `json:"document"`
	UpHosts       []catalog.Host `json:"up_hosts"`
	LostAddresses []string       `json:"lost_addresses,omitempty"`
}

// requestRecovery has an agent replace the catalog of latest, so that a killed command leaves no promise unfulfilled. It tries
// upHosts in the order of their IDs, in which concurrent commands reach the same agent. It returns that agent's new document.
func (c *Cluster) requestRecovery(ctx context.Context, latest *catalog.Document, upHosts []catalog.Host, lostAddresses []string) (*catalog.Document, error) {
	content, err := latest.Encode()
	if err == nil {
		content, err = json.Marshal(recoveryRequest{Document: content, UpHosts: upHosts, LostAddresses: lostAddresses})
	}
	if err != nil {
		return nil, err
	}
	requestFromHost := func(host *catalog.Host) (*catalog.Document, error) {
		ctx, cancel := context.WithTimeout(ctx, 2*syncTimeout)
		defer cancel()
		_, sendErr := c.client.sendRequest(ctx, host.GetAgentAddress(), http.MethodPost, recoverPath, content)
		if errors.Is(sendErr, errUnknownPath) {
			// The agent is of the previous release.
			sendErr = c.replaceCatalog(ctx, latest, upHosts, lostAddresses, func(document *catalog.Document) error {
				return c.client.sendDocument(ctx, host, http.MethodPut, cachePath, document)
			})
		}
		return c.getAcceptedDocument(ctx, host, latest.Version.Epoch+1, sendErr)
	}
	for _, host := range slices.SortedFunc(slices.Values(upHosts), compareHostIDs)[:min(len(upHosts), maxRecoveryAttemptCount)] {
		document, hostErr := requestFromHost(&host)
		if hostErr == nil || errors.Is(hostErr, admin.ErrDenied) {
			return document, hostErr
		}
		err = errors.Join(err, hostErr)
	}
	return nil, err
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
	latest, err := catalog.Decode(request.Document)
	if err != nil {
		return nil, err
	}
	a.recoveryMutex.Lock()
	defer a.recoveryMutex.Unlock()
	switch current := a.current.Load(); {
	case current == nil:
		return nil, errNotAdopted
	case latest.Data.ClusterID != current.Data.ClusterID:
		return nil, fmt.Errorf("the document is of cluster %v, expected %v", latest.Data.ClusterID, current.Data.ClusterID)
	case current.Version.Epoch > latest.Version.Epoch:
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), syncTimeout)
	defer cancel()
	c := &Cluster{directory: a.directory, client: a.peers, known: latest}
	err = c.replaceCatalog(ctx, latest, request.UpHosts, request.LostAddresses, a.applyDocument)
	if isRefusal(err) {
		// That error has the status 403, after which the command tries no other agent.
		return nil, errors.New(err.Error())
	}
	return nil, err
}

// replaceCatalog is one attempt of a recovery. It passes the first document of the new catalog to install.
func (c *Cluster) replaceCatalog(ctx context.Context, latest *catalog.Document, upHosts []catalog.Host, lostAddresses []string, install func(*catalog.Document) error) error {
	agents, queryErr := c.queryAgents(ctx, upHosts, queryTimeout, c.readAgentState)
	if later := findLatest(listDocuments(latest, agents)); later.Version.Epoch > latest.Version.Epoch {
		// A concurrent recovery has replaced the catalog.
		return install(later)
	}
	epoch := latest.Version.Epoch + 1
	for _, state := range agents {
		epoch = max(epoch, state.replacedEpoch+2)
	}
	// A promise blocks changes until a recovery completes, so one that cannot complete requests none.
	if err := c.checkRecovery(ctx, latest, agents, lostAddresses, epoch); err != nil {
		return errors.Join(err, queryErr)
	}
	agents, queryErr = c.queryAgents(ctx, listHosts(agents), promiseTimeout, func(ctx context.Context, state *agentState) (err error) {
		state.document, err = c.client.requestPromise(ctx, &state.host, epoch)
		return err
	})
	document, err := c.buildRecoveredDocument(ctx, latest, agents, lostAddresses, epoch)
	if err != nil {
		return errors.Join(err, queryErr)
	}
	if err := c.prepareCatalog(ctx, document); err != nil {
		return err
	}
	return install(document)
}

// checkRecovery fails if buildRecoveredDocument would, or if a host other than those of agents may still confirm changes.
func (c *Cluster) checkRecovery(ctx context.Context, known *catalog.Document, agents []agentState, lostAddresses []string, epoch uint64) error {
	document := mergeDocuments(listDocuments(known, agents))
	if _, err := c.buildRecoveredDocument(ctx, known, agents, lostAddresses, epoch); err != nil {
		return err
	} else if err := checkSilentCatalogIsFenced(document, agents, lostAddresses); err != nil {
		return err
	}
	return c.checkHostsAreOff(ctx, document, lostAddresses, matchHosts(listHosts(agents)))
}

// checkSilentCatalogIsFenced fails if one of agents is of the previous release, and silent hosts that lostAddresses omits have a
// majority of the catalog's replicas. Their agents may be of that release too, and then no promise stops their changes.
func checkSilentCatalogIsFenced(document *catalog.Document, agents []agentState, lostAddresses []string) error {
	previousIndex := slices.IndexFunc(agents, func(state agentState) bool { return state.isPreviousRelease })
	isUp := matchHosts(listHosts(agents))
	var silentAddresses []string
	for _, entry := range document.Catalog.Replicas {
		if host := document.FindHost(entry.Instance.HostID); !isUp(host) && !slices.Contains(lostAddresses, host.Address) {
			silentAddresses = append(silentAddresses, host.Address)
		}
	}
	if previousIndex < 0 || 2*len(silentAddresses) < len(document.Catalog.Replicas) {
		return nil
	}
	return fmt.Errorf("the agent of %s is of the previous release, with which the catalog on %s may still confirm changes; "+
		"start their agents or, if those machines are permanently off, name them in --lost-hosts", agents[previousIndex].host.Address, strings.Join(silentAddresses, ","))
}

// checkHostsAreOff fails if the agent or a node of a host at one of lostAddresses answers. drainLostHosts checks those that isUp accepts.
func (c *Cluster) checkHostsAreOff(ctx context.Context, document *catalog.Document, lostAddresses []string, isUp func(*catalog.Host) bool) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	probes, ctx := errgroup.WithContext(ctx)
	startProbe := func(host *catalog.Host, process string, queryStatus func() error) {
		if host.State == catalog.HostRemoved || !slices.Contains(lostAddresses, host.Address) || isUp(host) {
			return
		}
		probes.Go(func() error {
			if queryStatus() == nil {
				return fmt.Errorf("%s of %s answers, so that host is not lost; turn it off, or start its agent and omit it from --lost-hosts", process, host.Address)
			}
			return nil
		})
	}
	for _, host := range document.Hosts {
		startProbe(&host, "the agent", func() error {
			_, err := c.client.GetStatus(ctx, &host)
			return err
		})
	}
	for _, group := range document.ListGroups() {
		nodes, err := c.newMonitor(document, group)
		if err != nil {
			return err
		}
		defer nodes.CloseConnections()
		for address, entry := range document.GetGroup(group).Replicas {
			id := catalog.ReplicaID{Group: group, Address: wire.Address(address)}
			startProbe(document.FindHost(entry.Instance.HostID), "node "+id.String(), func() error {
				_, err := nodes.GetInstanceStatus(ctx, placement.Entry{Node: id.Address, Location: document.GetLocation(entry.Instance)})
				return err
			})
		}
	}
	return probes.Wait()
}

// buildRecoveredDocument returns the first document of epoch, with a catalog on the hosts of agents. It fails unless they are a quorum,
// or include each voter that lostAddresses omits.
func (c *Cluster) buildRecoveredDocument(ctx context.Context, known *catalog.Document, agents []agentState, lostAddresses []string, epoch uint64) (*catalog.Document, error) {
	document, isUp := mergeDocuments(listDocuments(known, agents)), matchHosts(listHosts(agents))
	if document.Version.Epoch >= epoch {
		return nil, fmt.Errorf("another recovery has created the catalog of epoch %d", document.Version.Epoch)
	}
	voterSets := document.ListVoterSets()
	if err := drainLostHosts(document, lostAddresses, isUp); err != nil {
		return nil, err
	}
	// Without a quorum, the silent voters are one, so any of them may have the only remaining copy of a confirmed change.
	isUpOrLost := func(host *catalog.Host) bool { return isUp(host) || slices.Contains(lostAddresses, host.Address) }
	for _, voters := range voterSets {
		hasSilentVoter := slices.ContainsFunc(voters, func(host catalog.Host) bool { return !isUpOrLost(&host) })
		if hasSilentVoter && !catalog.HasQuorum(voters, isUp) && !mutation.IsActive("recovery-needs-no-quorum") {
			return nil, newQuorumError(voters, isUpOrLost)
		}
	}
	nodes, err := c.newMonitor(document, catalog.DataGroup)
	if err != nil {
		return nil, err
	}
	defer nodes.CloseConnections()
	nodes.RefreshPlacement(ctx)
	isForced := len(lostAddresses) > 0 &&
		(document.Release.ActiveFormat.Supports(format.FeatureForcedRecovery) || nodes.QueryTopology(ctx).SupportsFeature(format.FeatureForcedRecovery))
	if isForced {
		document.ForcedRecoveries = append(document.ForcedRecoveries, catalog.ForcedRecovery{Base: document.Version, Epoch: epoch})
	}
	document.Version = catalog.Version{Epoch: epoch, Revision: document.Version.Revision + 1}
	if err := advanceGenerations(document, nodes.GetConfig().GetLocations()); err != nil {
		return nil, err
	}
	interimIndex := slices.IndexFunc(document.Hosts, func(host catalog.Host) bool { return host.State != catalog.HostRemoved && isUp(&host) })
	switch err = document.Clone().AssignCatalog(clusterfile.NewID(), isUp); {
	case err == nil:
		err = document.AssignCatalog(clusterfile.NewID(), isUp)
	case isForced && interimIndex >= 0:
		document.AssignInterimCatalog(clusterfile.NewID(), &document.Hosts[interimIndex])
		err = nil
	case len(lostAddresses) > 0:
		err = fmt.Errorf("%w; a catalog on one host needs a running data node with format %d", err, format.FeatureForcedRecovery)
	case document.HasInterimCatalog():
		err = fmt.Errorf("%w; let a machine join with 'cluster invite'", err)
	default:
		err = fmt.Errorf("%w; start one or, if its machines are permanently off, name them in --lost-hosts", err)
	}
	if err != nil {
		return nil, err
	}
	// The agents that have promised epoch may never receive the document, and a later recovery may reach only them.
	document.PreviousVoters = nil
	for _, voters := range voterSets {
		if catalog.HasQuorum(voters, isUp) && !mutation.IsActive("recovery-omits-previous-voters") {
			document.AddPreviousVoters(voters)
		}
	}
	return document, document.Validate()
}

// drainLostHosts fails unless each of lostAddresses is that of a host, or of a previous voter, that isUp does not accept.
func drainLostHosts(document *catalog.Document, lostAddresses []string, isUp func(*catalog.Host) bool) error {
	for _, address := range lostAddresses {
		isSilentPreviousVoter := func(voter catalog.Host) bool { return voter.Address == address && !isUp(&voter) }
		switch host, err := document.GetHostByAddress(address); {
		case err == nil && !isUp(host):
			host.State = catalog.HostDraining
		case slices.ContainsFunc(slices.Concat(document.PreviousVoters...), isSilentPreviousVoter):
			// The last change has removed that host.
		case err != nil:
			return err
		default:
			return fmt.Errorf("the agent of %s answers, so that host is not lost", address)
		}
	}
	return nil
}

// mergeDocuments returns a copy of the latest of documents, with the revocations of all, and the tokens of a conflicting catalog.
// An interim catalog has moved no replica, so it yields to a document whose changes its own recovery omits.
func mergeDocuments(documents []*catalog.Document) *catalog.Document {
	merged := findLatest(slices.DeleteFunc(slices.Clone(documents), func(document *catalog.Document) bool {
		return document != nil && slices.ContainsFunc(documents, func(other *catalog.Document) bool {
			return other != nil && document.YieldsTo(other)
		})
	})).Clone()
	for _, other := range documents {
		if other == nil {
			continue
		}
		for _, token := range other.Tokens {
			if !token.IsRevoked && !isConflicting(merged, other) {
				continue
			}
			// Of two active tokens with one name, that of the latest document remains.
			if entries, err := tokens.MergeEntries(merged.Tokens, []tokens.Entry{token}); err == nil {
				merged.Tokens = entries
			}
		}
	}
	return merged
}

// checkCatalogIsLost returns nil if the controller has stopped, or if the catalog has not served for loadTimeout. One
// failed read or one missing report proves nothing, because each election of the catalog causes both.
func (c *Cluster) checkCatalogIsLost(ctx context.Context) error {
	if _, err := c.Load(ctx); errors.Is(err, errCatalogUnavailable) && !errors.Is(err, admin.ErrDenied) {
		return ctx.Err()
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	return c.WaitUntil(ctx, func(overview *Overview) error {
		switch {
		case overview.Report == nil:
			return errors.New("the catalog serves, but no controller is running; start the missing agents, and repeat the command")
		case !overview.Report.HasStopped:
			return retry.MarkPermanent(errors.New("the catalog serves, and its controller has not stopped, so there is nothing to recover"))
		}
		return nil
	})
}

// advanceGenerations adds what the nodes know to document, which may be outdated, and skips each generation that may have been
// assigned since. The controller itself replaces an instance that a peer has retired.
func advanceGenerations(document *catalog.Document, locations []placement.Location) error {
	if document.Sharding != nil {
		document.Sharding.NextGeneration += recoveryGenerationStep
	}
	for _, id := range document.ListReplicas() {
		if id.Group == catalog.CatalogGroup {
			continue
		}
		entry, known := document.GetReplica(id), locations[id.Address]
		if known.Generation > entry.Instance.Generation {
			host, err := document.GetHostByAddress(known.Host)
			if err != nil {
				return fmt.Errorf("node %v runs on a host that no cached document has; start the agent there, and run the command in its directory: %w", id, err)
			}
			host.Zone = id.Address.GetReplica()
			if destination := entry.Operation.Destination; entry.Operation.Phase.IsMove() && destination.Generation != known.Generation {
				entry.DropMove()
			}
			adoptLocation(document, id, host, known)
		}
		entry.NextGeneration, entry.MayHaveSuccessor = max(entry.NextGeneration, known.Generation+1)+recoveryGenerationStep, true
		if operation := &entry.Operation; operation.Phase == catalog.PhaseRetiring {
			// The lost catalog may have started that destination.
			entry.FormerInstances = append(entry.FormerInstances, operation.Destination)
			operation.Destination = document.AllocateInstance(id, document.FindHost(operation.Destination.HostID))
		}
	}
	return nil
}

// adoptLocation makes known the location of the instance of id. On the same host and ports, that is a cancelled retirement.
func adoptLocation(document *catalog.Document, id catalog.ReplicaID, host *catalog.Host, known placement.Location) {
	entry := document.GetReplica(id)
	// An outdated controller can have completed a move that the document has dropped.
	entry.FormerInstances = slices.DeleteFunc(entry.FormerInstances, func(former catalog.Instance) bool { return former.Generation == known.Generation })
	next := catalog.Instance{HostID: host.ID, Generation: known.Generation, HTTPPort: known.HTTPPort, BinaryPort: known.BinaryPort}
	if entry.Instance.HostID != host.ID || entry.Instance.HTTPPort != known.HTTPPort {
		entry.ReplaceInstance(next)
		return
	}
	next.DataDirectory = document.GetDataPath(id, entry.Instance)
	entry.Instance, entry.Operation = next, catalog.Operation{}
}
