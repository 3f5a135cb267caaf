package wire

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// CommitRequest coordinates a transaction, provided that Reads are current, and returns its Outcome. It goes to the
// ID's shard, or with IsPinned to the shard of a hot key. It releases the owner's advisory locks on all its shards,
// whatever the result.
type CommitRequest struct {
	TransactionID string
	Operations    []kv.Operation
	Reads         []lock.ReadStamp
	// IsInteractive marks a commit from Transact, whose reruns may have other operations.
	IsInteractive bool
	// IsOptimistic says that the Reads have left no advisory locks, so the coordinator may change the priority of the Owner.
	IsOptimistic bool
	// IsPinned makes the receiver the coordinator, and prevents CodeRedirect.
	IsPinned bool
	// NeedsStages asks for Response.Stages, however fast the commit is.
	NeedsStages bool
	// Traceparent is read only by the client, which keeps nothing of a commit but its request.
	Traceparent string
	// Fingerprint is the same in all those reruns. It is encoded only with IsInteractive.
	Fingerprint uint64
}

// GetMethod implements Body.
func (*CommitRequest) GetMethod() Method { return MethodCommit }

func (q *CommitRequest) codeFields(c *coder) {
	if c.isDecoding {
		q.readFields(&c.reader)
	} else {
		c.buffer = q.appendFields(c.buffer, c.clusterID)
	}
}

// AppendRequest appends a request with this body and a zero header. Unlike Request.Append, it moves no argument to the heap.
func (q *CommitRequest) AppendRequest(buffer []byte) []byte {
	return q.appendFields(appendZeroHeader(buffer, MethodCommit), 0)
}

// EncodedCommit is a CommitRequest that a client has already encoded. Request.Decode never returns one.
type EncodedCommit struct {
	// Request is from CommitRequest.AppendRequest. It has no version check, whose encoding depends on Request.ClusterID.
	Request []byte
}

var zeroCommitHeaderBytes = len(appendZeroHeader(nil, MethodCommit))

// GetMethod implements Body.
func (*EncodedCommit) GetMethod() Method { return MethodCommit }

func (q *EncodedCommit) codeFields(c *coder) {
	c.buffer = append(c.buffer, q.Request[zeroCommitHeaderBytes:]...)
}

func (q *CommitRequest) appendFields(buffer []byte, clusterID uint64) []byte {
	hasTraceparent := q.Traceparent != ""
	buffer = codec.AppendBytes(codec.AppendFlags(buffer, q.IsInteractive, q.IsPinned, q.NeedsStages, hasTraceparent, q.IsOptimistic), q.TransactionID)
	if hasTraceparent {
		buffer = codec.AppendBytes(buffer, q.Traceparent)
	}
	buffer = codec.AppendCount(buffer, len(q.Operations))
	for index := range q.Operations {
		operation := &q.Operations[index]
		if buffer = format.AppendOperation(buffer, operation); operation.Kind == kv.OperationCheckVersion {
			buffer = codec.AppendUint(buffer, operation.Version.ClusterID^clusterID)
		}
	}
	buffer = codec.AppendList(buffer, q.Reads, format.AppendReadStamp)
	if q.IsInteractive {
		buffer = codec.AppendFixed(buffer, q.Fingerprint)
	}
	return buffer
}

// readFields overwrites the body, and reuses the capacity of its slices.
func (q *CommitRequest) readFields(r *codec.Reader) {
	var hasTraceparent bool
	r.ReadFlags(&q.IsInteractive, &q.IsPinned, &q.NeedsStages, &hasTraceparent, &q.IsOptimistic)
	if q.TransactionID, q.Traceparent = r.ReadString(), ""; hasTraceparent {
		q.Traceparent = r.ReadString()
	}
	q.Operations = codec.Resize(pool.ResetSlice(q.Operations), r.ReadBounded(kv.MaxOperationCount))
	for index := range q.Operations {
		operation := &q.Operations[index]
		if format.ReadOperation(r, operation); operation.Kind == kv.OperationCheckVersion {
			operation.Version.ClusterID = r.ReadUint()
		}
	}
	if q.Reads, q.Fingerprint = readReads(r, q.Reads), 0; q.IsInteractive {
		q.Fingerprint = r.ReadFixed()
	}
}

// describeFailure returns the error of a failed readFields. A client of a later release may know more kinds of operations.
func (q *CommitRequest) describeFailure() error {
	for index, operation := range q.Operations {
		if operation.Kind != 0 && !operation.Kind.IsValid() {
			return fmt.Errorf("operations[%d]: this node does not support operation kind %d", index, uint8(operation.Kind))
		}
	}
	return codec.ErrMalformed
}

func readReads(r *codec.Reader, reads []lock.ReadStamp) []lock.ReadStamp {
	reads = codec.Resize(pool.ResetSlice(reads), r.ReadBounded(kv.MaxOperationCount))
	for index := range reads {
		reads[index] = format.ReadReadStamp(r)
	}
	return reads
}

// ResolveRequest returns the final Outcome of a transaction from its ID's shard.
type ResolveRequest struct{ TransactionID string }

// GetMethod implements Body.
func (*ResolveRequest) GetMethod() Method { return MethodResolve }

func (q *ResolveRequest) codeFields(c *coder) { c.codeString(&q.TransactionID) }

// GetOutcomeRequest returns the Outcome of a transaction from its ID's shard.
type GetOutcomeRequest struct{ TransactionID string }

// GetMethod implements Body.
func (*GetOutcomeRequest) GetMethod() Method { return MethodGetOutcome }

func (q *GetOutcomeRequest) codeFields(c *coder) { c.codeString(&q.TransactionID) }

// BeginDeletionRequest durably advances the clock to MinTimestamp, and names the Prefix of a deletion for the audit log.
type BeginDeletionRequest struct{ Prefix string }

// GetMethod implements Body.
func (*BeginDeletionRequest) GetMethod() Method { return MethodBeginDeletion }

func (q *BeginDeletionRequest) codeFields(c *coder) { c.codeString(&q.Prefix) }

func (q *BeginDeletionRequest) getAuditAction() string {
	return "delete-prefix " + q.Prefix[:min(len(q.Prefix), kv.MaxKeyBytes)]
}

// HashAddition identifies the additions to key that have one direction. A collision only changes a coordinator.
func HashAddition(key string, isDecrease bool) uint64 {
	if isDecrease {
		return ^HashKey(key)
	}
	return HashKey(key)
}
