package wire

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
)

// Code classifies a Response.
type Code uint8

// The codes, whose numbers are part of the client protocol.
// A request answered with any code but CodeOK, CodeUnknown, CodeEarlyRedirect and CodeLoading had no effect.
const (
	// CodeOK carries the method's results.
	CodeOK Code = 0
	// CodeRefused sets Outcome.Refusal, and for a commit Outcome.AttemptCount. The caller reruns a
	// read or Transact after RefusalConflict, retries with backoff after RefusalUnavailable, and
	// reports the other reasons.
	CodeRefused Code = 1
	// CodeUnknown means that the leader stepped down after it proposed a decision.
	CodeUnknown Code = 2
	// CodeMismatch carries the Outcome that the ID recorded for other operations.
	CodeMismatch Code = 3
	// CodeNotLeader sets Leader, which may be NoLeader, and Term.
	CodeNotLeader Code = 4
	// CodeRedirect asks the caller to resend the commit to Shard with IsPinned. It may set AdditionHash.
	CodeRedirect Code = 5
	// CodeEarlyRedirect asks the same, but this copy of the commit may take effect until CodeRedirect follows.
	CodeEarlyRedirect Code = 6
	// CodeInvalid sets Message.
	CodeInvalid Code = 7
	// CodeDenied means that the connection's role is too low for the method.
	CodeDenied Code = 8
	// CodeDefer asks the caller to release the locks of its fetch, and to repeat it with a new priority
	// at the next multiple of GroupInterval on its wall clock. A read-only caller may take a barrier read instead.
	CodeDefer Code = 9
	// CodeLoading is not final. It tells the caller that its commit waits in a long queue for the disk, or for units.
	// A bulk commit also gets it when it waits for a lock, with BlockingKeyHash. Any other gets it with
	// UndecidedKeyHash after a quarter of its timeout, which says only that the request has arrived.
	CodeLoading Code = 10
	// CodeCutClosed means that a reader's cut has been closed or has expired.
	CodeCutClosed Code = 11
	// CodeIDExpired means that the transaction ID has no outcome on record, and can no longer get one. It may set HoldID.
	CodeIDExpired Code = 12
	// CodeWrongShard sets ShardMap. A slot of the request is elsewhere or is migrating, or Request.Epoch is out of date.
	CodeWrongShard Code = 13
)

// UndecidedKeyHash is a Response.BlockingKeyHash that names no key. See CodeLoading.
const UndecidedKeyHash = 1

// StoredRow is a key and value in the stored format. format.DecodeRow decodes the value of a client key,
// and format.DecodeOutcome that of a key with keyspace.OutcomePrefix.
type StoredRow = rowstore.Row

// Response answers the Request with the same ID. Its code and method select one of the groups of fields below.
type Response struct {
	Method Method
	Code   Code
	ID     uint64

	// These belong to layoutOutcome. IsCongested marks the answer to a commit that waited long in the leader's queue.
	Outcome     kv.Outcome
	IsCongested bool
	Stages      CommitStages

	// These belong to layoutRows. Timestamp is the shard's clock. Fetched follows the order of the request's keys.
	Timestamp uint64
	Fetched   []lock.FetchedRow

	// Bounds belongs to layoutBounds, and follows the order of the request's keys.
	Bounds []kv.Bounds

	// These belong to layoutPage. NextKey is the StartKey of the next page, or empty after the last. MinIDTime is
	// the shard's minimum ID time, below which a cut may lack outcomes.
	StoredRows []StoredRow
	NextKey    string
	MinIDTime  uint64

	// These belong to layoutWatch, with StoredRows. HasAllRows is false if those are only the changed rows.
	WatchPosition WatchPosition
	HasAllRows    bool

	// Threshold belongs to layoutBarrier. The leader defers the decisions above it.
	Threshold uint64

	// Feed is set exactly for layoutFeed.
	Feed *FeedResponse

	// These belong to layoutStatus.
	Leader        int
	Term          uint64
	Shard         keyspace.ShardID
	Message       string
	GroupInterval time.Duration
	// HoldID is set if the expired ID is not that of the transaction, but of a hold that it extends or ends.
	HoldID string
	// AdditionHash is the HashAddition of the addition that has to wait for units on Shard, or 0.
	AdditionHash uint64

	// ShardMap belongs to layoutMap. It is the argument of DecodeShardMap.
	ShardMap []byte

	// BlockingKeyHash belongs to layoutWait. It is the xxhash of the key that a bulk commit waits for, or 0 if that is unknown.
	BlockingKeyHash uint64
}

// responseLayout selects the fields of a Response that are encoded.
type responseLayout uint8

const (
	layoutEmpty responseLayout = iota
	layoutOutcome
	layoutRows
	layoutBounds
	layoutPage
	layoutWatch
	layoutBarrier
	layoutFeed
	layoutStatus
	layoutWait
	layoutMap
)

func (p *Response) getLayout() responseLayout {
	switch p.Code {
	case CodeOK:
		return p.Method.GetDescriptor().result
	case CodeRefused, CodeMismatch:
		return layoutOutcome
	case CodeLoading:
		return layoutWait
	case CodeWrongShard:
		return layoutMap
	default:
		return layoutStatus
	}
}

// Append appends the encoded response to buffer.
func (p *Response) Append(buffer []byte) []byte {
	c := coder{buffer: append(buffer, byte(KindResponse), byte(p.Method), byte(p.Code))}
	p.codeFields(&c)
	return c.buffer
}

// Decode overwrites the response with payload, reusing the capacity of its slices.
func (p *Response) Decode(payload []byte) error {
	*p = Response{Fetched: pool.ResetSlice(p.Fetched), Bounds: p.Bounds[:0], StoredRows: pool.ResetSlice(p.StoredRows)}
	c := coder{isDecoding: true, reader: codec.NewReader(payload)}
	if Kind(c.reader.ReadUint8()) != KindResponse {
		return codec.ErrMalformed
	}
	p.Method, p.Code = Method(c.reader.ReadUint8()), Code(c.reader.ReadUint8())
	p.codeFields(&c)
	return c.reader.Finish()
}

// PeekResponseID returns the ID of an encoded response, and 0 for any other message.
func PeekResponseID(payload []byte) uint64 {
	const idOffset = 3
	if len(payload) <= idOffset || Kind(payload[0]) != KindResponse {
		return 0
	}
	reader := codec.NewReader(payload[idOffset:])
	return reader.ReadUint()
}

func (p *Response) codeFields(c *coder) {
	c.codeUint(&p.ID)
	//exhaustive:enforce
	switch p.getLayout() {
	case layoutEmpty:
	case layoutOutcome:
		p.codeOutcome(c)
	case layoutRows:
		p.codeRows(c)
	case layoutBounds:
		p.codeBounds(c)
	case layoutPage:
		p.codePage(c)
	case layoutWatch:
		p.codeWatchedRows(c)
	case layoutBarrier:
		c.codeUint(&p.Threshold)
	case layoutFeed:
		if c.isDecoding {
			p.Feed = new(FeedResponse)
		}
		p.Feed.codeFields(c)
	case layoutStatus:
		p.codeStatus(c)
	case layoutWait:
		c.codeUint(&p.BlockingKeyHash)
	case layoutMap:
		c.codeBytes(&p.ShardMap)
	}
}

// codeOutcome is on the path of every commit, so it has no call for each field.
func (p *Response) codeOutcome(c *coder) {
	if c.isDecoding {
		p.readOutcome(&c.reader)
	} else {
		c.buffer = p.appendOutcome(c.buffer)
	}
}

func (p *Response) appendOutcome(buffer []byte) []byte {
	outcome, hasStages := &p.Outcome, p.Stages != CommitStages{}
	buffer = codec.AppendFlags(append(buffer, byte(outcome.Refusal)), outcome.IsDuplicate, outcome.IsRerun, p.IsCongested, outcome.Hold != nil, hasStages)
	if hasStages {
		buffer = p.Stages.appendTo(buffer)
	}
	if outcome.Hold != nil {
		buffer = codec.AppendUint(format.AppendHoldStatus(buffer, outcome.Hold), outcome.Hold.EndTimestamp)
	}
	if p.Code == CodeRefused {
		buffer = appendTimeout(buffer, outcome.RetryAfter)
	}
	return format.AppendOutcome(codec.AppendCount(buffer, outcome.AttemptCount), outcome)
}

func (p *Response) readOutcome(r *codec.Reader) {
	outcome, hasHold, hasStages := &p.Outcome, false, false
	outcome.Refusal = kv.RefusalReason(r.ReadUint8())
	if r.ReadFlags(&outcome.IsDuplicate, &outcome.IsRerun, &p.IsCongested, &hasHold, &hasStages); hasStages {
		p.Stages.readFrom(r)
	}
	if hasHold {
		outcome.Hold = format.ReadHoldStatus(r)
		outcome.Hold.EndTimestamp = r.ReadUint()
	}
	if p.Code == CodeRefused {
		outcome.RetryAfter = readTimeout(r)
	}
	outcome.AttemptCount = r.ReadBounded(math.MaxInt32)
	format.ReadOutcome(r, outcome)
}

func (p *Response) codeRows(c *coder) {
	c.codeUint(&p.Timestamp)
	for index := range codeLength(c, &p.Fetched, kv.MaxOperationCount) {
		fetched := &p.Fetched[index]
		c.codeRow(&fetched.Row)
		c.codeToken(&fetched.Token)
		c.codeUint(&fetched.ContentionScore)
		c.codeFlags(&fetched.IsLocked)
	}
}

func (p *Response) codeBounds(c *coder) {
	for index := range codeLength(c, &p.Bounds, kv.MaxOperationCount) {
		bounds := &p.Bounds[index]
		c.codeFlags(&bounds.MayBeCounter, &bounds.MayBeMissing)
		c.codeInt(&bounds.Lowest)
		c.codeInt(&bounds.Highest)
		c.codeUint(&bounds.Timestamp)
	}
}

func (p *Response) codeStoredRows(c *coder) {
	for index := range codeLength(c, &p.StoredRows, kv.MaxScanRowCount) {
		c.codeString(&p.StoredRows[index].Key)
		c.codeBytes(&p.StoredRows[index].Value)
	}
}

func (p *Response) codePage(c *coder) {
	p.codeStoredRows(c)
	c.codeString(&p.NextKey)
	c.codeUint(&p.MinIDTime)
}

func (p *Response) codeStatus(c *coder) {
	leaderNumber := p.Leader - NoLeader
	if codeBounded(c, &leaderNumber, keyspace.ReplicaCount); c.isDecoding {
		p.Leader = leaderNumber + NoLeader
	}
	c.codeUint(&p.Term)
	codeBounded(c, &p.Shard, keyspace.SlotCount-1)
	c.codeString(&p.Message)
	c.codeString(&p.HoldID)
	c.codeTimeout(&p.GroupInterval)
	c.codeUint(&p.AdditionHash)
}
