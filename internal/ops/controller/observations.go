package controller

import (
	"maps"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// HostStatus is an agent's description of its host.
type HostStatus struct {
	// FreeBytes is the free space of the file system on which a new data node would start, or 0 if that is not mounted.
	FreeBytes uint64 `json:"free_bytes"`
	// TotalBytes is the size of that file system. The builds up to d58e5dfc omit it.
	TotalBytes uint64 `json:"total_bytes,omitempty"`
	// OutdatedInstances have a process that started before catalog.Document.RestartRevision, or lacks the stored target build.
	OutdatedInstances []catalog.InstanceID `json:"outdated_instances,omitempty"`
	// DeletedInstances are the former ones that have neither a process nor files.
	DeletedInstances []catalog.InstanceID `json:"deleted_instances,omitempty"`
	// PendingBuilds are those that the host has stored, and its agent does not run. The client derives them from the response.
	PendingBuilds []catalog.BuildDigest `json:"-"`
	// MaxFormats has the highest format of each stored build, and InstalledMaxFormat that of the installed one, or 0 if
	// that is unknown. The client derives them from the response.
	MaxFormats         map[catalog.BuildDigest]format.Version `json:"-"`
	InstalledMaxFormat format.Version                         `json:"-"`
	// DocumentVersion is that of the document whose nodes the agent runs, or zero if it has none. The client copies it from the response.
	DocumentVersion catalog.Version `json:"-"`
}

// Snapshot has the answers to one poll. A node or an agent that did not answer is absent.
type Snapshot struct {
	// Nodes has the instances, and the destinations of moves.
	Nodes  map[catalog.InstanceID]*admin.Status
	Agents map[catalog.HostID]*HostStatus
	// NodeErrors has the error of each instance that Nodes lacks.
	NodeErrors map[catalog.InstanceID]error
	// KnownGenerations has the highest generation of each replica that a node has heard of.
	KnownGenerations map[catalog.ReplicaID]replica.Generation
}

// retirementKey identifies the answer of survivor to a call that retires the instances below that of successor.
type retirementKey struct{ survivor, successor catalog.InstanceID }

// Observations are the latest Snapshot, and what a controller remembers of earlier ones. The zero value is
// that of a controller that has just started. Times are those of one monotonic clock.
type Observations struct {
	Snapshot
	reports map[retirementKey]replica.RetirementReport
	// cancellationErrors has the result of each CallCancelMove in a cluster without agents.
	cancellationErrors map[catalog.InstanceID]error
	// exclusionTimes has the time since which the peers of an instance have excluded it.
	exclusionTimes map[catalog.InstanceID]time.Duration
	// silenceTimes has the time since which an instance, or the destination of a move, has not answered.
	silenceTimes map[catalog.InstanceID]time.Duration
	// availabilityTimes has the time since which an agent has answered.
	availabilityTimes map[catalog.HostID]time.Duration
	// lagTimes has the time since which an agent has stayed at one earlier version of the document.
	lagTimes map[catalog.HostID]time.Duration
	// moveTimes has the time since which the move to a destination has been in catalog.PhaseMoving.
	moveTimes map[catalog.InstanceID]time.Duration
}

// RecordSnapshot adds the result of a poll of the nodes and agents of document, which ended at now.
func (o *Observations) RecordSnapshot(document *catalog.Document, snapshot Snapshot, now time.Duration) {
	previous := *o
	o.Snapshot, o.availabilityTimes = snapshot, map[catalog.HostID]time.Duration{}
	o.exclusionTimes, o.silenceTimes = map[catalog.InstanceID]time.Duration{}, map[catalog.InstanceID]time.Duration{}
	o.lagTimes, o.moveTimes = map[catalog.HostID]time.Duration{}, map[catalog.InstanceID]time.Duration{}
	for id, status := range snapshot.Agents {
		o.availabilityTimes[id] = getStartTime(previous.availabilityTimes, id, now)
		if version, last := status.DocumentVersion, previous.Agents[id]; version != (catalog.Version{}) && document.Version.IsAfter(version) && last != nil && last.DocumentVersion == version {
			o.lagTimes[id] = getStartTime(previous.lagTimes, id, now)
		}
	}
	for _, id := range document.ListReplicas() {
		instance := document.GetInstanceID(id)
		// A survivor that misses a poll does not restart the timer, or a busy one could postpone a replacement for ever.
		_, wasExcluded := previous.exclusionTimes[instance]
		if excludingCount, admittingCount := o.countExclusions(document, id); excludingCount == 2 || wasExcluded && admittingCount == 0 {
			o.exclusionTimes[instance] = getStartTime(previous.exclusionTimes, instance, now)
		}
		if snapshot.Nodes[instance] == nil {
			o.silenceTimes[instance] = getStartTime(previous.silenceTimes, instance, now)
		}
		destination, phase := getDestinationID(document, id), document.GetReplica(id).Operation.Phase
		if phase.IsMove() && snapshot.Nodes[destination] == nil {
			o.silenceTimes[destination] = getStartTime(previous.silenceTimes, destination, now)
		}
		if phase == catalog.PhaseMoving {
			o.moveTimes[destination] = getStartTime(previous.moveTimes, destination, now)
		}
	}
	maps.DeleteFunc(o.reports, func(key retirementKey, _ replica.RetirementReport) bool {
		return !document.HasReplica(key.successor.ReplicaID) || getDestinationID(document, key.successor.ReplicaID) != key.successor
	})
}

// RecordRetirement adds the answer to a call of the kind CallRetirePeer.
func (o *Observations) RecordRetirement(call Call, report replica.RetirementReport) {
	if o.reports == nil {
		o.reports = map[retirementKey]replica.RetirementReport{}
	}
	o.reports[retirementKey{call.Target, call.Successor}] = report
}

// RecordCancellation adds the result of a call of the kind CallCancelMove.
func (o *Observations) RecordCancellation(call Call, err error) {
	if o.cancellationErrors == nil {
		o.cancellationErrors = map[catalog.InstanceID]error{}
	}
	o.cancellationErrors[call.Target] = err
}

// countExclusions counts the peers of id that have confirmed its exclusion, and those that are known not to have.
func (o *Observations) countExclusions(document *catalog.Document, id catalog.ReplicaID) (excludingCount, admittingCount int) {
	for _, peer := range id.ListPeers() {
		switch status := o.Nodes[document.GetInstanceID(peer)]; {
		case status == nil || !status.HasOpenedFiles || !status.HasRejoined:
		case status.IsExclusionConfirmed && status.ExcludedPeer == id.Address.String():
			excludingCount++
		default:
			admittingCount++
		}
	}
	return excludingCount, admittingCount
}

func getDestinationID(document *catalog.Document, id catalog.ReplicaID) catalog.InstanceID {
	return catalog.InstanceID{ReplicaID: id, Generation: document.GetReplica(id).Operation.Destination.Generation}
}

func getStartTime[Key comparable](startTimes map[Key]time.Duration, key Key, now time.Duration) time.Duration {
	if startTime, found := startTimes[key]; found {
		return startTime
	}
	return now
}

// hasLasted reports whether the condition of key has held for duration at now.
func hasLasted[Key comparable](startTimes map[Key]time.Duration, key Key, duration, now time.Duration) bool {
	startTime, found := startTimes[key]
	return found && now-startTime >= duration
}
