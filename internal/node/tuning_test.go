package node

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn"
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
	fileTuning := map[string]string{"concurrency": "optimistic", "disable_in_doubt_refusal": "true", "max_pace": "3ms"}
	if tuning, err := ParseTuning(fileTuning, nil); err != nil || tuning != (Tuning{}) {
		t.Errorf("existing file: tuning %+v and error %v, expected the defaults", tuning, err)
	}
	if err := CheckNewTuning(fileTuning); err == nil || !strings.Contains(err.Error(), "concurrency") {
		t.Errorf("new file: error %v, expected one that names the test option", err)
	}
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
			if _, err := ParseTuning(map[string]string{name: value}, nil); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestEscrowBlocksAreOffUnlessTheirSwitchIsFalse(t *testing.T) {
	for value, expected := range map[string]bool{"true": false, "false": true} {
		if tuning, err := ParseTuning(map[string]string{"disable_escrow_blocks": value}, nil); err != nil || bool(tuning.Txn.AllowsEscrowBlocks) != expected {
			t.Errorf("disable_escrow_blocks=%s gives %+v and error %v, expected AllowsEscrowBlocks %v", value, tuning.Txn, err, expected)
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
	if err := CheckNewTuning(defaults); err != nil {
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
