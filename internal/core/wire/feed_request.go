package wire

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// FeedID identifies a started feed.
type FeedID struct {
	Name  string
	Start uint64
	// HasOutcomes must be set for the feed of a continuous backup. The request then needs RoleAdmin.
	HasOutcomes bool
}

func (id *FeedID) codeFields(c *coder) {
	c.codeClonedString(&id.Name)
	c.codeUint(&id.Start)
	c.codeFlags(&id.HasOutcomes)
}

// selectRole returns the role of a request that needs userRole for a user's feed.
func (id *FeedID) selectRole(userRole Role) Role {
	if id.HasOutcomes {
		return RoleAdmin
	}
	return userRole
}

// FeedEpoch changes on a shard whenever a feed may have been deleted.
type FeedEpoch struct{ Term, DeletionCount uint64 }

func (e *FeedEpoch) codeFields(c *coder) {
	c.codeUint(&e.Term)
	c.codeUint(&e.DeletionCount)
}

func (c *coder) codeCheckpoint(checkpoint *format.FeedCheckpoint) {
	c.codeUint(&checkpoint.Timestamp)
	// The ID of a hold's expiry is longer than a client's.
	if c.codeClonedString(&checkpoint.TransactionID); c.isDecoding && len(checkpoint.TransactionID) > kv.MaxKeyBytes {
		c.reader.Fail()
	}
}

// FeedListRequest returns FeedResponse.List.
type FeedListRequest struct{}

// GetMethod implements Body.
func (*FeedListRequest) GetMethod() Method { return MethodFeedList }

func (*FeedListRequest) codeFields(*coder) {}

// FeedReadRequest returns FeedResponse.Page, with the entries after Checkpoint from Sequence on.
type FeedReadRequest struct {
	Feed       FeedID
	Checkpoint format.FeedCheckpoint
	// Sequence is 0, or the NextSequence of the previous page.
	Sequence uint64
}

// GetMethod implements Body.
func (*FeedReadRequest) GetMethod() Method { return MethodFeedRead }

func (q *FeedReadRequest) codeFields(c *coder) {
	q.Feed.codeFields(c)
	c.codeCheckpoint(&q.Checkpoint)
	c.codeUint(&q.Sequence)
}

func (q *FeedReadRequest) getRole() Role { return q.Feed.selectRole(RoleRead) }

// IsBacklogRead reports whether the request asks for the entries that any feed but a backup's still needs.
func (q *FeedReadRequest) IsBacklogRead() bool { return q.Feed.Name == "" && q.Feed.HasOutcomes }

// FeedAcknowledgeRequest lets the shard discard the feed's entries up to Checkpoint.
type FeedAcknowledgeRequest struct {
	Feed       FeedID
	Checkpoint format.FeedCheckpoint
}

// GetMethod implements Body.
func (*FeedAcknowledgeRequest) GetMethod() Method { return MethodFeedAcknowledge }

func (q *FeedAcknowledgeRequest) codeFields(c *coder) {
	q.Feed.codeFields(c)
	c.codeCheckpoint(&q.Checkpoint)
}

func (q *FeedAcknowledgeRequest) getRole() Role { return q.Feed.selectRole(RoleWrite) }

// FeedCreateRequest makes the shard record a feed, and returns FeedResponse.RecordingStart.
type FeedCreateRequest struct {
	// Definition has no state: only its kv.Feed and HasOutcomes count.
	Definition format.Feed
	// Epoch is that of the preceding FeedListRequest.
	Epoch FeedEpoch
}

// GetMethod implements Body.
func (*FeedCreateRequest) GetMethod() Method { return MethodFeedCreate }

func (q *FeedCreateRequest) codeFields(c *coder) {
	c.codeFeed(&q.Definition)
	q.Epoch.codeFields(c)
}

func (q *FeedCreateRequest) getAuditAction() string {
	return fmt.Sprintf("feed create %.*s", kv.MaxFeedNameBytes, q.Definition.Name)
}

// FeedStartRequest gives the feed with RecordingStart its Start, the highest of all shards, which is also MinTimestamp.
type FeedStartRequest struct {
	Feed           FeedID
	RecordingStart uint64
}

// GetMethod implements Body.
func (*FeedStartRequest) GetMethod() Method { return MethodFeedStart }

func (q *FeedStartRequest) codeFields(c *coder) {
	q.Feed.codeFields(c)
	c.codeUint(&q.RecordingStart)
}

// FeedDeleteRequest removes a feed unless its RecordingStart is above MaxRecordingStart. MinTimestamp is at least that.
type FeedDeleteRequest struct {
	Name string
	// MaxRecordingStart is 0 in a request that only changes the FeedEpoch.
	MaxRecordingStart uint64
}

// GetMethod implements Body.
func (*FeedDeleteRequest) GetMethod() Method { return MethodFeedDelete }

func (q *FeedDeleteRequest) codeFields(c *coder) {
	c.codeClonedString(&q.Name)
	c.codeUint(&q.MaxRecordingStart)
}

func (q *FeedDeleteRequest) getAuditAction() string {
	if q.MaxRecordingStart == 0 {
		return ""
	}
	return fmt.Sprintf("feed delete %.*s", kv.MaxFeedNameBytes, q.Name)
}
