package replica

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// Damage is what the owner of a replica knows to be wrong with its files. A damaged replica still votes and acknowledges
// entries, so that its group keeps a quorum until the owner can replace the files. See journal/repair.md.
type Damage uint8

// The kinds of damage. With any, a replica compares no rows, is no target of a leadership transfer, and hands over leadership.
const (
	DamageNone Damage = iota
	// DamageUnreadable makes some reads fail. The replica still campaigns, because its group may have no other candidate.
	DamageUnreadable
	// DamageWrongRows follows ErrRowsDiverged. The replica never campaigns, because it would give wrong answers.
	DamageWrongRows
)

// damagedTransferRetryDelay follows a state transfer of a damaged leader that has timed out. Each attempt reads the store up to the damage.
const damagedTransferRetryDelay = time.Minute

// SetDamage replaces the known damage, which is initially DamageNone. DamageWrongRows must precede the first Advance.
func (r *Replica) SetDamage(damage Damage) { r.damage = damage }

// MayServeRows reports whether snapshots, watches and migrations may read this replica. A damaged follower could answer with
// wrong rows, or fail a read and so leave its quorum. A damaged replica keeps leading only if no follower can.
func (r *Replica) MayServeRows() bool {
	return r.damage == DamageNone || r.leadership != nil || mutation.IsActive("damaged-follower-serves-rows")
}

// isStalledByDamage reports whether a damaged store takes no more entries. No compaction passes a damaged
// block, so unlike that of an intact store, this wait may never end.
func (r *Replica) isStalledByDamage() bool { return r.damage != DamageNone && r.store.IsFull() }

// HasLed reports whether the replica has been a leader since New.
func (r *Replica) HasLed() bool { return r.counters.LeadershipCount > 0 }
