package history

// PastOrderViolation is a wrong row or outcome of a past order. Those are too many to record, so their readers compare them.
type PastOrderViolation struct {
	// Kind is that of the record that the observation would have: KindCommit, KindRead or KindFinalRow.
	Kind    Kind   `json:"kind"`
	Summary string `json:"summary"`
}

// AddPastOrderViolation records a violation, which makes the verdict fail.
func (h *History) AddPastOrderViolation(violation PastOrderViolation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.Metadata.PastOrderViolations) < maxViolationCount {
		h.Metadata.PastOrderViolations = append(h.Metadata.PastOrderViolations, violation)
	}
}
