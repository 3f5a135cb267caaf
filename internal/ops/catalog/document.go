// Package catalog defines the document that says where each replica runs, and stores it.
//
// A generation is assigned to one directory by one change of the document, before any process uses it. Nodes never
// read the document: an agent derives their files from it, so no transaction, election or restart waits for its store.
package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

// Document is the configuration of a cluster. Modify only the result of Clone or of Store.Load.
type Document struct {
	Version Version `json:"version"`
	Data    Group   `json:"data"`
	// Catalog is the cluster of one shard that stores the document. It is zero in a cluster without agents.
	Catalog Group `json:"catalog,omitzero"`
	// RestorePoint and Sources are those of clusterfile.Config.
	RestorePoint time.Time            `json:"restore_point,omitzero"`
	Sources      []clusterfile.Source `json:"restored_from,omitempty"`
	Hosts        []Host               `json:"hosts"`
	Settings     Settings             `json:"settings"`
	Release      Release              `json:"release,omitzero"`
	// Sharding is that of the data's cluster file.
	Sharding *clusterfile.Sharding `json:"sharding,omitempty"`
	// RestartRevision is the revision before which no node may have started. Raising it begins a rolling restart.
	RestartRevision uint64           `json:"restart_revision,omitempty"`
	Tokens          []tokens.Entry   `json:"tokens,omitempty"`
	Certificates    pki.Certificates `json:"certificates,omitzero"`
	Invitations     []Invitation     `json:"invitations,omitempty"`
	// ForcedRecoveries is empty before format.FeatureForcedRecovery.
	ForcedRecoveries []ForcedRecovery `json:"forced_recoveries,omitempty"`
	// PreviousVoters has the voters of each predecessor from which a recovery may still start, if they differ from ListVoters.
	// A change clears it once a quorum of each list has the document. See encodedTrailer.
	PreviousVoters [][]Host `json:"-"`
}

// Version orders the documents of a cluster. Revision rises with each change, and Epoch with each recovery of a lost catalog.
type Version struct {
	Epoch    uint64 `json:"epoch"`
	Revision uint64 `json:"revision"`
}

// IsAfter reports whether v supersedes other.
func (v Version) IsAfter(other Version) bool {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.Revision, other.Revision)) > 0
}

// GroupID selects Document.Data or Document.Catalog.
type GroupID string

// The groups, each of which is a cluster with its own ID and cluster file.
const (
	DataGroup    GroupID = "data"
	CatalogGroup GroupID = "catalog"
)

// Group has the replicas of one cluster.
type Group struct {
	ClusterID      clusterfile.ID                            `json:"cluster_id"`
	RecoveryEpochs map[keyspace.ShardID]format.RecoveryEpoch `json:"recovery_epochs,omitempty"`
	// Replicas is indexed by wire.Address.
	Replicas []Replica `json:"replicas"`
}

// ReplicaID identifies a replica of either group.
type ReplicaID struct {
	Group   GroupID      `json:"group"`
	Address wire.Address `json:"address"`
}

// String returns SHARD.REPLICA, with a prefix for a replica of the catalog.
func (id ReplicaID) String() string {
	if id.Group == CatalogGroup {
		return fmt.Sprint("catalog/", id.Address)
	}
	return id.Address.String()
}

// ListPeers returns the two other replicas of the shard.
func (id ReplicaID) ListPeers() []ReplicaID {
	peers := id.Address.ListPeers()
	return []ReplicaID{{id.Group, peers[0]}, {id.Group, peers[1]}}
}

// ListShardReplicas returns id and its peers.
func (id ReplicaID) ListShardReplicas() []ReplicaID { return append(id.ListPeers(), id) }

// InstanceID identifies an instance for all time.
type InstanceID struct {
	ReplicaID
	Generation replica.Generation `json:"generation"`
}

// Instance is one directory and process of a replica.
type Instance struct {
	HostID     HostID             `json:"host_id"`
	Generation replica.Generation `json:"generation,omitempty"`
	HTTPPort   int                `json:"http_port"`
	BinaryPort int                `json:"binary_port"`
	// DataDirectory and AcceptedEpoch are those of clusterfile.NodeEntry.
	DataDirectory string               `json:"data_directory,omitempty"`
	AcceptedEpoch format.RecoveryEpoch `json:"accepted_epoch,omitempty"`
}

// Replica is one of the three voters of a shard.
type Replica struct {
	Instance Instance `json:"instance"`
	// NextGeneration only rises, and is above that of every instance that has ever been assigned.
	NextGeneration replica.Generation `json:"next_generation"`
	Operation      Operation          `json:"operation,omitzero"`
	// MayHaveSuccessor is true if an instance with a higher generation than Instance, other than that of Operation, can have
	// run the replica. The directory of Instance may then be outdated, so it must not get a higher generation.
	MayHaveSuccessor bool `json:"may_have_successor,omitempty"`
	// FormerInstances have directories that await deletion.
	FormerInstances []Instance `json:"former_instances,omitempty"`
}

// Phase is the step of an operation.
type Phase string

// The phases of a move, and then those of a replacement.
const (
	// PhasePlanned means that the destination runs, and that no controller has started its copy.
	PhasePlanned Phase = "planned"
	// PhaseMoving means that the destination copies the files of the instance, seals it and takes over.
	PhaseMoving Phase = "moving"
	// PhaseCancelling means that the move is dropped once its source has ended its reservation.
	PhaseCancelling Phase = "cancelling"
	// PhaseRetiring means that the peers are told to ignore the instance for good. No cluster file shows the
	// destination yet, because the news of its generation would stop the instance.
	PhaseRetiring Phase = "retiring"
	// PhaseCopying means that the instance follows a complete retirement, and has not received its data yet.
	PhaseCopying Phase = "copying"
)

// IsMove reports whether the phase is one of a move.
func (p Phase) IsMove() bool { return p == PhasePlanned || p == PhaseMoving || p == PhaseCancelling }

// IsActive reports whether the phase excludes any other active one from the shard.
func (p Phase) IsActive() bool { return p != "" && p != PhasePlanned }

// Operation is a change of a replica's instance. The zero value is none.
type Operation struct {
	Phase Phase `json:"phase"`
	// Destination is zero in PhaseCopying.
	Destination Instance `json:"destination,omitzero"`
	// StopsInstance keeps the instance from running in PhaseRetiring, so that its peers exclude it again.
	StopsInstance bool `json:"stops_instance,omitempty"`
}

// IsManaged reports whether agents run the cluster.
func (d *Document) IsManaged() bool { return len(d.Catalog.Replicas) > 0 }

// GetGroup returns the group with id.
func (d *Document) GetGroup(id GroupID) *Group {
	if id == CatalogGroup {
		return &d.Catalog
	}
	return &d.Data
}

// GetReplica returns the replica with id, which must exist.
func (d *Document) GetReplica(id ReplicaID) *Replica {
	return &d.GetGroup(id.Group).Replicas[id.Address]
}

// GetInstanceID identifies the current instance of the replica with id.
func (d *Document) GetInstanceID(id ReplicaID) InstanceID {
	return InstanceID{id, d.GetReplica(id).Instance.Generation}
}

// ListGroups returns the groups that have replicas, the catalog first.
func (d *Document) ListGroups() []GroupID {
	if d.IsManaged() {
		return []GroupID{CatalogGroup, DataGroup}
	}
	return []GroupID{DataGroup}
}

// ListReplicas returns the ID of every replica, in the order of ListGroups.
func (d *Document) ListReplicas() (ids []ReplicaID) {
	for _, group := range d.ListGroups() {
		for address := range d.GetGroup(group).Replicas {
			ids = append(ids, ReplicaID{group, wire.Address(address)})
		}
	}
	return ids
}

// ListAssignedInstances returns the instance, the former ones and any destination.
func (r *Replica) ListAssignedInstances() []Instance {
	instances := append([]Instance{r.Instance}, r.FormerInstances...)
	if r.Operation.Destination != (Instance{}) {
		instances = append(instances, r.Operation.Destination)
	}
	return instances
}

// ReplaceInstance makes next the instance, and lists the directory of the previous one for deletion.
func (r *Replica) ReplaceInstance(next Instance) {
	r.FormerInstances = append(r.FormerInstances, r.Instance)
	r.Instance, r.Operation, r.MayHaveSuccessor = next, Operation{}, false
}

// DropMove ends a move, and lists the directory of its destination for deletion. Unless the move is only
// planned, an outdated controller can still complete it.
func (r *Replica) DropMove() {
	r.FormerInstances = append(r.FormerInstances, r.Operation.Destination)
	r.MayHaveSuccessor = r.MayHaveSuccessor || r.Operation.Phase != PhasePlanned
	r.Operation = Operation{}
}

// Clone returns a copy that shares no mutable memory with d.
func (d *Document) Clone() *Document {
	clone := *d
	clone.Data, clone.Catalog = d.Data.clone(), d.Catalog.clone()
	clone.Sources, clone.Hosts = slices.Clone(d.Sources), slices.Clone(d.Hosts)
	clone.Tokens, clone.Invitations = slices.Clone(d.Tokens), slices.Clone(d.Invitations)
	clone.Settings.Tuning, clone.Sharding = maps.Clone(d.Settings.Tuning), d.Sharding.Clone()
	clone.ForcedRecoveries, clone.PreviousVoters = slices.Clone(d.ForcedRecoveries), slices.Clone(d.PreviousVoters)
	for index, voters := range clone.PreviousVoters {
		clone.PreviousVoters[index] = slices.Clone(voters)
	}
	return &clone
}

func (g Group) clone() Group {
	g.RecoveryEpochs, g.Replicas = maps.Clone(g.RecoveryEpochs), slices.Clone(g.Replicas)
	for index := range g.Replicas {
		g.Replicas[index].FormerInstances = slices.Clone(g.Replicas[index].FormerInstances)
	}
	return g
}

// RaiseRecoveryEpoch makes the recorded recovery epoch of shard at least recoveryEpoch.
func (g *Group) RaiseRecoveryEpoch(shard keyspace.ShardID, recoveryEpoch format.RecoveryEpoch) {
	if recoveryEpoch > g.RecoveryEpochs[shard] {
		if g.RecoveryEpochs == nil {
			g.RecoveryEpochs = map[keyspace.ShardID]format.RecoveryEpoch{}
		}
		g.RecoveryEpochs[shard] = recoveryEpoch
	}
}
