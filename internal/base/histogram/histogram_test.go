package histogram

import (
	"testing"
	"time"
)

func TestQuantileIsWithinBucket(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Microsecond, time.Millisecond, 37 * time.Millisecond, 5 * time.Second} {
		var latency Latency
		latency.RecordDuration(duration)
		if actual := latency.GetQuantile(0.5); actual < duration*2/3 || actual > duration*3/2 {
			t.Errorf("median of %v is %v, expected within a factor of 1.5", duration, actual)
		}
	}
}

func TestQuantileAtLimits(t *testing.T) {
	var latency Latency
	if actual := latency.GetQuantile(0.99); actual != 0 {
		t.Errorf("quantile of an empty histogram is %v, expected 0", actual)
	}
	latency.RecordDuration(time.Hour)
	if actual, expected := latency.GetQuantile(0.99), GetUpperBound(BucketCount-2); actual != expected {
		t.Errorf("quantile above the last bound is %v, expected %v", actual, expected)
	}
}

func TestAddIncreaseCountsOnlyNewDurations(t *testing.T) {
	var current, actual, expected Latency
	current.RecordDuration(time.Second)
	previous := current
	current.RecordDuration(time.Millisecond)
	expected.RecordDuration(time.Millisecond)
	if actual.AddIncrease(&previous, &current); actual != expected {
		t.Errorf("increase is %+v, expected %+v", actual, expected)
	}
}

func TestBucketIncludesItsUpperBound(t *testing.T) {
	for bucket, bound := range upperBounds {
		if atBound, aboveBound := findBucket(bound), findBucket(bound+1); atBound != bucket || aboveBound != bucket+1 {
			t.Errorf("buckets at and above %v are %d and %d, expected %d and %d", bound, atBound, aboveBound, bucket, bucket+1)
		}
	}
}
