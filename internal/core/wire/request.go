package wire

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
)

// MaxTimeout is the longest time for which a node keeps a request.
const MaxTimeout = time.Hour

// Body has the arguments of one method. It is a pointer to one of this package's types named after a method.
// It names only keys of the receiver's shard, except in a CommitRequest.
type Body interface {
	GetMethod() Method
	codeFields(c *coder)
}

// roleSelector is a Body whose arguments decide the required role.
type roleSelector interface{ getRole() Role }

// auditedBody is a Body of a method with MethodDescriptor.IsAudited.
type auditedBody interface{ getAuditAction() string }

// Request is a call from a client to one node: a header, which is the same for all methods, and a Body.
type Request struct {
	// ID is repeated in the Response.
	ID uint64
	// Timeout is the time left until the caller's deadline. It has millisecond resolution.
	Timeout time.Duration
	// MinTimestamp advances the shard's clock before the request runs. A value far above every
	// shard's clock is refused.
	MinTimestamp uint64
	// Owner identifies the call to which locks, a barrier or a cut belong. A probe and a bounds request have none.
	Owner lock.Owner
	// Epoch is that of the map from which the caller has listed the shards of its call. See NeedsEpoch.
	Epoch keyspace.MembershipEpoch
	// ClusterID is not encoded. It is XORed into the Version.ClusterID of each version check, so a
	// node decodes 0 there exactly if the version was read from the cluster with this ID.
	ClusterID uint64

	Body Body

	// Decode reuses these bodies, so that the two frequent methods need no allocation.
	decodedCommit *CommitRequest
	decodedBounds *BoundsRequest
}

// GetMethod returns the method of Body.
func (q *Request) GetMethod() Method { return q.Body.GetMethod() }

// GetRequiredRole returns the lowest role that may send the request.
func (q *Request) GetRequiredRole() Role {
	switch body := q.Body.(type) {
	case CutBody:
		if IsReaderCut(body.GetCutTimestamp()) {
			return RoleRead
		}
	case roleSelector:
		return body.getRole()
	}
	return q.GetMethod().GetDescriptor().Role
}

// CheckFormat fails if the method or an operation of the request needs a later format than version.
func (q *Request) CheckFormat(version format.Version) error {
	const advice = "and the cluster has version %d; finalize its upgrade first"
	if method := q.GetMethod(); !version.Supports(method.GetDescriptor().Feature) {
		return fmt.Errorf("%v needs format version %d, "+advice, method, method.GetDescriptor().Feature, version)
	}
	if commit, isCommit := q.Body.(*CommitRequest); isCommit {
		for index := range commit.Operations {
			if kind := commit.Operations[index].Kind; !version.Supports(format.GetOperationFeature(kind)) {
				return fmt.Errorf("operations[%d]: %v needs format version %d, "+advice, index, kind, format.GetOperationFeature(kind), version)
			}
		}
	}
	return nil
}

// GetAuditAction returns the text that the audit log records for the request, or "".
func (q *Request) GetAuditAction() string {
	if body, isAudited := q.Body.(auditedBody); isAudited {
		return body.getAuditAction()
	}
	return ""
}

// Append appends the encoded request to buffer. Body escapes to the heap, so a frequent caller reuses one.
func (q *Request) Append(buffer []byte) []byte {
	c := coder{buffer: buffer, clusterID: q.ClusterID}
	q.appendHeader(&c, q.GetMethod())
	q.codeBody(&c)
	return c.buffer
}

func (q *Request) appendHeader(c *coder, method Method) {
	if q.Epoch != 0 {
		method |= epochFlag
	}
	c.buffer = append(c.buffer, byte(KindRequest), byte(method))
	q.codeHeader(c, method)
}

func appendZeroHeader(buffer []byte, method Method) []byte {
	c := coder{buffer: buffer}
	new(Request).appendHeader(&c, method)
	return c.buffer
}

// Decode overwrites the request with payload. The body of a commit or bounds request is valid until the next
// call. After an error, ID is set if payload has one.
func (q *Request) Decode(payload []byte) error {
	*q = Request{decodedCommit: q.decodedCommit, decodedBounds: q.decodedBounds}
	c := coder{isDecoding: true, reader: codec.NewReader(payload)}
	kind, flaggedMethod := Kind(c.reader.ReadUint8()), Method(c.reader.ReadUint8())
	switch method := flaggedMethod &^ epochFlag; {
	case kind != KindRequest:
		return codec.ErrMalformed
	case method == MethodCommit:
		q.Body = reuseBody(&q.decodedCommit)
	case method == MethodBounds:
		q.Body = reuseBody(&q.decodedBounds)
	default:
		if q.Body = method.NewBody(); q.Body == nil {
			q.ID = c.reader.ReadUint()
			return fmt.Errorf("this node does not support method %d", uint8(method))
		}
	}
	q.codeHeader(&c, flaggedMethod)
	q.codeBody(&c)
	if commit, isCommit := q.Body.(*CommitRequest); isCommit && c.reader.HasFailed() {
		return commit.describeFailure()
	}
	return c.reader.Finish()
}

func reuseBody[T any](body **T) *T {
	if *body == nil {
		*body = new(T)
	}
	return *body
}

func (q *Request) codeHeader(c *coder, flaggedMethod Method) {
	c.codeUint(&q.ID)
	c.codeTimeout(&q.Timeout)
	c.codeUint(&q.MinTimestamp)
	if !(flaggedMethod &^ epochFlag).GetDescriptor().omitsOwner {
		c.codeOwner(&q.Owner)
	}
	if flaggedMethod&epochFlag != 0 {
		codePositive(c, &q.Epoch)
	}
}

func (q *Request) codeBody(c *coder) {
	// A call through the interface moves its coder to the heap, which the frequent methods avoid.
	switch body := q.Body.(type) {
	case *CommitRequest:
		body.codeFields(c)
	case *EncodedCommit:
		body.codeFields(c)
	case *BoundsRequest:
		body.codeFields(c)
	default:
		heapCoder := *c
		body.codeFields(&heapCoder)
		*c = heapCoder
	}
}
