package runner

import (
	"encoding/json"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The significant digits of a stream's histograms, and of those of one second.
const (
	totalDigitCount  = 3
	secondDigitCount = 2
)

// latencyHistogram counts latencies in microseconds. The zero value is empty and uses no memory.
type latencyHistogram struct{ counts *hdrhistogram.Histogram }

func (h *latencyHistogram) addLatencies(latency time.Duration, count int64, digitCount int) {
	const maxLatency = 2 * time.Hour
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, maxLatency.Microseconds(), digitCount)
	}
	_ = h.counts.RecordValues(min(latency, maxLatency).Microseconds(), count) // It fails only above the maximum.
}

// merge adds the latencies of other, which must not be used afterwards.
func (h *latencyHistogram) mergeHistogram(other latencyHistogram) {
	if h.counts == nil {
		h.counts = other.counts
	} else if other.counts != nil {
		h.counts.Merge(other.counts)
	}
}

func (h *latencyHistogram) getCount() int64 {
	if h.counts == nil {
		return 0
	}
	return h.counts.TotalCount()
}

func (h *latencyHistogram) getPercentile(percentile float64) time.Duration {
	if h.counts == nil {
		return 0
	}
	return time.Duration(h.counts.ValueAtPercentile(percentile)) * time.Microsecond
}

// encodedHistogram maps the highest latency of each non-empty bucket, in microseconds, to its count.
type encodedHistogram struct {
	DigitCount int             `json:"digit_count"`
	Counts     map[int64]int64 `json:"counts"`
}

// MarshalJSON implements json.Marshaler.
func (h latencyHistogram) MarshalJSON() ([]byte, error) {
	encoded := encodedHistogram{Counts: map[int64]int64{}}
	if h.counts != nil {
		encoded.DigitCount = int(h.counts.SignificantFigures())
		for _, bucket := range h.counts.Distribution() {
			if bucket.Count > 0 {
				encoded.Counts[bucket.To] = bucket.Count
			}
		}
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *latencyHistogram) UnmarshalJSON(data []byte) error {
	var encoded encodedHistogram
	err := json.Unmarshal(data, &encoded)
	for microseconds, count := range encoded.Counts {
		h.addLatencies(time.Duration(microseconds)*time.Microsecond, count, min(encoded.DigitCount, totalDigitCount))
	}
	return err
}
