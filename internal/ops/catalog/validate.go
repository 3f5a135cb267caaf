package catalog

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

// Validate checks the invariants of one document, and that its cluster files are valid.
func (d *Document) Validate() error {
	if dataCount, catalogCount := len(d.Data.Replicas), len(d.Catalog.Replicas); dataCount == 0 || dataCount%keyspace.ReplicaCount != 0 || catalogCount != 0 && catalogCount != keyspace.ReplicaCount {
		return fmt.Errorf("%d data replicas and %d of the catalog, expected a positive multiple of %d, and 0 or %[3]d", dataCount, catalogCount, keyspace.ReplicaCount)
	}
	if d.Sharding != nil && d.Sharding.GroupCount != d.CountGroups() {
		return fmt.Errorf("group_count is %d, expected %d", d.Sharding.GroupCount, d.CountGroups())
	}
	if d.Data.ClusterID == d.Catalog.ClusterID {
		return fmt.Errorf("the data and the catalog both have the cluster_id %v", d.Data.ClusterID)
	}
	if err := errors.Join(d.Settings.validateValues(), d.Release.validateDigests(), tokens.ValidateEntries(d.Tokens)); err != nil {
		return err
	}
	for index := range d.Hosts {
		if err := d.validateHost(&d.Hosts[index]); err != nil {
			return fmt.Errorf("host %q: %w", d.Hosts[index].Address, err)
		}
	}
	for _, id := range d.ListReplicas() {
		if err := d.validateReplica(id); err != nil {
			return fmt.Errorf("replica %v: %w", id, err)
		}
	}
	for _, group := range d.ListGroups() {
		if _, err := d.BuildConfig(group, &d.Hosts[0], "/"); err != nil {
			return err
		}
	}
	return nil
}

func (d *Document) validateHost(host *Host) error {
	isSecure := d.Hosts[0].CredentialsDirectory != ""
	switch sameAddress, _ := d.GetHostByAddress(host.Address); {
	case host.ID == "" || d.FindHost(host.ID) != host:
		return fmt.Errorf("id %q is empty or that of another host", host.ID)
	case !slices.Contains([]HostState{HostActive, HostMaintenance, HostDraining, HostRemoved}, host.State):
		return fmt.Errorf("state is %q, expected active, maintenance, draining or removed", host.State)
	case host.State != HostRemoved && sameAddress != host:
		return errors.New("another host has the same address")
	case host.Zone < NoZone || host.Zone >= keyspace.ReplicaCount:
		return fmt.Errorf("zone is %d, expected 0 to %d", host.Zone, keyspace.ReplicaCount-1)
	case host.DataDirectory == "" || (host.CredentialsDirectory != "") != isSecure:
		return errors.New("data_directory is empty, or only some hosts have a credentials_directory")
	case host.MaxNodeCount < 0:
		return fmt.Errorf("max_nodes is %d, expected at least 0", host.MaxNodeCount)
	case d.IsManaged() && (host.BasePort <= ReservedPortCount || host.BasePort >= math.MaxUint16):
		return fmt.Errorf("base_port is %d, expected %d to %d", host.BasePort, ReservedPortCount+1, math.MaxUint16-1)
	}
	entry := clusterfile.HostEntry{Address: host.Address, ListenAddress: host.ListenAddress}
	return entry.ValidateAddresses(isSecure)
}

func (d *Document) validateReplica(id ReplicaID) error {
	entry := d.GetReplica(id)
	var generations []replica.Generation
	for _, instance := range entry.ListAssignedInstances() {
		switch host := d.FindHost(instance.HostID); {
		case host == nil:
			return fmt.Errorf("generation %d is on the unknown host %q", instance.Generation, instance.HostID)
		case host.State == HostRemoved && !slices.Contains(entry.FormerInstances, instance):
			return fmt.Errorf("generation %d is on the removed host %q", instance.Generation, host.Address)
		case instance.Generation >= entry.NextGeneration || slices.Contains(generations, instance.Generation):
			return fmt.Errorf("generation %d is assigned twice, or is not below next_generation %d", instance.Generation, entry.NextGeneration)
		}
		generations = append(generations, instance.Generation)
	}
	operation := entry.Operation
	switch hasDestination := operation.Phase.IsMove() || operation.Phase == PhaseRetiring; {
	case !hasDestination && operation != (Operation{}) && operation != (Operation{Phase: PhaseCopying}):
		return fmt.Errorf("operation %+v has an unknown phase, or a destination that its phase does not need", operation)
	case hasDestination && operation.Destination.Generation <= entry.Instance.Generation:
		return fmt.Errorf("the destination has generation %d, expected one above %d", operation.Destination.Generation, entry.Instance.Generation)
	}
	for _, peer := range id.ListPeers() {
		if d.IsManaged() && operation.Phase.IsActive() && d.GetReplica(peer).Operation.Phase.IsActive() {
			return fmt.Errorf("its peer %v has an active operation too", peer)
		}
	}
	return nil
}

// ValidateChange checks that next may replace previous: no generation is used twice, and no revocation is undone.
func ValidateChange(previous, next *Document) error {
	if err := next.Validate(); err != nil {
		return err
	}
	if previous.Data.ClusterID != next.Data.ClusterID || previous.Catalog.ClusterID != next.Catalog.ClusterID || previous.IsManaged() != next.IsManaged() {
		return errors.New("a change cannot alter a cluster_id")
	}
	if err := validateShardingChange(previous, next); err != nil {
		return err
	}
	for _, id := range next.ListReplicas() {
		if !previous.HasReplica(id) {
			continue
		}
		if err := validateReplicaChange(previous.GetReplica(id), next.GetReplica(id)); err != nil {
			return fmt.Errorf("replica %v: %w", id, err)
		}
	}
	if next.Release.ActiveFormat < previous.Release.ActiveFormat {
		return fmt.Errorf("active_format is %d, expected at least %d", next.Release.ActiveFormat, previous.Release.ActiveFormat)
	}
	for _, token := range previous.Tokens {
		if token.IsRevoked && !slices.Contains(next.Tokens, token) {
			return fmt.Errorf("token %q is revoked, and must stay listed", token.Name)
		}
	}
	return nil
}

func validateReplicaChange(previous, next *Replica) error {
	if next.NextGeneration < previous.NextGeneration || next.Instance.Generation < previous.Instance.Generation {
		return fmt.Errorf("generation %d and next_generation %d, expected at least %d and %d",
			next.Instance.Generation, next.NextGeneration, previous.Instance.Generation, previous.NextGeneration)
	}
	retiring := previous.Operation
	// A survivor may already ignore the instance, which may have the only copy of a commit.
	if retiring.Phase == PhaseRetiring && next.Operation.Phase != PhaseRetiring && next.Instance.Generation < retiring.Destination.Generation {
		return fmt.Errorf("the retirement below generation %d was dropped", retiring.Destination.Generation)
	}
	for _, instance := range next.ListAssignedInstances() {
		isUnpublished := retiring.Phase == PhaseRetiring && instance.Generation == retiring.Destination.Generation
		if instance.Generation < previous.NextGeneration && !isUnpublished && !slices.Contains(previous.ListAssignedInstances(), instance) {
			return fmt.Errorf("generation %d was assigned to another directory", instance.Generation)
		}
	}
	return nil
}
