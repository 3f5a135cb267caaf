package wire

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/kv"
)

// BarrierAlignment divides the timestamp of every barrier, and of no write. The two never tie,
// and the writes between two multiples are on the same side of every barrier.
const BarrierAlignment = 1 << 14

// HashKey returns the element of BarrierReadArmRequest.KeyHashes for key. A collision only defers another decision.
func HashKey(key string) uint64 { return xxhash.Sum64String(key) }

// BarrierArmRequest begins the owner's barrier on all keys, and returns a Threshold above the shard's clock. The leader
// defers its decisions above that for up to DeferralTimeout, which has millisecond resolution. A barrier takes three rounds, each
// accepted by all shards before the next begins: this one, BarrierAdvanceRequest and BarrierReleaseRequest.
// No request of a barrier may be sent twice. A ReleaseRequest abandons it.
type BarrierArmRequest struct{ DeferralTimeout time.Duration }

// GetMethod implements Body.
func (*BarrierArmRequest) GetMethod() Method { return MethodBarrierArm }

func (q *BarrierArmRequest) codeFields(c *coder) { c.codeTimeout(&q.DeferralTimeout) }

// BarrierAdvanceRequest makes Timestamp that of the barrier, and advances the clock to it. It must be at least every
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

// BarrierReadArmRequest is a BarrierArmRequest for only the keys with KeyHashes, on any shard. Keys are those
// of this shard. The leader chooses the deferral timeout.
type BarrierReadArmRequest struct {
	Keys      []string
	KeyHashes []uint64
}

// GetMethod implements Body.
func (*BarrierReadArmRequest) GetMethod() Method { return MethodBarrierReadArm }

func (q *BarrierReadArmRequest) codeFields(c *coder) {
	c.codeKeys(&q.Keys)
	for index := range codeLength(c, &q.KeyHashes, kv.MaxOperationCount) {
		c.codeFixed(&q.KeyHashes[index])
	}
}

// BarrierReadRequest follows the shard's BarrierAdvanceRequest, and returns the armed keys as of the barrier's
// timestamp in Fetched. They are valid once all shards have accepted the BarrierReleaseRequest.
type BarrierReadRequest struct{}

// GetMethod implements Body.
func (*BarrierReadRequest) GetMethod() Method { return MethodBarrierRead }

func (*BarrierReadRequest) codeFields(*coder) {}
