package exchange

const (
	// maxPartialBytes is the limit of a PartialBudget. A single call may exceed it.
	maxPartialBytes = 64 << 20
	// smallPartialBytes is the size up to which a call is never refused, so that large reads cannot exclude small ones.
	smallPartialBytes = 8 << 10
)

// PartialBudget counts the results that calls keep while they wait for other shards. No call waits for it, and the
// only call that has any of it is never refused.
type PartialBudget struct{ byteCount int }

// RetainBytes follows each AcceptResponse, with the size of the results that the response added. It sets Err if the call
// is incomplete and exceeds budget. If it returns false, the call has failed and must discard all its results.
func (c *ResponseCounter) RetainBytes(budget *PartialBudget, addedBytes int) (isRetained bool) {
	if c.ExceedsBudget(budget, addedBytes) {
		c.Err = ErrOverloaded
	}
	c.partialBytes, budget.byteCount = c.partialBytes+addedBytes, budget.byteCount+addedBytes
	if c.Err != nil || c.RemainingCount == 0 {
		c.ReleaseBytes(budget)
	}
	return c.Err == nil
}

// ExceedsBudget reports whether RetainBytes would refuse the call.
func (c *ResponseCounter) ExceedsBudget(budget *PartialBudget, addedBytes int) bool {
	partialBytes := c.partialBytes + addedBytes
	return c.Err == nil && c.RemainingCount > 0 && partialBytes > smallPartialBytes && budget.byteCount+addedBytes > max(maxPartialBytes, partialBytes)
}

// ReleaseBytes returns the call's bytes to budget.
func (c *ResponseCounter) ReleaseBytes(budget *PartialBudget) {
	budget.byteCount -= c.partialBytes
	c.partialBytes = 0
}
