package wire

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
)

// Method selects what a Request does. Each method lists the fields that it uses and returns.
type Method uint8

// The methods. All but MethodProbe, MethodCutScan and MethodCutRead go to a shard's leader, and name only keys of that shard,
// except MethodCommit.
const (
	// MethodProbe asks any replica for its shard's leader. The answer is CodeOK from the serving
	// leader and CodeNotLeader from the others; both set Leader and Term.
	MethodProbe Method = iota + 1
	// MethodFetch reads Keys for a transaction of Owner, under Lock, and returns Fetched and the
	// shard's clock in Timestamp. The rows are provisional until validated by MethodValidate or
	// MethodCommit. With IsConfirmed the shard instead waits for the writers of all Keys, takes no
	// lasting lock, and returns a strictly serializable read at Timestamp.
	MethodFetch
	// MethodValidate confirms that Reads are current and have no prepared writer, advances the
	// shard's clock to MinTimestamp, and releases Owner's advisory locks on the shard. The answer is
	// CodeOK or a refusal. A read is serialized at one above the highest clock of its fetches, and
	// passes that value as MinTimestamp.
	MethodValidate
	// MethodRelease releases Owner's advisory locks and queued fetches on the shard. It has no answer.
	MethodRelease
	// MethodBounds returns the Bounds of Keys.
	MethodBounds
	// MethodScan returns up to Limit StoredRows with Prefix from StartKey, in key order, and NextKey.
	// A page may be shorter than Limit, or empty.
	MethodScan
	// MethodGetOutcome returns the Outcome of TransactionID from the ID's shard.
	MethodGetOutcome
	// MethodCommit coordinates TransactionID with Operations, provided that Reads are current, and
	// returns its Outcome. It goes to the ID's shard, or with IsPinned to the shard of a hot key. It
	// releases Owner's advisory locks on all its shards, whatever the result.
	MethodCommit
	// MethodResolve returns the final Outcome of TransactionID from the ID's shard.
	MethodResolve
	// MethodBeginDeletion durably advances the clock to MinTimestamp, and names the Prefix of a deletion for the audit log.
	MethodBeginDeletion
	// MethodCutArm is MethodBarrierArm with the threshold CutTimestamp, which must be above the shard's clock. It also
	// makes the leader preserve the rows as of that timestamp. A cut reads the clocks, runs a barrier at one value far
	// above them all, and ends with MethodCutCapture. After a refusal the cut must be closed and begun again.
	// A reader's cut with an AbortCount is movable: a leader whose clock has passed CutTimestamp returns a higher threshold,
	// and the cut takes the timestamp of MethodBarrierAdvance.
	MethodCutArm
	// MethodCutCapture opens the cut on all replicas once every transaction that can commit at or below it
	// has been applied.
	MethodCutCapture
	// MethodCutScan asks any replica for up to Limit StoredRows of an open cut from StartKey,
	// outcome rows included, and NextKey. RefusalConflict means that this replica has lost the cut, and
	// RefusalInDoubt that the cut is either closed or not yet open there.
	// Timestamp is the shard's minimum ID time, below which the cut may lack outcomes.
	// For a reader's cut it returns only the rows with Prefix, which may also be keyspace.ActiveHoldPrefix.
	MethodCutScan
	// MethodCutRead asks any replica for the rows of Keys in an open cut, and returns them in Fetched.
	MethodCutRead
	// MethodCutRenew restarts the cut's idle timeout. CodeCutClosed means that the shard has no such open cut.
	MethodCutRenew
	// MethodCutClose discards the cut. With an Owner, it does so only if that owner armed it.
	// A follower sends it to its leader for an expired snapshot, and gets no response.
	MethodCutClose
	// MethodBarrierArm begins Owner's barrier on all keys, and returns a threshold above the shard's clock in
	// Timestamp. The leader defers its decisions above that for up to DeferralTimeout. A barrier takes three
	// rounds, each accepted by all shards before the next begins: this one, MethodBarrierAdvance and
	// MethodBarrierRelease. No request of a barrier may be sent twice. MethodRelease abandons it.
	MethodBarrierArm
	// MethodBarrierAdvance makes CutTimestamp the barrier's timestamp, and advances the clock to it. It must be at
	// least every threshold, and a multiple of BarrierAlignment. If RoleRead may send the arm request, it must be
	// the MinTimestamp too.
	MethodBarrierAdvance
	// MethodBarrierRelease resumes the deferred decisions, and confirms that none was taken earlier.
	MethodBarrierRelease
	// MethodBarrierReadArm is MethodBarrierArm for only the keys with KeyHashes, on any shard. Keys are those
	// of this shard. The leader chooses the DeferralTimeout.
	MethodBarrierReadArm
	// MethodBarrierRead follows the shard's MethodBarrierAdvance, and returns the armed Keys as of
	// the timestamp in Fetched. They are valid once all shards have accepted MethodBarrierRelease.
	MethodBarrierRead
	// MethodFeedList returns the shard's Feeds, Epoch and Retention, and a Timestamp above which it has answered no commit.
	MethodFeedList
	// MethodFeedRead returns a page of the Entries after Checkpoint from Sequence on. Every entry from
	// NextSequence on is above the returned Timestamp, which reaches MinTimestamp once the shard has decided up to that.
	MethodFeedRead
	// MethodFeedAcknowledge lets the shard discard the feed's entries up to Checkpoint.
	MethodFeedAcknowledge
	// MethodFeedCreate makes the shard record a feed, and returns its RecordingStart in Timestamp.
	MethodFeedCreate
	// MethodFeedStart gives the feed with that RecordingStart its Start, the highest of all shards, which is also MinTimestamp.
	MethodFeedStart
	// MethodFeedDelete removes a feed unless its RecordingStart is above Start. MinTimestamp is at least Start.
	MethodFeedDelete
)

// BarrierAlignment divides the timestamp of every barrier, and of no write. The two never tie,
// and the writes between two multiples are on the same side of every barrier.
const BarrierAlignment = 1 << 14

// HashKey returns the element of Request.KeyHashes for key. A collision only defers another decision.
func HashKey(key string) uint64 { return xxhash.Sum64String(key) }

// HashAddition identifies the additions to key that have one direction. A collision only changes a coordinator.
func HashAddition(key string, isDecrease bool) uint64 {
	if isDecrease {
		return ^HashKey(key)
	}
	return HashKey(key)
}

// LastMethod is the highest method.
const LastMethod = MethodFeedDelete

// GetRequiredRole returns the lowest role that may call the method with any arguments, except for the exclusive locks of MethodFetch.
func (m Method) GetRequiredRole() Role {
	//exhaustive:enforce
	switch m {
	case MethodProbe, MethodFetch, MethodValidate, MethodRelease, MethodBounds, MethodScan, MethodGetOutcome,
		MethodBarrierReadArm, MethodBarrierAdvance, MethodBarrierRead, MethodBarrierRelease:
		return RoleRead
	case MethodFeedList:
		return RoleRead
	case MethodFeedRead, MethodFeedAcknowledge, MethodFeedCreate, MethodFeedStart, MethodFeedDelete:
	case MethodCommit, MethodResolve, MethodBeginDeletion:
		return RoleWrite
	case MethodBarrierArm, MethodCutArm, MethodCutCapture, MethodCutScan, MethodCutRead, MethodCutRenew, MethodCutClose:
	}
	return RoleAdmin
}

// LockPolicy says when a fetch takes advisory locks.
type LockPolicy uint8

// The lock policies. The shard locks only contended keys, until Request.AbortCount reaches 2.
const (
	// LockShared is for read-only transactions.
	LockShared LockPolicy = iota
	// LockExclusive is for read-write transactions.
	LockExclusive
)

// StoredRow is a key and value in the stored format. format.DecodeRow decodes the value of a client key,
// and format.DecodeOutcome that of a key with keyspace.OutcomePrefix.
type StoredRow = rowstore.Row

// Request is a call from a client to one node. Method says which fields apply.
type Request struct {
	Method Method
	// ID is repeated in the Response.
	ID uint64
	// Timeout is the time left until the caller's deadline. It has millisecond resolution.
	Timeout time.Duration
	// MinTimestamp advances the shard's clock before the request runs. A value far above every
	// shard's clock is refused.
	MinTimestamp uint64
	Owner        lock.Owner

	TransactionID string
	Operations    []kv.Operation
	Reads         []lock.ReadStamp
	// ClusterID is not encoded. It is XORed into the Version.ClusterID of each version check, so a
	// node decodes 0 there exactly if the version was read from the cluster with this ID.
	ClusterID uint64
	// IsInteractive marks a commit from Transact, whose reruns may have other operations.
	IsInteractive bool
	// Fingerprint is the same in all those reruns. It is encoded only with IsInteractive.
	Fingerprint uint64
	// IsPinned makes the receiver the coordinator, and prevents CodeRedirect.
	IsPinned bool

	Keys        []string
	Lock        LockPolicy
	IsConfirmed bool
	// MayDefer allows CodeDefer. It is set in the first fetch of a call, and of the first rerun of a read.
	MayDefer bool
	// IsGrouped is set when such a fetch returns with its read group. It allows CodeDefer only after a wait.
	IsGrouped bool
	// IsMultiShard is set in a fetch that a transaction sends to several shards.
	IsMultiShard bool
	// AbortCount is the number of earlier attempts of this call that ended in a conflict.
	AbortCount int

	Prefix, StartKey string
	Limit            int
	CutTimestamp     uint64
	// DeferralTimeout has millisecond resolution.
	DeferralTimeout time.Duration
	KeyHashes       []uint64

	// Feed is set exactly for the feed methods.
	Feed *FeedRequest
}

// MaxTimeout is the longest time for which a node keeps a request.
const MaxTimeout = time.Hour

func appendTimeout(buffer []byte, timeout time.Duration) []byte {
	return codec.AppendUint(buffer, uint64(min(max(timeout, 0), MaxTimeout).Milliseconds()))
}

func readTimeout(r *codec.Reader) time.Duration {
	return time.Duration(r.ReadBounded(int(MaxTimeout.Milliseconds()))) * time.Millisecond
}

// Append appends the encoded request to buffer.
func (q *Request) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(KindRequest), byte(q.Method))
	buffer = codec.AppendUint(buffer, q.ID)
	buffer = appendTimeout(buffer, q.Timeout)
	buffer = codec.AppendUint(buffer, q.MinTimestamp)
	buffer = codec.AppendFlags(buffer, q.IsInteractive, q.IsPinned, q.IsConfirmed, q.Lock == LockExclusive, q.MayDefer, q.IsMultiShard, q.IsGrouped)
	if q.Method == MethodBounds {
		return codec.AppendList(buffer, q.Keys, appendKey)
	}
	if q.Method.IsFeed() {
		return q.Feed.appendTo(buffer)
	}
	buffer = format.AppendOwner(buffer, q.Owner)
	buffer = codec.AppendBytes(buffer, q.TransactionID)
	buffer = q.appendOperations(buffer)
	buffer = codec.AppendList(buffer, q.Reads, format.AppendReadStamp)
	if q.IsInteractive {
		buffer = codec.AppendFixed(buffer, q.Fingerprint)
	}
	if q.Method == MethodCommit {
		return buffer
	}
	buffer = codec.AppendList(buffer, q.Keys, appendKey)
	buffer = codec.AppendList(buffer, q.KeyHashes, func(buffer []byte, hash *uint64) []byte { return codec.AppendFixed(buffer, *hash) })
	buffer = codec.AppendCount(buffer, q.AbortCount)
	buffer = codec.AppendBytes(buffer, q.Prefix)
	buffer = codec.AppendBytes(buffer, q.StartKey)
	buffer = codec.AppendCount(buffer, q.Limit)
	return appendTimeout(codec.AppendUint(buffer, q.CutTimestamp), q.DeferralTimeout)
}

// Decode overwrites the request with payload, reusing the capacity of its slices.
func (q *Request) Decode(payload []byte) error {
	*q = Request{Operations: pool.ResetSlice(q.Operations), Reads: pool.ResetSlice(q.Reads), Keys: pool.ResetSlice(q.Keys)}
	r := codec.NewReader(payload)
	kind, method := Kind(r.ReadUint8()), Method(r.ReadUint8())
	q.Method, q.ID = method, r.ReadUint()
	if kind != KindRequest || method < MethodProbe || method > LastMethod {
		r.Fail()
	}
	q.Timeout = readTimeout(&r)
	q.MinTimestamp = r.ReadUint()
	var isExclusive bool
	r.ReadFlags(&q.IsInteractive, &q.IsPinned, &q.IsConfirmed, &isExclusive, &q.MayDefer, &q.IsMultiShard, &q.IsGrouped)
	if isExclusive {
		q.Lock = LockExclusive
	}
	if method == MethodBounds {
		q.decodeKeys(&r)
		return r.Finish()
	}
	if method.IsFeed() {
		q.Feed = readFeedRequest(&r)
		return r.Finish()
	}
	q.Owner, q.TransactionID = format.ReadOwner(&r), r.ReadString()
	q.decodeOperations(&r)
	q.Reads = codec.Resize(q.Reads, r.ReadBounded(kv.MaxOperationCount))
	for index := range q.Reads {
		q.Reads[index] = format.ReadReadStamp(&r)
	}
	if q.IsInteractive {
		q.Fingerprint = r.ReadFixed()
	}
	if method == MethodCommit {
		return r.Finish()
	}
	q.decodeKeys(&r)
	for range r.ReadBounded(kv.MaxOperationCount) {
		q.KeyHashes = append(q.KeyHashes, r.ReadFixed())
	}
	q.AbortCount = r.ReadBounded(math.MaxInt32)
	q.Prefix, q.StartKey = r.ReadString(), r.ReadString()
	q.Limit, q.CutTimestamp, q.DeferralTimeout = r.ReadBounded(math.MaxInt32), r.ReadUint(), readTimeout(&r)
	return r.Finish()
}

func (q *Request) appendOperations(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(q.Operations))
	for index := range q.Operations {
		operation := &q.Operations[index]
		buffer = format.AppendOperation(buffer, operation)
		if operation.Kind == kv.OperationCheckVersion {
			buffer = codec.AppendUint(buffer, operation.Version.ClusterID^q.ClusterID)
		}
	}
	return buffer
}

func (q *Request) decodeOperations(r *codec.Reader) {
	q.Operations = codec.Resize(q.Operations, r.ReadBounded(kv.MaxOperationCount))
	for index := range q.Operations {
		operation := &q.Operations[index]
		format.ReadOperation(r, operation)
		if operation.Kind == kv.OperationCheckVersion {
			operation.Version.ClusterID = r.ReadUint()
		}
	}
}

func (q *Request) decodeKeys(r *codec.Reader) {
	q.Keys = codec.Resize(q.Keys, r.ReadBounded(kv.MaxOperationCount))
	for index := range q.Keys {
		q.Keys[index] = r.ReadString()
	}
}
