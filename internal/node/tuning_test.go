package node

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

func TestParseTuningSetsEachKindOfSwitch(t *testing.T) {
	actual, err := ParseTuning(map[string]string{
		"election_timeout": "3ms", "disable_aio": "true", "memory_bytes": "1048576",
	}, map[string]string{"concurrency": "locking"})
	var expected Tuning
	expected.Txn.Concurrency, expected.Replica.ElectionTimeout = txn.ConcurrencyLocking, 3*time.Millisecond
	expected.Log.DisableAIO, expected.Storage.MemoryBytes = true, 1<<20
	if err != nil || actual != expected {
		t.Errorf("tuning %+v and error %v, expected %+v", actual, err, expected)
	}
}

func TestParseTuningNamesBadSwitch(t *testing.T) {
	for name, value := range map[string]string{
		"max_paces": "1ms", "heartbeat_interval": "3", "election_timeout": "-1s", "disable_aio": "maybe",
		"segment_bytes": "-1", "memory_bytes": "1", "concurrency": "pessimistic", "commit_rounds": "3",
	} {
		if _, err := ParseTuning(SplitTuning(map[string]string{name: value})); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s=%s: error %v, expected one that names the switch", name, value, err)
		}
	}
}

func TestClusterFileCannotSetTestOptions(t *testing.T) {
	if _, err := ParseTuning(map[string]string{"concurrency": "optimistic"}, nil); err == nil || !strings.Contains(err.Error(), "test options [concurrency]") {
		t.Errorf("error %v, expected one that names the test option", err)
	}
}

// parseReleasedTuning returns the tuning of a cluster file of the formats 1 to 4 that sets one switch.
func parseReleasedTuning(t *testing.T, name, value string) Tuning {
	t.Helper()
	content, err := os.ReadFile("testdata/format-1/cluster.yaml")
	path := filepath.Join(t.TempDir(), clusterfile.FileName)
	if err = errors.Join(err, os.WriteFile(path, fmt.Appendf(content, "tuning: {%s: %q}\n", name, value), 0o600)); err != nil {
		t.Fatal(err)
	}
	config, err := clusterfile.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	tuning, err := ParseTuning(config.Tuning, nil)
	if err != nil {
		t.Errorf("%s=%s: %v", name, value, err)
	}
	return tuning
}

func TestEveryReleasedSwitchIsAccepted(t *testing.T) {
	for value, names := range map[string]string{
		"locking": "concurrency",
		"2":       "commit_rounds",
		"24h":     "erasure_time outcome_retention",
		"true": `disable_aio disable_early_handoff disable_in_doubt_refusal disable_pacing disable_read_groups
			disable_escrow_blocks disable_half_pace disable_snapshot_reads disable_relays three_eager_syncs use_goroutine_poller`,
		"1ms": "checkpoint_interval election_timeout heartbeat_interval lazy_append_interval max_pace pace_per_shard relay_interval",
		"1048576": `cached_log_bytes checkpoint_log_bytes max_proposals_in_flight memory_bytes message_bytes paces_per_proposal
			relay_count retained_log_bytes segment_bytes`,
	} {
		for name := range strings.FieldsSeq(names) {
			parseReleasedTuning(t, name, value)
		}
	}
}

func TestOperationsPageListsEverySwitch(t *testing.T) {
	page, err := os.ReadFile("../../docs/operations.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## Tuning\n")
	section, _, _ = strings.Cut(section, "\n## ")
	defaults := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\| `(\\w+)`").FindAllStringSubmatch(section, -1) {
		defaults[row[1]] = row[2]
	}
	documented, expected := slices.Sorted(maps.Keys(defaults)), slices.Sorted(maps.Keys(new(Tuning).getFields(switchTag)))
	if !slices.Equal(documented, expected) {
		t.Errorf("the page lists %v, expected %v", documented, expected)
	}
	if _, err := ParseTuning(defaults, nil); err != nil {
		t.Errorf("documented defaults: %v", err)
	}
}

func FuzzParseTuning(f *testing.F) {
	for name := range new(Tuning).getFields(switchTag) {
		f.Add(name, "1")
	}
	f.Fuzz(func(t *testing.T, name, value string) {
		if tuning, err := ParseTuning(SplitTuning(map[string]string{name: value})); err != nil && tuning != (Tuning{}) {
			t.Errorf("%s=%s: tuning %+v together with error %v", name, value, tuning, err)
		}
	})
}
