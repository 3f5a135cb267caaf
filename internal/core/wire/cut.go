package wire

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

// IsCut reports whether the method belongs to the cut protocol.
func (m Method) IsCut() bool { return m >= MethodCutArm && m <= MethodCutClose }

// GetRequiredRole returns the lowest role that may send the request.
func (q *Request) GetRequiredRole() Role {
	if q.Method.IsCut() && IsReaderCut(q.CutTimestamp) {
		return RoleRead
	}
	if q.Method == MethodFeedRead && !q.Feed.HasOutcomes {
		return RoleRead
	}
	if q.Method == MethodFeedAcknowledge && !q.Feed.HasOutcomes || q.Method == MethodFetch && q.Lock == LockExclusive {
		return RoleWrite
	}
	return q.Method.GetRequiredRole()
}
