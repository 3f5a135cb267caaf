package backup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestVerySlowShardLeavesSelectableRestorePoints(t *testing.T) {
	t.Parallel()
	source, directory := clustertest.Start(t, 2), t.TempDir()
	startFollower(t, source.GetConfig(), directory)
	waitForPoint(t, directory)
	setShardDelay(t, source, 600*time.Millisecond)
	until := time.Now().Add(2 * time.Second)
	time.Sleep(5 * time.Second)
	setShardDelay(t, source, 0)
	waitForPoint(t, directory)
	opened, err := backup.OpenAt(t.Context(), backup.Location{Path: directory}, until)
	if !errors.Is(err, backup.ErrGap) {
		requireNoError(t, err)
		opened.Close()
	}
	knownbug.ExpectFailure(t, "A very slow shard causes a gap in a continuous backup", err)
}
