package wire

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// Code classifies a Response.
type Code uint8

// The codes. A request answered with any code but CodeOK, CodeUnknown, CodeEarlyRedirect and CodeLoading had no effect.
const (
	// CodeOK carries the method's results.
	CodeOK Code = iota
	// CodeRefused sets Outcome.Refusal, and for a commit Outcome.AttemptCount. The caller reruns a
	// read or Transact after RefusalConflict, retries with backoff after RefusalUnavailable, and
	// reports the other reasons.
	CodeRefused
	// CodeUnknown means that the leader stepped down after it proposed a decision.
	CodeUnknown
	// CodeMismatch carries the Outcome that the ID recorded for other operations.
	CodeMismatch
	// CodeNotLeader sets Leader, which may be NoLeader, and Term.
	CodeNotLeader
	// CodeRedirect asks the caller to resend the commit to Shard with IsPinned. It may set AdditionHash.
	CodeRedirect
	// CodeEarlyRedirect asks the same, but this copy of the commit may take effect until CodeRedirect follows.
	CodeEarlyRedirect
	// CodeInvalid sets Message.
	CodeInvalid
	// CodeDenied means that the connection's role is too low for the method.
	CodeDenied
	// CodeDefer asks the caller to release the locks of its fetch, and to repeat it with a new priority
	// at the next multiple of GroupInterval on its wall clock. A read-only caller may take a barrier read instead.
	CodeDefer
	// CodeLoading is not final. It tells the caller that its commit waits in a long queue for the disk, or for units.
	CodeLoading
	// CodeCutClosed means that a reader's cut has been closed or has expired.
	CodeCutClosed
	// CodeIDExpired means that the transaction ID has no outcome on record, and can no longer get one.
	CodeIDExpired
)

// Response answers the Request with the same ID. Fetched and Bounds follow the order of Request.Keys.
type Response struct {
	Method Method
	Code   Code
	ID     uint64

	Outcome kv.Outcome
	// IsCongested marks the answer to a commit that waited long in the leader's queue.
	IsCongested bool
	Timestamp   uint64
	// DeferralTimeout is how long the leader would defer a decision for the barrier that the request has armed.
	DeferralTimeout time.Duration
	Fetched         []lock.FetchedRow
	Bounds          []kv.Bounds
	StoredRows      []StoredRow
	// NextKey is the StartKey of the next page, or empty after the last.
	NextKey string
	// Feed is set exactly for CodeOK and a feed method.
	Feed *FeedResponse

	Leader        int
	Term          uint64
	Shard         keyspace.ShardID
	Message       string
	GroupInterval time.Duration
	// AdditionHash is the HashAddition of the addition that has to wait for units on Shard, or 0.
	AdditionHash uint64
}

func (m Method) armsBarrier() bool {
	return m == MethodBarrierArm || m == MethodBarrierReadArm || m == MethodCutArm
}

func (p *Response) hasOutcome() bool {
	isOutcomeMethod := p.Method == MethodCommit || p.Method == MethodResolve || p.Method == MethodGetOutcome
	return p.Code == CodeRefused || p.Code == CodeMismatch || p.Code == CodeOK && isOutcomeMethod
}

// Append appends the encoded response to buffer.
func (p *Response) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, byte(KindResponse), byte(p.Method), byte(p.Code)), p.ID)
	switch {
	case p.hasOutcome():
		buffer = codec.AppendFlags(append(buffer, byte(p.Outcome.Refusal)), p.Outcome.IsDuplicate, p.Outcome.IsRerun, p.IsCongested, p.Outcome.Hold != nil)
		if hold := p.Outcome.Hold; hold != nil {
			buffer = codec.AppendUint(format.AppendHoldStatus(buffer, hold), hold.EndTimestamp)
		}
		if p.Code == CodeRefused {
			buffer = appendTimeout(buffer, p.Outcome.RetryAfter)
		}
		return format.AppendOutcome(codec.AppendCount(buffer, p.Outcome.AttemptCount), &p.Outcome)
	case p.Code != CodeOK || p.Method == MethodProbe:
		buffer = codec.AppendUint(codec.AppendCount(buffer, p.Leader-NoLeader), p.Term)
		buffer = codec.AppendBytes(codec.AppendUint(buffer, uint64(p.Shard)), p.Message)
		return codec.AppendUint(appendTimeout(buffer, p.GroupInterval), p.AdditionHash)
	case p.Method.IsFeed():
		return p.Feed.appendTo(buffer)
	case p.Method == MethodBounds:
		return codec.AppendList(buffer, p.Bounds, appendBounds)
	case p.Method.armsBarrier():
		return appendTimeout(codec.AppendUint(buffer, p.Timestamp), p.DeferralTimeout)
	}
	buffer = codec.AppendUint(buffer, p.Timestamp)
	buffer = codec.AppendList(buffer, p.Fetched, appendFetchedRow)
	buffer = codec.AppendList(buffer, p.StoredRows, appendStoredRow)
	return codec.AppendBytes(buffer, p.NextKey)
}

// Decode overwrites the response with payload, reusing the capacity of its slices.
func (p *Response) Decode(payload []byte) error {
	*p = Response{Fetched: pool.ResetSlice(p.Fetched), Bounds: p.Bounds[:0], StoredRows: pool.ResetSlice(p.StoredRows)}
	r := codec.NewReader(payload)
	if Kind(r.ReadUint8()) != KindResponse {
		r.Fail()
	}
	p.Method, p.Code, p.ID = Method(r.ReadUint8()), Code(r.ReadUint8()), r.ReadUint()
	switch {
	case p.hasOutcome():
		p.Outcome.Refusal = kv.RefusalReason(r.ReadUint8())
		var hasHold bool
		if r.ReadFlags(&p.Outcome.IsDuplicate, &p.Outcome.IsRerun, &p.IsCongested, &hasHold); hasHold {
			p.Outcome.Hold = format.ReadHoldStatus(&r)
			p.Outcome.Hold.EndTimestamp = r.ReadUint()
		}
		if p.Code == CodeRefused {
			p.Outcome.RetryAfter = readTimeout(&r)
		}
		p.Outcome.AttemptCount = int(r.ReadUint())
		format.ReadOutcome(&r, &p.Outcome)
	case p.Code != CodeOK || p.Method == MethodProbe:
		p.Leader, p.Term = r.ReadBounded(keyspace.ReplicaCount)+NoLeader, r.ReadUint()
		p.Shard, p.Message = keyspace.ShardID(r.ReadBounded(keyspace.SlotCount-1)), r.ReadString()
		p.GroupInterval, p.AdditionHash = readTimeout(&r), r.ReadUint()
	case p.Method.IsFeed():
		p.Feed = readFeedResponse(&r)
	case p.Method == MethodBounds:
		p.Bounds = codec.Resize(p.Bounds, r.ReadBounded(kv.MaxOperationCount))
		for index := range p.Bounds {
			bounds := &p.Bounds[index]
			r.ReadFlags(&bounds.MayBeCounter, &bounds.MayBeMissing)
			bounds.Lowest, bounds.Highest, bounds.Timestamp = r.ReadInt(), r.ReadInt(), r.ReadUint()
		}
	case p.Method.armsBarrier():
		p.Timestamp, p.DeferralTimeout = r.ReadUint(), readTimeout(&r)
	default:
		p.decodeRows(&r)
	}
	return r.Finish()
}

func (p *Response) decodeRows(r *codec.Reader) {
	p.Timestamp = r.ReadUint()
	p.Fetched = codec.Resize(p.Fetched, r.ReadBounded(kv.MaxOperationCount))
	for index := range p.Fetched {
		fetched := &p.Fetched[index]
		format.ReadRow(r, &fetched.Row)
		fetched.Token, fetched.ContentionScore = format.ReadReadSetToken(r), r.ReadUint()
		r.ReadFlags(&fetched.IsLocked)
	}
	p.StoredRows = readStoredRows(r, p.StoredRows)
	p.NextKey = r.ReadString()
}

func appendBounds(buffer []byte, bounds *kv.Bounds) []byte {
	buffer = codec.AppendFlags(buffer, bounds.MayBeCounter, bounds.MayBeMissing)
	return codec.AppendUint(codec.AppendInt(codec.AppendInt(buffer, bounds.Lowest), bounds.Highest), bounds.Timestamp)
}

func appendFetchedRow(buffer []byte, fetched *lock.FetchedRow) []byte {
	buffer = format.AppendReadSetToken(format.AppendRow(buffer, &fetched.Row), fetched.Token)
	return codec.AppendFlags(codec.AppendUint(buffer, fetched.ContentionScore), fetched.IsLocked)
}

func appendStoredRow(buffer []byte, row *StoredRow) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, row.Key), row.Value)
}

func readStoredRows(r *codec.Reader, rows []StoredRow) []StoredRow {
	rows = codec.Resize(rows, r.ReadBounded(kv.MaxScanRowCount))
	for index := range rows {
		rows[index] = StoredRow{Key: r.ReadString(), Value: r.ReadBytes()}
	}
	return rows
}

func appendKey(buffer []byte, key *string) []byte { return codec.AppendBytes(buffer, *key) }
