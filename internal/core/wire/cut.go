package wire

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// ReaderCutFlag is set in the timestamp of a cut that the read role may open, read and close, and clear in
// that of a backup. The API calls a reader's cut a snapshot. See journal/snapshots.md.
const ReaderCutFlag = BarrierAlignment

// MaxReaderCutDistance is the distance above a shard's clock up to which a reader's cut needs none of the shard's
// budget for client timestamps.
const MaxReaderCutDistance = 1 << 24

// ReaderCutStep divides the distance by which a leader moves a reader's cut. The timestamp keeps its lower bits:
// ReaderCutFlag, and the random ones that distinguish concurrent cuts.
const ReaderCutStep = MaxReaderCutDistance / 4

// IsReaderCut reports whether the cut with this timestamp is a reader's.
func IsReaderCut(timestamp uint64) bool { return timestamp&ReaderCutFlag != 0 }

// CutBody is a Body that names a cut.
type CutBody interface {
	Body
	GetCutTimestamp() uint64
}

// CutArmRequest begins the owner's barrier on all keys, and returns CutTimestamp, which must be above the shard's clock, as its
// Threshold. The leader defers its decisions above that for up to DeferralTimeout, which has millisecond resolution.
// The barrier takes three rounds, each accepted by all shards before the next begins: this one, BarrierAdvanceRequest and
// BarrierReleaseRequest. None of them may be sent twice. A ReleaseRequest abandons the barrier.
//
// The leader also preserves the rows as of that timestamp. A cut reads the clocks, runs a barrier at one value far
// above them all, and ends with a CutCaptureRequest. After a refusal the cut must be closed and begun again.
type CutArmRequest struct {
	CutTimestamp    uint64
	DeferralTimeout time.Duration
	// IsMovable, which only a reader's cut may set, makes a leader whose clock has passed CutTimestamp return a higher
	// threshold. The cut then takes the timestamp of the BarrierAdvanceRequest.
	IsMovable bool
	// ShardMap says which shard's view has each slot. nil is the initial map. A shard that owns other slots answers CodeWrongShard.
	ShardMap *keyspace.Map
}

// GetMethod implements Body.
func (*CutArmRequest) GetMethod() Method { return MethodCutArm }

// GetCutTimestamp implements CutBody.
func (q *CutArmRequest) GetCutTimestamp() uint64 { return q.CutTimestamp }

func (q *CutArmRequest) codeFields(c *coder) {
	c.codeUint(&q.CutTimestamp)
	c.codeTimeout(&q.DeferralTimeout)
	c.codeOptionalMap(&q.IsMovable, &q.ShardMap)
}

// CutCaptureRequest opens the cut on all replicas once every transaction that can commit at or below it has been applied.
type CutCaptureRequest struct{ CutTimestamp uint64 }

// GetMethod implements Body.
func (*CutCaptureRequest) GetMethod() Method { return MethodCutCapture }

// GetCutTimestamp implements CutBody.
func (q *CutCaptureRequest) GetCutTimestamp() uint64 { return q.CutTimestamp }

func (q *CutCaptureRequest) codeFields(c *coder) { c.codeUint(&q.CutTimestamp) }

func (q *CutCaptureRequest) getAuditAction() string {
	if IsReaderCut(q.CutTimestamp) {
		return ""
	}
	return "backup"
}

// CutScanRequest asks any replica for a page of an open cut, outcome rows included, and MinIDTime.
// RefusalConflict means that this replica has lost the cut, and RefusalInDoubt that the cut is either closed or not yet open there.
type CutScanRequest struct {
	CutTimestamp uint64
	// Page.Slots and Page.Prefix apply only to a reader's cut. The prefix may also be keyspace.ActiveHoldPrefix.
	Page ScanRequest
}

// GetMethod implements Body.
func (*CutScanRequest) GetMethod() Method { return MethodCutScan }

// GetCutTimestamp implements CutBody.
func (q *CutScanRequest) GetCutTimestamp() uint64 { return q.CutTimestamp }

func (q *CutScanRequest) codeFields(c *coder) {
	c.codeUint(&q.CutTimestamp)
	q.Page.codeFields(c)
}

// CutReadRequest asks any replica for the rows of Keys in an open cut, and returns them in Fetched.
type CutReadRequest struct {
	CutTimestamp uint64
	Keys         []string
}

// GetMethod implements Body.
func (*CutReadRequest) GetMethod() Method { return MethodCutRead }

// GetCutTimestamp implements CutBody.
func (q *CutReadRequest) GetCutTimestamp() uint64 { return q.CutTimestamp }

func (q *CutReadRequest) codeFields(c *coder) {
	c.codeUint(&q.CutTimestamp)
	c.codeKeys(&q.Keys)
}

// CutRenewRequest restarts the cut's idle timeout. CodeCutClosed means that the shard has no such open cut.
type CutRenewRequest struct{ CutTimestamp uint64 }

// GetMethod implements Body.
func (*CutRenewRequest) GetMethod() Method { return MethodCutRenew }

// GetCutTimestamp implements CutBody.
func (q *CutRenewRequest) GetCutTimestamp() uint64 { return q.CutTimestamp }

func (q *CutRenewRequest) codeFields(c *coder) { c.codeUint(&q.CutTimestamp) }

// CutCloseRequest discards the cut. With an owner, it does so only if that owner armed it.
// A follower sends it to its leader for an expired snapshot, and gets no response.
type CutCloseRequest struct{ CutTimestamp uint64 }

// GetMethod implements Body.
func (*CutCloseRequest) GetMethod() Method { return MethodCutClose }

// GetCutTimestamp implements CutBody.
func (q *CutCloseRequest) GetCutTimestamp() uint64 { return q.CutTimestamp }

func (q *CutCloseRequest) codeFields(c *coder) { c.codeUint(&q.CutTimestamp) }
