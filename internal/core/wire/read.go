package wire

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// ProbeRequest asks any replica for its shard's leader. The answer is CodeOK from the serving
// leader and CodeNotLeader from the others; both set Leader and Term.
type ProbeRequest struct{}

// GetMethod implements Body.
func (*ProbeRequest) GetMethod() Method { return MethodProbe }

func (*ProbeRequest) codeFields(*coder) {}

// LockPolicy says when a fetch takes advisory locks.
type LockPolicy uint8

// The lock policies. The shard locks only contended keys, until FetchRequest.AbortCount reaches 2.
const (
	// LockShared is for read-only transactions.
	LockShared LockPolicy = iota
	// LockExclusive is for read-write transactions.
	LockExclusive
)

// FetchRequest reads Keys for the owner's transaction, and returns Fetched and the shard's clock in Timestamp.
// The rows are provisional until a ValidateRequest or CommitRequest validates them.
type FetchRequest struct {
	Keys []string
	Lock LockPolicy
	// IsConfirmed makes the shard wait for the writers of all Keys, take no lasting lock, and return a
	// strictly serializable read at Timestamp.
	IsConfirmed bool
	// MayDefer allows CodeDefer. It is set in the first fetch of a call, and of the first rerun of a read.
	MayDefer bool
	// IsGrouped is set when such a fetch returns with its read group. It allows CodeDefer only after a wait.
	IsGrouped bool
	// IsMultiShard is set in a fetch that a transaction sends to several shards.
	IsMultiShard bool
	// AbortCount is the number of earlier attempts of this call that ended in a conflict.
	AbortCount int
}

// GetMethod implements Body.
func (*FetchRequest) GetMethod() Method { return MethodFetch }

func (q *FetchRequest) codeFields(c *coder) {
	c.codeFlags(&q.IsConfirmed, &q.MayDefer, &q.IsGrouped, &q.IsMultiShard)
	codeBounded(c, &q.Lock, LockExclusive)
	codeBounded(c, &q.AbortCount, math.MaxInt32)
	c.codeKeys(&q.Keys)
}

func (q *FetchRequest) getRole() Role {
	if q.Lock == LockExclusive {
		return RoleWrite
	}
	return RoleRead
}

// ValidateRequest confirms that Reads are current and have no prepared writer, advances the shard's clock to
// MinTimestamp, and releases the owner's advisory locks on the shard. The answer is a refusal, or the clock in Timestamp.
// A read is serialized at one above the highest clock of its fetches, and passes that value as MinTimestamp.
type ValidateRequest struct{ Reads []lock.ReadStamp }

// GetMethod implements Body.
func (*ValidateRequest) GetMethod() Method { return MethodValidate }

func (q *ValidateRequest) codeFields(c *coder) { c.codeReads(&q.Reads) }

// ReleaseRequest releases the owner's advisory locks, queued fetches and barrier on the shard. It has no answer.
type ReleaseRequest struct{}

// GetMethod implements Body.
func (*ReleaseRequest) GetMethod() Method { return MethodRelease }

func (*ReleaseRequest) codeFields(*coder) {}

// BoundsRequest returns the Bounds of Keys.
type BoundsRequest struct{ Keys []string }

// GetMethod implements Body.
func (*BoundsRequest) GetMethod() Method { return MethodBounds }

func (q *BoundsRequest) codeFields(c *coder) { c.codeKeys(&q.Keys) }

// AppendRequest is that of CommitRequest.
func (q *BoundsRequest) AppendRequest(buffer []byte) []byte {
	return appendKeys(appendZeroHeader(buffer, MethodBounds), q.Keys)
}

func appendKeys(buffer []byte, keys []string) []byte {
	buffer = codec.AppendCount(buffer, len(keys))
	for _, key := range keys {
		buffer = codec.AppendBytes(buffer, key)
	}
	return buffer
}

func readKeys(r *codec.Reader, keys []string) []string {
	keys = codec.Resize(pool.ResetSlice(keys), r.ReadBounded(kv.MaxOperationCount))
	for index := range keys {
		keys[index] = r.ReadString()
	}
	return keys
}

// ScanRequest returns up to Limit StoredRows with Prefix from StartKey, in key order, and NextKey.
// A page may be shorter than Limit, or empty. The order and NextKey are those of rowstore.Page.
type ScanRequest struct {
	Prefix, StartKey string
	// EndKey is exclusive, or empty for none.
	EndKey    string
	Limit     int
	IsReverse bool
	// Slots selects the rows. nil stands for the shard's slots in the initial map. A shard that lacks one answers CodeWrongShard.
	Slots *keyspace.SlotSet
}

// GetMethod implements Body.
func (*ScanRequest) GetMethod() Method { return MethodScan }

func (q *ScanRequest) codeFields(c *coder) {
	c.codeString(&q.Prefix)
	c.codeString(&q.StartKey)
	c.codeString(&q.EndKey)
	c.codeOptionalSlots(&q.IsReverse, &q.Slots)
	codeBounded(c, &q.Limit, math.MaxInt32)
}
