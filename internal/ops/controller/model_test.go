package controller

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

const (
	modelReplaceAfter = 20 * time.Second
	// copyStepCount is the duration of a copy in steps, each of which is a second.
	copyStepCount = 3
)

// model has agents and nodes that follow the protocols step by step, and fails its test if the controller misuses them.
type model struct {
	t     *testing.T
	now   time.Duration
	store *catalog.MemoryStore
	hosts map[catalog.HostID]*modelHost
	// processes has each instance that an agent has ever started.
	processes map[catalog.InstanceID]*modelProcess
	// latest has the instance of each replica that its peers have last heard from.
	latest map[catalog.ReplicaID]catalog.InstanceID
	// stalledHost receives no bytes of a move, and replicaBytes is the size of every replica.
	stalledHost  catalog.HostID
	replicaBytes uint64
	// isStalledHostFull makes the destinations on stalledHost report a lack of space.
	isStalledHostFull bool
	// extraBytes is added to the size of the replicas of a data shard.
	extraBytes map[keyspace.ShardID]uint64
	// dropsMemoryCalls makes every CallShareMemory fail.
	dropsMemoryCalls bool
	// exclusions has the number of the current exclusion of each excluded replica.
	exclusions     map[catalog.ReplicaID]uint64
	exclusionCount uint64
	contactTimes   map[catalog.ReplicaID]time.Duration
	// isIsolated has the replicas that answer the controller, but not their peers.
	isIsolated map[catalog.ReplicaID]bool
	// failedInstances exit at each start.
	failedInstances []catalog.InstanceID
	// shards has the applied state of each data group.
	shards       []*modelShard
	activeFormat format.Version
	controller   Observations
	report       Report
}

type modelHost struct {
	isDown bool
	// ignoresCatalog keeps the agent at its cached document.
	ignoresCatalog bool
	freeBytes      uint64
	totalBytes     uint64
	maxFormat      format.Version
	cached         *catalog.Document
}

type modelProcess struct {
	host      catalog.HostID
	isRunning bool
	directory *modelDirectory
	// startRevision and sharingNodeCount are those of the last start.
	startRevision    uint64
	sharingNodeCount int
	// hasEarlierBuild lasts until the next start.
	hasEarlierBuild bool
	move            admin.Move
	isMoveStarted   bool
	copyOptions     admin.CopyOptions
}

type modelDirectory struct {
	// missingStepCount is 0 in a directory that has all data.
	missingStepCount int
	isDeleted        bool
	minGenerations   [keyspace.ReplicaCount]replica.Generation
}

func newModel(t *testing.T, shardCount, hostCount int) *model {
	layout := clusterfile.Layout{ShardCount: shardCount}
	for index := range hostCount {
		layout.Hosts = append(layout.Hosts, string(getHostID(index)))
	}
	config, err := clusterfile.New("/", layout)
	if err != nil {
		t.Fatal(err)
	}
	document := catalog.NewDocument(config)
	document.Settings.ReplaceAfter = modelReplaceAfter
	if err := document.AssignCatalog(1, func(*catalog.Host) bool { return true }); err != nil {
		t.Fatal(err)
	}
	m := &model{
		t: t, store: catalog.NewMemoryStore(document), hosts: map[catalog.HostID]*modelHost{}, processes: map[catalog.InstanceID]*modelProcess{},
		latest: map[catalog.ReplicaID]catalog.InstanceID{}, exclusions: map[catalog.ReplicaID]uint64{}, isIsolated: map[catalog.ReplicaID]bool{},
		contactTimes: map[catalog.ReplicaID]time.Duration{},
	}
	for _, host := range document.Hosts {
		m.hosts[host.ID] = &modelHost{freeBytes: 1 << 40, cached: document}
	}
	for _, id := range document.ListReplicas() {
		m.latest[id] = document.GetInstanceID(id)
		m.processes[m.latest[id]] = &modelProcess{host: document.GetReplica(id).Instance.HostID, directory: &modelDirectory{}}
	}
	m.shards = newModelShards(shardCount)
	m.advanceCluster(func() bool { return true })
	return m
}

// getHostID returns the ID of a host, which is in zone index mod 3 if the model starts with it.
func getHostID(index int) catalog.HostID { return catalog.HostID(fmt.Sprintf("192.0.2.%d", index+1)) }

func (m *model) loadDocument() *catalog.Document {
	document, _ := m.store.Load(m.t.Context()) // A MemoryStore does not fail.
	return document
}

func (m *model) updateDocument(change func(*catalog.Document) error) {
	m.t.Helper()
	if _, err := catalog.Update(m.t.Context(), m.store, change); err != nil {
		m.t.Fatal(err)
	}
}

func (m *model) addHost(zone int) catalog.HostID {
	id := getHostID(len(m.hosts))
	m.updateDocument(func(d *catalog.Document) error {
		return d.AddHost(catalog.Host{ID: id, Address: string(id), Zone: zone, DataDirectory: "data", CredentialsDirectory: d.Hosts[0].CredentialsDirectory, BasePort: clusterfile.DefaultBasePort})
	})
	m.hosts[id] = &modelHost{freeBytes: 1 << 40, cached: m.loadDocument()}
	return id
}

func (m *model) setHostDown(id catalog.HostID, isDown bool) {
	m.hosts[id].isDown = isDown
	for _, process := range m.processes {
		if process.host == id && isDown {
			process.isRunning = false
		}
	}
}

// advanceCluster lets a second pass. An agent learns of the current document if refreshesAgent returns true.
func (m *model) advanceCluster(refreshesAgent func() bool) {
	m.now += time.Second
	document := m.loadDocument()
	for _, id := range slices.Sorted(maps.Keys(m.hosts)) {
		if host := m.hosts[id]; !host.isDown {
			if refreshesAgent() && !host.ignoresCatalog {
				host.cached = document
			}
			m.runAgent(id, host.cached)
		}
	}
	for _, id := range document.ListReplicas() {
		m.advanceReplica(id)
	}
	m.advanceMigrations()
}

func (m *model) runAgent(hostID catalog.HostID, document *catalog.Document) {
	isListed, nodeCount := map[catalog.InstanceID]bool{}, 0
	for _, entry := range document.Data.Replicas {
		if entry.Instance.HostID == hostID || entry.Operation.Phase.IsMove() && entry.Operation.Destination.HostID == hostID {
			nodeCount++
		}
	}
	for _, id := range slices.DeleteFunc(document.ListReplicas(), func(id catalog.ReplicaID) bool { return m.isOfDeletedGroup(document.GetInstanceID(id)) }) {
		entry := document.GetReplica(id)
		if entry.Instance.HostID == hostID && !entry.Operation.StopsInstance {
			isListed[m.assignDirectory(document, id, entry.Instance)] = true
		}
		if entry.Operation.Phase.IsMove() && entry.Operation.Destination.HostID == hostID {
			isListed[m.assignDirectory(document, id, entry.Operation.Destination)] = true
		}
		for _, former := range entry.FormerInstances {
			process := m.processes[catalog.InstanceID{ReplicaID: id, Generation: former.Generation}]
			if process != nil && former.HostID == hostID && !process.isRunning && !slices.ContainsFunc(id.ListShardReplicas(), func(member catalog.ReplicaID) bool {
				return !m.isCurrent(document.GetInstanceID(member))
			}) {
				process.directory.isDeleted = true
			}
		}
	}
	m.deleteRemovedNodes(hostID, document)
	for id, process := range m.processes {
		if process.host != hostID {
			continue
		}
		if isListed[id] && !process.isRunning {
			process.startRevision, process.sharingNodeCount, process.isMoveStarted = document.Version.Revision, nodeCount, false
			process.hasEarlierBuild = false
		}
		process.isRunning = isListed[id] && id.Generation >= m.latest[id.ReplicaID].Generation && !slices.Contains(m.failedInstances, id)
	}
}

// assignDirectory checks the first start of a generation.
func (m *model) assignDirectory(document *catalog.Document, id catalog.ReplicaID, instance catalog.Instance) catalog.InstanceID {
	instanceID, entry := catalog.InstanceID{ReplicaID: id, Generation: instance.Generation}, document.GetReplica(id)
	if process := m.processes[instanceID]; process != nil {
		if process.host != instance.HostID {
			m.t.Fatalf("%+v is on the hosts %s and %s", instanceID, process.host, instance.HostID)
		}
		return instanceID
	}
	process := &modelProcess{host: instance.HostID, directory: &modelDirectory{missingStepCount: copyStepCount}}
	switch previous := m.processes[m.latest[id]]; {
	case instance != entry.Instance:
		process.move = admin.Move{Phase: admin.MoveCopying, Source: document.GetLocation(entry.Instance), Destination: document.GetLocation(instance)}
	case instance.Generation < m.latest[id].Generation:
	case instance.DataDirectory != "":
		if previous.host != instance.HostID || previous.move.Phase == admin.MoveSealed {
			m.t.Fatalf("%+v starts on a directory that %+v has superseded", instanceID, m.latest[id])
		}
		process.directory = previous.directory
	default:
		for _, peer := range id.ListPeers() {
			if minGeneration := m.getMinGeneration(peer, id); minGeneration < instance.Generation {
				m.t.Fatalf("%+v starts empty, but its peer %v accepts generation %d", instanceID, peer, minGeneration)
			}
		}
	}
	m.processes[instanceID] = process
	return instanceID
}

func (m *model) getMinGeneration(survivor, id catalog.ReplicaID) replica.Generation {
	return m.processes[m.latest[survivor]].directory.minGenerations[id.Address.GetReplica()]
}

// isReachable reports whether the latest instance of id exchanges messages with a peer.
func (m *model) isReachable(id catalog.ReplicaID) bool {
	process := m.processes[m.latest[id]]
	return process.isRunning && !m.isIsolated[id] && process.move.Phase != admin.MoveSealed && slices.ContainsFunc(id.ListPeers(), func(peer catalog.ReplicaID) bool {
		return m.getMinGeneration(peer, id) <= m.latest[id].Generation
	})
}

func (m *model) isCurrent(id catalog.InstanceID) bool {
	return m.latest[id.ReplicaID] == id && m.isReachable(id.ReplicaID) && m.processes[id].directory.missingStepCount == 0
}

func (m *model) arePeersCurrent(id catalog.ReplicaID) bool {
	return !slices.ContainsFunc(id.ListPeers(), func(peer catalog.ReplicaID) bool { return !m.isCurrent(m.latest[peer]) })
}

func (m *model) advanceReplica(id catalog.ReplicaID) {
	for generation := m.latest[id].Generation + 1; generation < m.latest[id].Generation+16; generation++ {
		next := catalog.InstanceID{ReplicaID: id, Generation: generation}
		if process := m.processes[next]; process != nil && process.isRunning && m.advanceTakeover(next, process) {
			m.latest[id] = next
		}
	}
	directory := m.processes[m.latest[id]].directory
	if m.isReachable(id) {
		m.contactTimes[id] = m.now
	}
	switch _, isExcluded := m.exclusions[id]; {
	case !m.arePeersCurrent(id):
	case m.isReachable(id):
		delete(m.exclusions, id)
		directory.missingStepCount = max(directory.missingStepCount-1, 0)
		for _, peer := range id.ListPeers() {
			for zone, generation := range m.processes[m.latest[peer]].directory.minGenerations {
				if zone != id.Address.GetReplica() && directory.missingStepCount > 0 {
					directory.minGenerations[zone] = max(directory.minGenerations[zone], generation)
				}
			}
		}
	case m.contactTimes[id] == 0: // A new group waits for all three replicas.
	case !isExcluded && m.now-m.contactTimes[id] > time.Second && !slices.ContainsFunc(id.ListPeers(), func(peer catalog.ReplicaID) bool { return m.exclusions[peer] != 0 }):
		m.exclusionCount++
		m.exclusions[id] = m.exclusionCount
	}
}

// advanceTakeover reports whether process now runs the replica.
func (m *model) advanceTakeover(id catalog.InstanceID, process *modelProcess) bool {
	source := m.processes[m.latest[id.ReplicaID]]
	switch {
	case process.move.Phase == "":
		return true
	case !source.isRunning || source.move.Destination != process.move.Destination:
	case source.move.Phase == admin.MoveSealed:
		process.move, *process.directory = admin.Move{}, *source.directory
		return true
	case process.isMoveStarted && process.host != m.stalledHost && m.arePeersCurrent(id.ReplicaID):
		if process.directory.missingStepCount--; process.directory.missingStepCount <= 1 {
			source.move.Phase, process.move.Phase, process.move.IsSealConfirmed = admin.MoveSealed, admin.MoveFinishing, true
		}
	}
	return false
}

func (m *model) describeProcess(id catalog.InstanceID) *admin.Status {
	process := m.processes[id]
	status := &admin.Status{Move: process.move, IsMoveStarted: process.isMoveStarted, HasOpenedFiles: true, ActiveFormat: m.activeFormat, SharingNodeCount: process.sharingNodeCount}
	status.HasRejoined, status.MinGenerations = process.directory.missingStepCount == 0 && m.latest[id.ReplicaID] == id, process.directory.minGenerations
	status.LowersMemoryInPlace, status.Storage.DiskBytes = !process.hasEarlierBuild, m.replicaBytes
	if id.Group == catalog.DataGroup {
		status.Storage.DiskBytes += m.extraBytes[id.Address.GetShard()]
	}
	status.IsReady = m.isCurrent(id) && m.exclusions[id.ReplicaID] == 0
	for _, peer := range id.ListPeers() {
		if m.exclusions[peer] != 0 {
			status.ExcludedPeer, status.IsExclusionConfirmed = peer.Address.String(), true
		}
	}
	if process.isMoveStarted {
		status.CopyOptions, status.IsMoveOutOfSpace = new(process.copyOptions), process.host == m.stalledHost && m.isStalledHostFull
	}
	m.describeShard(id, status)
	return status
}

func (m *model) pollCluster(document *catalog.Document) Snapshot {
	snapshot := Snapshot{Nodes: map[catalog.InstanceID]*admin.Status{}, Agents: map[catalog.HostID]*HostStatus{}, KnownGenerations: map[catalog.ReplicaID]replica.Generation{}}
	for id, host := range m.hosts {
		if !host.isDown {
			snapshot.Agents[id] = &HostStatus{InstalledMaxFormat: host.maxFormat, FreeBytes: host.freeBytes, TotalBytes: host.totalBytes, DocumentVersion: host.cached.Version, DeletedInstances: listRemovedInstances(host.cached, id)}
		}
	}
	for _, id := range document.ListReplicas() {
		snapshot.KnownGenerations[id] = m.latest[id].Generation
		entry := document.GetReplica(id)
		for _, instance := range entry.ListAssignedInstances() {
			instanceID := catalog.InstanceID{ReplicaID: id, Generation: instance.Generation}
			switch process, host := m.processes[instanceID], snapshot.Agents[instance.HostID]; {
			case host == nil:
			case slices.Contains(entry.FormerInstances, instance):
				if cached := m.hosts[instance.HostID].cached; cached.HasReplica(id) && slices.Contains(cached.GetReplica(id).FormerInstances, instance) && (process == nil || process.directory.isDeleted) {
					host.DeletedInstances = append(host.DeletedInstances, instanceID)
				}
			case process != nil && process.isRunning:
				if snapshot.Nodes[instanceID] = m.describeProcess(instanceID); process.startRevision < m.hosts[instance.HostID].cached.RestartRevision {
					host.OutdatedInstances = append(host.OutdatedInstances, instanceID)
				}
			}
		}
	}
	return snapshot
}

// pendingRound is a round of a controller whose effects may be delayed.
type pendingRound struct {
	observations *Observations
	document     *catalog.Document
	Decision
}

func (m *model) planRound(observations *Observations) pendingRound {
	document := m.loadDocument()
	observations.RecordSnapshot(document, m.pollCluster(document), m.now)
	original := document.Clone()
	decision := Plan(document, observations, m.now)
	if m.report = decision.Report; !reflect.DeepEqual(document, original) {
		m.t.Fatal("Plan has modified its argument")
	}
	return pendingRound{observations, document, decision}
}

func (m *model) commitRound(round *pendingRound) {
	if round.Document == nil {
		return
	}
	if err := m.store.CompareAndSwap(m.t.Context(), round.Document); errors.Is(err, catalog.ErrConflict) {
		round.Calls = nil
	} else if err != nil {
		m.t.Fatal(err)
	}
	m.followGroups(m.loadDocument())
	round.Document = nil
}

func (m *model) deliverCall(round *pendingRound, call Call) {
	process, id := m.processes[call.Target], call.Target.ReplicaID
	if process == nil || !process.isRunning || m.isOfDeletedGroup(call.Target) {
		return
	}
	switch call.Kind {
	case CallExecuteShardCommand:
		m.shards[id.Address.GetShard()].executeCommand(call.ShardCommand)
	case CallRetirePeer:
		round.observations.RecordRetirement(call, m.retirePeer(call, process))
	case CallReserveMove:
		if process.move.Phase == "" {
			process.move = admin.Move{Phase: admin.MoveReserved, Destination: round.document.GetLocation(round.document.GetReplica(id).Operation.Destination)}
		}
	case CallStartMove:
		process.isMoveStarted, process.copyOptions.BytesPerSecond = true, round.document.Settings.BytesPerSecond
	case CallCancelMove:
		if process.move.Phase == admin.MoveReserved {
			process.move = admin.Move{}
		}
	case CallShareMemory:
		if process.hasEarlierBuild {
			m.t.Fatalf("%+v has an earlier build, which would stop its replica for the call", call.Target)
		}
		if !m.dropsMemoryCalls {
			process.sharingNodeCount = call.NodeCount
		}
	case CallRestartNode:
		process.isRunning = false
	}
}

func (m *model) retirePeer(call Call, survivor *modelProcess) replica.RetirementReport {
	exclusion, zone, peerZone := m.exclusions[call.Successor.ReplicaID], call.Target.Address.GetReplica(), call.Successor.Address.GetReplica()
	if exclusion == 0 || !m.isCurrent(call.Target) {
		return replica.RetirementReport{}
	}
	survivor.directory.minGenerations[peerZone] = max(survivor.directory.minGenerations[peerZone], call.Successor.Generation)
	const zoneSum = 0 + 1 + 2
	return replica.RetirementReport{Replica: zone, Exclusion: exclusion, Incarnation: uint64(1 + zone), PartnerIncarnation: uint64(1 + zoneSum - zone - peerZone)}
}

// runStep advances the cluster, and runs one round of a controller without delays.
func (m *model) runStep() pendingRound {
	m.advanceCluster(func() bool { return true })
	round := m.planRound(&m.controller)
	result := round
	m.commitRound(&round)
	for _, call := range round.Calls {
		m.deliverCall(&round, call)
	}
	return result
}

func (m *model) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; {
		m.runStep()
	}
}

func (m *model) runUntil(description string, condition func(*catalog.Document) bool) {
	m.t.Helper()
	for end := m.now + 30*time.Minute; !condition(m.loadDocument()); m.runStep() {
		if m.now > end {
			m.t.Fatalf("timeout before %s; the report is %+v", description, m.report)
		}
	}
}

// runUntilIdle returns once the controller has had nothing to do for longer than any of its timers.
func (m *model) runUntilIdle() {
	m.t.Helper()
	for end, idleTime := m.now+30*time.Minute, m.now; m.now < idleTime+startAllowance+5*time.Second; {
		if round := m.runStep(); round.Document != nil || len(round.Calls) > 0 {
			idleTime = m.now
		}
		if m.now > end {
			m.t.Fatalf("the controller is still busy; the report is %+v", m.report)
		}
	}
}

// expectConvergence checks that every replica is current on a running host, and that the running hosts are balanced.
func (m *model) expectConvergence() {
	m.t.Helper()
	m.runUntilIdle()
	document := m.loadDocument()
	nodeCounts, leaderCounts := map[catalog.HostID]int{}, map[catalog.HostID]int{}
	for _, id := range document.ListReplicas() {
		entry, instanceID := document.GetReplica(id), document.GetInstanceID(id)
		if !m.isCurrent(instanceID) || entry.Operation.Phase != "" || m.processes[instanceID].directory.isDeleted || m.processes[instanceID].move.Phase != "" ||
			m.processes[instanceID].startRevision < document.RestartRevision || m.getMinGeneration(id.ListPeers()[0], id) > instanceID.Generation || m.getMinGeneration(id.ListPeers()[1], id) > instanceID.Generation ||
			slices.ContainsFunc(entry.FormerInstances, func(former catalog.Instance) bool { return !m.hosts[former.HostID].isDown }) {
			m.t.Fatalf("replica %v is %+v with the process %+v; the report is %+v", id, entry, m.processes[instanceID], m.report)
		}
		if id.Group == catalog.DataGroup {
			if nodeCounts[entry.Instance.HostID]++; id.Address == placement.GetPreferredLeader(id.Address.GetShard()) {
				leaderCounts[entry.Instance.HostID]++
			}
		}
	}
	running := slices.DeleteFunc(document.Hosts, func(host catalog.Host) bool {
		if host.State == catalog.HostDraining {
			m.t.Fatalf("host %s is still draining", host.ID)
		}
		return m.hosts[host.ID].isDown || host.State != catalog.HostActive || host.MaxNodeCount > 0
	})
	for _, a := range running {
		for _, b := range running {
			if a.Zone == b.Zone && max(nodeCounts[a.ID]-nodeCounts[b.ID], leaderCounts[a.ID]-leaderCounts[b.ID]) > 1 {
				m.t.Fatalf("the hosts %s and %s are unbalanced: node counts %v, leader counts %v", a.ID, b.ID, nodeCounts, leaderCounts)
			}
		}
	}
	if len(m.report.Progress)+len(m.report.Alerts) > 0 || m.report.Resharding != nil {
		m.t.Errorf("the report is %+v, expected an empty one", m.report)
	}
}
