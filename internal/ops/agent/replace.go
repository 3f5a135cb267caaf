package agent

import (
	"context"
	"fmt"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// ReplaceHost is cluster.Supervisor.ReplaceHost with a new host that has joined. It is for shards whose retirement cannot
// complete, and rests on the operator's word that the old machine stays off. The controller replaces a replica of the catalog.
func (c *Cluster) ReplaceHost(ctx context.Context, replacement cluster.Replacement) error {
	_, err := c.Update(ctx, func(document *catalog.Document) error {
		oldHost, err := document.GetHostByAddress(replacement.OldHost)
		if err != nil {
			return err
		}
		newHost, err := document.GetHostByAddress(replacement.NewHost)
		if err != nil {
			return fmt.Errorf("%w; let it join with 'cluster invite' first", err)
		}
		if newHost == oldHost || newHost.State != catalog.HostActive || oldHost.Zone == catalog.NoZone || newHost.Zone != catalog.NoZone && newHost.Zone != oldHost.Zone {
			return fmt.Errorf("host %s is %s in zone %d, expected another active host of the zone of %s, or a spare", newHost.Address, newHost.State, newHost.Zone, oldHost.Address)
		}
		nodes, err := c.newMonitor(document, catalog.DataGroup)
		if err != nil {
			return err
		}
		defer nodes.CloseConnections()
		checked, err := cluster.CheckReplacement(ctx, nodes, replacement)
		if err != nil {
			return err
		}
		for _, address := range checked.Nodes {
			id, recoveryEpoch := catalog.ReplicaID{Group: catalog.DataGroup, Address: address}, checked.RecoveryEpochs[address.GetShard()]
			reassignReplica(document, id, newHost)
			document.Data.RaiseRecoveryEpoch(address.GetShard(), recoveryEpoch)
			document.GetReplica(id).Instance.AcceptedEpoch = recoveryEpoch
		}
		oldHost.State = catalog.HostDraining
		return nil
	})
	return err
}

// reassignReplica starts an empty instance on host without a retirement, so its shard counts a lost disk.
func reassignReplica(document *catalog.Document, id catalog.ReplicaID, host *catalog.Host) {
	entry := document.GetReplica(id)
	if entry.Operation.Phase.IsMove() {
		entry.DropMove()
	}
	entry.ReplaceInstance(document.AllocateInstance(id, host))
}
