package report

import "fmt"

// Holds counts the committed holds of a run by their end.
type Holds struct {
	Confirmed       int64 `json:"confirmed"`
	Released        int64 `json:"released"`
	Expired         int64 `json:"expired"`
	FailedReversals int64 `json:"failed_reversals"`
	// MaxExpiryDelayMS is the longest time from a hold's deadline to the start of the attempt that
	// returned its seats. It is nil if no hold expired, or if the nodes' clocks may differ.
	MaxExpiryDelayMS *float64 `json:"max_expiry_delay_ms"`
}

// Add merges other into h.
func (h *Holds) Add(other Holds) {
	h.Confirmed += other.Confirmed
	h.Released += other.Released
	h.Expired += other.Expired
	h.FailedReversals += other.FailedReversals
	if other.MaxExpiryDelayMS != nil {
		h.AddExpiryDelay(*other.MaxExpiryDelayMS)
	}
}

// AddExpiryDelay includes a measured delay in MaxExpiryDelayMS.
func (h *Holds) AddExpiryDelay(delayMS float64) {
	if h.MaxExpiryDelayMS == nil || delayMS > *h.MaxExpiryDelayMS {
		h.MaxExpiryDelayMS = new(delayMS)
	}
}

// String returns the figures in one line.
func (h *Holds) String() string {
	text := fmt.Sprintf("%d confirmed, %d released, %d expired, %d failed reversals", h.Confirmed, h.Released, h.Expired, h.FailedReversals)
	if h.MaxExpiryDelayMS != nil {
		text += fmt.Sprintf("; the latest expiry began %.0f ms after its deadline", *h.MaxExpiryDelayMS)
	} else if h.Expired > 0 {
		text += "; the expiry delay was not measured, because the nodes' clocks may differ"
	}
	return text
}
