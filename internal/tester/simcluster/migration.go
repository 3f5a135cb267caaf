package simcluster

import (
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/migration"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// BeginMigration calls txn.Engine.BeginMigration once the process runs. Like a lost request, it has no result.
func (n *Node) BeginMigration(m protocol.Migration) {
	n.receiveInput(func() {
		n.cluster.Logf("%v begins migration %d: %v", n.Address, m.ID, n.Engine.(*txn.Engine).BeginMigration(n.GetClock(), m))
	})
}

// CancelMigration is BeginMigration for txn.Engine.CancelMigration.
func (n *Node) CancelMigration(m protocol.Migration) {
	n.receiveInput(func() {
		n.cluster.Logf("%v cancels migration %d: %v", n.Address, m.ID, n.Engine.(*txn.Engine).CancelMigration(n.GetClock(), m))
	})
}

// GetMigrationState returns the applied state of a running node.
func (n *Node) GetMigrationState() migration.State { return n.Engine.(*txn.Engine).GetMigrationState() }
