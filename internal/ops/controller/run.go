package controller

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

const (
	// A node or an agent that has not answered the previous poll gets only silentPollTimeout, so that a dead host does not delay
	// each step of its own replacement. It gets pollTimeout again after fullPollInterval, because it may just be slow.
	pollTimeout       = 2 * time.Second
	silentPollTimeout = 250 * time.Millisecond
	fullPollInterval  = 8 * time.Second
	// callTimeout covers the stop of a node that has to be killed.
	callTimeout = 40 * time.Second
	// readinessTimeout is how long SetShardingGoal waits for an election, or for the format record of a new shard.
	readinessTimeout, readinessPollInterval = 10 * time.Second, 100 * time.Millisecond
	// maxCallConcurrency limits the calls of one round that run at once.
	maxCallConcurrency = 64
)

// Agents reaches the agents of a managed cluster.
type Agents interface {
	// GetHostStatus fails unless the agent with the ID of host answers.
	GetHostStatus(ctx context.Context, host *catalog.Host) (*HostStatus, error)
	// RestartNode returns once instance has a process that started after the restart revision.
	RestartNode(ctx context.Context, host *catalog.Host, instance catalog.InstanceID) error
}

// Controller runs Plan on real nodes. It is not safe for concurrent use.
type Controller struct {
	// Planner is Plan, unless a command selects a part of that.
	Planner func(*catalog.Document, *Observations, time.Duration) Decision

	store catalog.Store
	// agents is nil unless something restarts nodes for the controller.
	agents       Agents
	credentials  *pki.Credentials
	monitors     map[catalog.GroupID]*monitor.Monitor
	startTime    time.Time
	observations Observations
	// fullPollTime is the start of the last poll in which every request had pollTimeout.
	fullPollTime time.Time
}

// New returns a controller whose timers start now. agents may be nil in a cluster without agents.
func New(store catalog.Store, credentials *pki.Credentials, agents Agents) *Controller {
	return &Controller{Planner: Plan, store: store, agents: agents, credentials: credentials, monitors: map[catalog.GroupID]*monitor.Monitor{}, startTime: time.Now()}
}

// Close closes the idle connections to the nodes.
func (c *Controller) Close() {
	for _, groupMonitor := range c.monitors {
		groupMonitor.CloseConnections()
	}
}

// Round is the result of RunRound.
type Round struct {
	// Document is the latest that the round has read or written.
	Document *catalog.Document
	Report
	// Changes describes what the round has committed.
	Changes []string
	// OutdatedHosts are those of the Decision.
	OutdatedHosts []catalog.HostID
	// IsBusy is true if the round has changed the document, made a call or waits for a migration, so that the next can follow soon.
	IsBusy bool
}

// RunRound reads the document, polls the cluster, and carries out one Decision. A failed call is part of the report.
// It fails if the store does, or if a node denies a request.
func (c *Controller) RunRound(ctx context.Context) (Round, error) {
	document, err := c.store.Load(ctx)
	if err == nil {
		err = c.openMonitors(document)
	}
	if err != nil {
		return Round{}, err
	}
	snapshot, err := c.pollCluster(ctx, document)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return Round{}, err
	}
	now := time.Since(c.startTime)
	c.observations.RecordSnapshot(document, snapshot, now)
	decision := c.Planner(document, &c.observations, now)
	round := Round{Document: document, Report: decision.Report, OutdatedHosts: decision.OutdatedHosts, IsBusy: decision.Document != nil || len(decision.Calls) > 0 || decision.Resharding != nil}
	if decision.Document != nil {
		switch err := c.store.CompareAndSwap(ctx, decision.Document); {
		case errors.Is(err, catalog.ErrConflict):
			return round, nil
		case err != nil:
			return Round{}, err
		}
		round.Document, round.Changes = decision.Document, describeChanges(document, decision.Document)
	}
	for index, err := range c.sendCalls(ctx, document, decision.Calls) {
		if call := decision.Calls[index]; errors.Is(err, admin.ErrDenied) {
			return Round{}, err
		} else if err != nil {
			round.Progress = append(round.Progress, Progress{Replica: call.Target.ReplicaID, Reason: fmt.Sprintf("cannot %s: %v", call.Kind, err)})
		}
	}
	return round, nil
}

// TakeSnapshot polls the nodes of document once.
func TakeSnapshot(ctx context.Context, document *catalog.Document, credentials *pki.Credentials) (Snapshot, error) {
	c := New(nil, credentials, nil)
	defer c.Close()
	if err := c.openMonitors(document); err != nil {
		return Snapshot{}, err
	}
	snapshot, err := c.pollCluster(ctx, document)
	return snapshot, errors.Join(err, ctx.Err())
}

// SetShardingGoal is catalog.Document.SetShardingGoal, after a poll has shown that the cluster can pursue goal. A build
// without migrations could not read the result.
func SetShardingGoal(ctx context.Context, document *catalog.Document, credentials *pki.Credentials, goal *clusterfile.ShardingGoal) error {
	previous := document.Clone()
	if err := document.SetShardingGoal(goal); err != nil {
		return err
	}
	deadline := time.Now().Add(readinessTimeout)
	return retry.RunUntilSuccess(ctx, readinessPollInterval, func() error {
		snapshot, err := TakeSnapshot(ctx, previous, credentials)
		if err == nil {
			err = checkShardingGoal(previous, snapshot, goal)
		}
		if errors.Is(err, errShardNotReady) && time.Now().Before(deadline) {
			return err
		}
		return retry.MarkPermanent(err)
	})
}

func (c *Controller) openMonitors(document *catalog.Document) error {
	// A recovery creates a catalog with another cluster ID, whose nodes have the generations and addresses of the earlier ones.
	if previous := c.monitors[catalog.CatalogGroup]; previous != nil && previous.GetConfig().ClusterID != document.Catalog.ClusterID {
		previous.CloseConnections()
		delete(c.monitors, catalog.CatalogGroup)
		c.observations, c.startTime, c.fullPollTime = Observations{}, time.Now(), time.Time{}
	}
	for _, group := range document.ListGroups() {
		if c.monitors[group] == nil {
			// The monitor needs only the cluster ID, the initial shard count and the scheme.
			config, err := document.BuildConfig(group, &document.Hosts[0], "/")
			if err != nil {
				return err
			}
			c.monitors[group] = monitor.New(config, c.credentials)
		}
	}
	return nil
}

// IsRefusal reports whether err means that a node runs, but does not work with the credentials or the binary of this process.
func IsRefusal(err error) bool {
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	return isUnverified || errors.Is(err, admin.ErrDenied) || errors.Is(err, monitor.ErrIncompatible)
}

// poll collects the concurrent answers of one call of pollCluster.
type poll struct {
	*Controller
	document *catalog.Document

	mutex    sync.Mutex
	snapshot Snapshot
	// denial is the error of a node that refuses the credentials.
	denial error
	// placementSources has the hosts of which a node of the group has been asked for the moves that it knows.
	placementSources map[placementSource]bool
}

type placementSource struct {
	group catalog.GroupID
	host  catalog.HostID
}

func (c *Controller) pollCluster(ctx context.Context, document *catalog.Document) (Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	p := &poll{Controller: c, document: document, placementSources: map[placementSource]bool{}, snapshot: Snapshot{
		Nodes: map[catalog.InstanceID]*admin.Status{}, Agents: map[catalog.HostID]*HostStatus{}, KnownGenerations: map[catalog.ReplicaID]replica.Generation{},
		NodeErrors: map[catalog.InstanceID]error{},
	}}
	silentContext := ctx
	if time.Since(c.fullPollTime) < fullPollInterval {
		silentContext, cancel = context.WithTimeout(ctx, silentPollTimeout)
		defer cancel()
	} else {
		c.fullPollTime = time.Now()
	}
	selectContext := func(wasSilent bool) context.Context {
		if wasSilent {
			return silentContext
		}
		return ctx
	}
	var requests sync.WaitGroup
	pollInstance := func(id catalog.ReplicaID, instance catalog.Instance) {
		_, wasSilent := c.observations.silenceTimes[catalog.InstanceID{ReplicaID: id, Generation: instance.Generation}]
		requests.Go(func() { p.pollNode(selectContext(wasSilent), id, instance) })
	}
	for _, id := range document.ListReplicas() {
		entry := document.GetReplica(id)
		pollInstance(id, entry.Instance)
		if entry.Operation.Phase.IsMove() {
			pollInstance(id, entry.Operation.Destination)
		}
	}
	for _, host := range document.Hosts {
		if c.agents != nil {
			requests.Go(func() { p.pollAgent(selectContext(c.observations.Agents[host.ID] == nil), &host) })
		}
	}
	requests.Wait()
	return p.snapshot, p.denial
}

func (p *poll) pollAgent(ctx context.Context, host *catalog.Host) {
	if status, err := p.agents.GetHostStatus(ctx, host); err == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.snapshot.Agents[host.ID] = status
	}
}

func (p *poll) pollNode(ctx context.Context, id catalog.ReplicaID, instance catalog.Instance) {
	location, groupMonitor, source := p.document.GetLocation(instance), p.monitors[id.Group], placementSource{id.Group, instance.HostID}
	status, err := groupMonitor.GetInstanceStatus(ctx, placement.Entry{Node: id.Address, Location: location})
	p.mutex.Lock()
	isFirstOfHost := err == nil && !p.placementSources[source]
	if instanceID := (catalog.InstanceID{ReplicaID: id, Generation: instance.Generation}); err == nil {
		p.snapshot.Nodes[instanceID], p.placementSources[source] = &status, true
	} else if p.snapshot.NodeErrors[instanceID] = err; errors.Is(err, admin.ErrDenied) {
		p.denial = err
	}
	p.mutex.Unlock()
	if !isFirstOfHost || !p.document.IsManaged() {
		return
	}
	known, _ := groupMonitor.GetInstanceClient(location).GetPlacement(ctx) // After an error it is empty, and the next round asks again.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range known.Entries {
		moved := catalog.ReplicaID{Group: id.Group, Address: entry.Node}
		p.snapshot.KnownGenerations[moved] = max(p.snapshot.KnownGenerations[moved], entry.Generation)
	}
}

// sendCalls returns the error of each call.
func (c *Controller) sendCalls(ctx context.Context, document *catalog.Document, calls []Call) []error {
	callErrors, reports := make([]error, len(calls)), make([]replica.RetirementReport, len(calls))
	var group errgroup.Group
	group.SetLimit(maxCallConcurrency)
	for index, call := range calls {
		group.Go(func() error {
			reports[index], callErrors[index] = c.sendCall(ctx, document, call)
			return nil
		})
	}
	_ = group.Wait() // The errors are in callErrors.
	for index, call := range calls {
		if call.Kind == CallRetirePeer && callErrors[index] == nil {
			c.observations.RecordRetirement(call, reports[index])
		} else if call.Kind == CallCancelMove && !document.IsManaged() {
			c.observations.RecordCancellation(call, callErrors[index])
		}
	}
	return callErrors
}

func (c *Controller) sendCall(ctx context.Context, document *catalog.Document, call Call) (report replica.RetirementReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	entry := document.GetReplica(call.Target.ReplicaID)
	instances := entry.ListAssignedInstances()
	target := instances[slices.IndexFunc(instances, func(instance catalog.Instance) bool { return instance.Generation == call.Target.Generation })]
	groupMonitor, location := c.monitors[call.Target.Group], document.GetLocation(target)
	// The commit may have taken long, and another instance can have the port by now.
	if _, err := groupMonitor.GetInstanceStatus(ctx, placement.Entry{Node: call.Target.Address, Location: location}); err != nil && call.Kind != CallRestartNode {
		return report, err
	}
	client := groupMonitor.GetInstanceClient(location)
	//exhaustive:enforce
	switch call.Kind {
	case CallRetirePeer:
		return client.RetirePeer(ctx, admin.Retirement{
			ClusterID: document.GetGroup(call.Target.Group).ClusterID.String(), Receiver: call.Target.Address, ReceiverGeneration: call.Target.Generation,
			Peer: call.Successor.Address.GetReplica(), MinGeneration: call.Successor.Generation,
		})
	case CallReserveMove:
		err = client.ReserveMove(ctx, admin.Reservation{Destination: document.GetLocation(entry.Operation.Destination), PlannedMoveCount: CountMoves(document)})
	case CallStartMove:
		err = client.StartMove(ctx, admin.CopyOptions{BytesPerSecond: document.Settings.BytesPerSecond})
	case CallCancelMove:
		err = client.CancelMove(ctx)
	case CallShareMemory:
		err = client.ShareMemory(ctx, call.NodeCount)
	case CallExecuteShardCommand:
		err = client.ExecuteShardCommand(ctx, admin.ShardCommand{ClusterID: document.Data.ClusterID.String(), Generation: call.Target.Generation, Command: *call.ShardCommand})
	case CallRestartNode:
		err = c.agents.RestartNode(ctx, document.FindHost(target.HostID), call.Target)
	}
	return report, err
}

func describeChanges(previous, next *catalog.Document) (changes []string) {
	if groupCount := next.CountGroups(); groupCount != previous.CountGroups() {
		changes = append(changes, fmt.Sprintf("the cluster has %d groups", groupCount))
	}
	for _, id := range slices.DeleteFunc(next.ListReplicas(), func(id catalog.ReplicaID) bool { return !previous.HasReplica(id) }) {
		before, after := previous.GetReplica(id), next.GetReplica(id)
		if before.Instance != after.Instance {
			changes = append(changes, fmt.Sprintf("node %v is generation %d on %s", id, after.Instance.Generation, next.GetLocation(after.Instance).Host))
		}
		if phase := after.Operation.Phase; phase != before.Operation.Phase {
			changes = append(changes, fmt.Sprintf("the operation of node %v is %s", id, cmp.Or(phase, "finished")))
		}
	}
	return changes
}

// CountMoves returns the number of data replicas that have a move.
func CountMoves(document *catalog.Document) (moveCount int) {
	for _, entry := range document.Data.Replicas {
		if entry.Operation.Phase.IsMove() {
			moveCount++
		}
	}
	return moveCount
}
