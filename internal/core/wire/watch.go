package wire

import (
	"cmp"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// WatchPosition identifies an applied state of a shard. It is the same on all replicas.
type WatchPosition struct {
	// SlotVersion, that of the watched slot, orders the states first, because the other fields describe only its current shard.
	SlotVersion keyspace.MigrationID
	// RecoveryEpoch orders them next, because LogIndex can decrease when an operator accepts a loss.
	RecoveryEpoch, LogIndex uint64
}

// Compare orders positions as cmp.Compare does.
func (p WatchPosition) Compare(other WatchPosition) int {
	return cmp.Or(cmp.Compare(p.SlotVersion, other.SlotVersion), cmp.Compare(p.RecoveryEpoch, other.RecoveryEpoch), cmp.Compare(p.LogIndex, other.LogIndex))
}

func (p *WatchPosition) codeFields(c *coder) {
	const epochBitCount = 32
	packed := uint64(p.SlotVersion)<<epochBitCount | p.RecoveryEpoch
	if c.codeUint(&packed); c.isDecoding {
		p.SlotVersion, p.RecoveryEpoch = keyspace.MigrationID(packed>>epochBitCount), packed&(1<<epochBitCount-1)
	}
	c.codeUint(&p.LogIndex)
}

// WatchRequest asks any replica for the rows with Prefix that have changed after Position, which is zero for a client without rows.
// It returns them in StoredRows, in any order and with an empty value for a deleted row, and sets WatchPosition and HasAllRows.
// RefusalUnavailable means that the replica is not ready or has not reached Position.
type WatchRequest struct {
	Prefix   string
	Position WatchPosition
}

// GetMethod implements Body.
func (*WatchRequest) GetMethod() Method { return MethodWatch }

func (q *WatchRequest) codeFields(c *coder) {
	c.codeString(&q.Prefix)
	q.Position.codeFields(c)
}

// ValidateWatchPrefix checks that all keys with prefix are client keys of one shard.
func ValidateWatchPrefix(prefix string) error {
	if _, hasTag := keyspace.GetTag(prefix); !hasTag {
		return fmt.Errorf("%w: prefix %.40q has no complete hash tag; a watch covers one shard, so its keys need a common tag, as in \"seats/{train-7}/\"", kv.ErrInvalid, prefix)
	}
	if err := kv.ValidateKey(prefix); err != nil {
		return fmt.Errorf("prefix: %w", err)
	}
	return nil
}

func (p *Response) codeWatchedRows(c *coder) {
	p.codeStoredRows(c)
	p.WatchPosition.codeFields(c)
	c.codeFlags(&p.HasAllRows)
}
