package simcluster

import (
	"fmt"
	"maps"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// ExecuteShardCommand calls txn.Engine.ExecuteShardCommand once the process runs. Like a lost request, it has no result.
func (n *Node) ExecuteShardCommand(command txn.ShardCommand) {
	n.receiveInput(func() {
		err := n.Engine.(*txn.Engine).ExecuteShardCommand(n.GetClock(), &command)
		n.cluster.Logf("%v executes %s %+v with error %v", n.Address, command.Action, command.Migration, err)
	})
}

// GetShardReport returns nil unless the node runs, and serves as a leader. It may be a deposed one.
func (n *Node) GetShardReport() *txn.ShardReport {
	if !n.IsRunning() || n.isPaused {
		return nil
	}
	return n.Engine.(*txn.Engine).GetShardReport()
}

// GetMigrationState returns the applied state of a running node.
func (n *Node) GetMigrationState() migration.State { return n.Engine.(*txn.Engine).GetMigrationState() }

// ownershipMonitor checks that a shard adopts only released slots, and with the rows of their release.
type ownershipMonitor struct {
	// latestMap is the merge of all applied maps.
	latestMap keyspace.Map
	// releases has the last applied release of each slot.
	releases [keyspace.SlotCount]*release
	// hasLoss is true once a shard may have lost a step of a migration.
	hasLoss bool
	// AdoptionCount counts the migrations whose adoption was checked, and AdoptedRowCount their rows.
	AdoptionCount, AdoptedRowCount int
}

type release struct {
	migration protocol.Migration
	// rows is nil once the target has been checked.
	rows map[string]string
}

// GetLatestSlotMap returns the merge of the maps that any replica has applied.
func (c *Cluster) GetLatestSlotMap() keyspace.Map { return c.latestMap }

// CollectRows returns the stored rows whose keys pass isSelected.
func (n *Node) CollectRows(isSelected func(key string) bool) map[string]string {
	rows := map[string]string{}
	n.Store.PeekRows(func(key string, value []byte) {
		if isSelected(key) {
			rows[key] = string(value)
		}
	})
	return rows
}

// checkOwnership follows a batch that has replaced the ownership previous.
func (n *Node) checkOwnership(previous *protocol.Ownership) {
	c, state := n.cluster, n.GetMigrationState()
	merged, _, err := c.latestMap.MergeWith(state.Ownership.Map)
	if err == nil {
		c.latestMap = merged
	}
	if c.hasLoss || c.hasCorruptRows {
		return
	}
	if state.Phase == protocol.MigrationReleased {
		released := &release{migration: state.Migration, rows: n.CollectRows(state.Migration.Slots.ContainsKey)}
		for slot := range state.Migration.Slots.IterateSlots() {
			if last := c.releases[slot]; last == nil || last.migration.ID < state.Migration.ID {
				c.releases[slot] = released
			}
		}
	}
	for slot := range state.Ownership.Slots.ExcludeSlots(previous.Slots).IterateSlots() {
		if err == nil {
			err = n.checkAdoption(slot, state.Ownership.Map.GetSlotVersion(slot))
		}
	}
	if err != nil {
		c.Fail(fmt.Errorf("node %v: %w", n.Address, err))
	}
}

func (n *Node) checkAdoption(slot keyspace.Slot, version keyspace.MigrationID) error {
	c, released := n.cluster, n.cluster.releases[slot]
	switch {
	case released == nil || released.migration.ID < version || released.migration.ID == version && released.migration.Target != n.Address.GetShard():
		return fmt.Errorf("it has adopted version %d of slot %d, which no replica has released to it", version, slot)
	case released.migration.ID > version || released.rows == nil:
		return nil
	}
	expected, actual := released.rows, n.CollectRows(released.migration.Slots.ContainsKey)
	if released.rows = nil; !maps.Equal(actual, expected) {
		return fmt.Errorf("it has adopted the rows %q in migration %d, expected %q", actual, version, expected)
	}
	c.AdoptionCount, c.AdoptedRowCount = c.AdoptionCount+1, c.AdoptedRowCount+len(actual)
	return nil
}
