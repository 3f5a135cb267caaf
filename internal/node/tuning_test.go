package node

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn"
)

func TestParseTuningSetsEachKindOfSwitch(t *testing.T) {
	actual, err := ParseTuning(map[string]string{
		"concurrency": "locking", "max_pace": "3ms", "disable_aio": "true", "memory_bytes": "1048576",
	})
	var expected Tuning
	expected.Txn.Concurrency, expected.Pacing.MaxPace = txn.ConcurrencyLocking, 3*time.Millisecond
	expected.Log.DisableAIO, expected.Storage.MemoryBytes = true, 1<<20
	if err != nil || actual != expected {
		t.Errorf("tuning %+v and error %v, expected %+v", actual, err, expected)
	}
}

func TestParseTuningNamesBadSwitch(t *testing.T) {
	for name, value := range map[string]string{
		"max_paces": "1ms", "max_pace": "3", "election_timeout": "-1s", "disable_aio": "maybe",
		"segment_bytes": "-1", "memory_bytes": "1", "concurrency": "pessimistic",
	} {
		if _, err := ParseTuning(map[string]string{name: value}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s=%s: error %v, expected one that names the switch", name, value, err)
		}
	}
}

func FuzzParseTuning(f *testing.F) {
	for name := range new(Tuning).getFields() {
		f.Add(name, "1")
	}
	f.Fuzz(func(t *testing.T, name, value string) {
		if tuning, err := ParseTuning(map[string]string{name: value}); err != nil && tuning != (Tuning{}) {
			t.Errorf("%s=%s: tuning %+v together with error %v", name, value, tuning, err)
		}
	})
}
