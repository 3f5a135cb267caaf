package clusterfile

import (
	"os"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

func TestRecoveryEpochsOnlyRiseAndAreValidated(t *testing.T) {
	config, err := New(t.TempDir(), Layout{ShardCount: 2})
	for index, recoveryEpoch := range []format.RecoveryEpoch{7, 9, 3} {
		if err == nil {
			config, err = config.RaiseRecoveryEpoch(keyspace.ShardID(index%2), recoveryEpoch)
		}
	}
	if err != nil || config.Save() != nil || config.SaveRecoveryEpoch(1, 12) != nil || config.SaveRecoveryEpoch(1, 10) != nil {
		t.Fatalf("cannot record the histories: %v", err)
	}
	for shard, expected := range []format.RecoveryEpoch{7, 12} {
		if actual, err := config.Reload().LoadRecoveryEpoch(keyspace.ShardID(shard)); err != nil || actual != expected {
			t.Errorf("shard %d has history %d with error %v, expected %d", shard, actual, err, expected)
		}
	}
	content, err := os.ReadFile(config.Path)
	if err != nil || os.WriteFile(config.getRecoveryEpochPath(1), []byte("x"), publicFileMode) != nil {
		t.Fatalf("cannot change the files: %v", err)
	}
	if _, err := config.LoadRecoveryEpoch(1); err == nil {
		t.Error("a history file without a number was accepted")
	}
	for _, entry := range []string{"2: 9", "1: 67108864"} {
		if _, err := parseConfig(config.Path, []byte(strings.Replace(string(content), "1: 9\n", entry+"\n", 1))); err == nil || !strings.Contains(err.Error(), "histories has") {
			t.Errorf("entry %q has error %v, expected one that names histories", entry, err)
		}
	}
}
