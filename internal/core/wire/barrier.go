package wire

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// BarrierAlignment divides the timestamp of every barrier, and of no write. The two never tie,
// and the writes between two multiples are on the same side of every barrier.
const BarrierAlignment = 1 << 14

// BarrierShard serves each BarrierRequest and RestorePointRequest. No change of the shard count removes it.
const BarrierShard keyspace.ShardID = 0

// AlignBarrier returns the lowest multiple of BarrierAlignment from threshold.
func AlignBarrier(threshold uint64) uint64 {
	return (threshold + BarrierAlignment - 1) &^ (BarrierAlignment - 1)
}

// HashKey returns the element of BarrierRequest.KeyHashes for key. A collision only defers another decision.
func HashKey(key string) uint64 { return xxhash.Sum64String(key) }

// BarrierRequest returns the Timestamp of a barrier that began after the request, and that covers at least the keys with
// KeyHashes, on any shard. A failed barrier ends with kv.RefusalConflict.
//
// Without KeyHashes it is a preview: it returns the timestamp for the owner's unanswered request as soon as that is chosen.
// Its client can then read the rows early. They are valid if that request, which may be repeated, returns the same timestamp.
// The preview of a RestorePointRequest is answered only once all clocks have reached the timestamp. The previous release refuses it.
type BarrierRequest struct{ KeyHashes []uint64 }

// GetMethod implements Body.
func (*BarrierRequest) GetMethod() Method { return MethodBarrier }

func (q *BarrierRequest) codeFields(c *coder) {
	for index := range codeLength(c, &q.KeyHashes, kv.MaxOperationCount) {
		c.codeFixed(&q.KeyHashes[index])
	}
}

// RestorePointRequest is a BarrierRequest for all keys. A leader defers a decision for up to DeferralTimeout, which has
// millisecond resolution, or for the timeout that it would choose itself if that is longer.
type RestorePointRequest struct{ DeferralTimeout time.Duration }

// GetMethod implements Body.
func (*RestorePointRequest) GetMethod() Method { return MethodRestorePoint }

func (q *RestorePointRequest) codeFields(c *coder) { c.codeTimeout(&q.DeferralTimeout) }

// BarrierAdvanceRequest makes Timestamp that of a cut's barrier, and advances the clock to it. It must be at least every
// threshold, and a multiple of BarrierAlignment. If RoleRead may send the arm request, it must be the MinTimestamp too.
type BarrierAdvanceRequest struct{ Timestamp uint64 }

// GetMethod implements Body.
func (*BarrierAdvanceRequest) GetMethod() Method { return MethodBarrierAdvance }

func (q *BarrierAdvanceRequest) codeFields(c *coder) { c.codeUint(&q.Timestamp) }

// BarrierReleaseRequest resumes the deferred decisions, and confirms that none was taken earlier.
type BarrierReleaseRequest struct{}

// GetMethod implements Body.
func (*BarrierReleaseRequest) GetMethod() Method { return MethodBarrierRelease }

func (*BarrierReleaseRequest) codeFields(*coder) {}

// BarrierReadArmRequest makes the leader record the later writes to Keys, for the owner's BarrierReadRequest. It delays no
// transaction. A ReleaseRequest discards the records.
type BarrierReadArmRequest struct{ Keys []string }

// GetMethod implements Body.
func (*BarrierReadArmRequest) GetMethod() Method { return MethodBarrierReadArm }

func (q *BarrierReadArmRequest) codeFields(c *coder) { c.codeKeys(&q.Keys) }

// BarrierReadRequest returns the armed keys in Fetched, as of the Timestamp of a BarrierRequest that covers them. It is
// refused with kv.RefusalConflict unless the leader's clock, which MinTimestamp may advance, has reached Timestamp since the keys were armed.
type BarrierReadRequest struct{ Timestamp uint64 }

// GetMethod implements Body.
func (*BarrierReadRequest) GetMethod() Method { return MethodBarrierRead }

func (q *BarrierReadRequest) codeFields(c *coder) { c.codeUint(&q.Timestamp) }
