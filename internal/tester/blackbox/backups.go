package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"strconv"
	"time"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

const (
	backupInterval     = 25 * time.Second
	restoredShardCount = 2
	// restoredOutcomeCount is about the number of IDs that a restored cluster is asked for.
	restoredOutcomeCount = 200
)

// backupSet takes backups during the load, and restores them after it.
type backupSet struct {
	*recorder
	executable                      executable
	clusterDirectory, workDirectory string
	completed                       []backup
}

type backup struct {
	// restoreArguments select the backup for `puckett restore`.
	restoreArguments []string
	// The backup must have the commits that ended before interval, and none that began after it.
	interval verify.Interval
}

func (b *backupSet) getContinuousPath() string { return filepath.Join(b.workDirectory, "continuous") }

// runContinuousBackup kills and resumes the backup in each backupInterval, until ctx ends.
func (b *backupSet) runContinuousBackup(ctx context.Context) error {
	for sleepFor(ctx, retryInterval) {
		processContext, cancel := context.WithTimeout(ctx, backupInterval)
		err := b.executable.runCommand(processContext, "backup", b.getContinuousPath(), "--follow", "--cluster", b.clusterDirectory)
		hasExited := processContext.Err() == nil
		if cancel(); hasExited {
			log.Printf("the continuous backup exited, and is resumed: %v", err)
		}
	}
	return nil
}

func (b *backupSet) waitForContinuousBackup(ctx context.Context) error {
	return retryStep(ctx, func() error { return b.executable.runCommand(ctx, "backup", b.getContinuousPath(), "--verify") })
}

// takeBackups runs until ctx ends. A backup may fail during a fault, and is then repeated.
func (b *backupSet) takeBackups(ctx context.Context) error {
	for number, pause := 0, backupInterval/5; sleepFor(ctx, pause); number++ {
		path, start := filepath.Join(b.workDirectory, fmt.Sprint("backup-", number)), b.getElapsed()
		if pause = time.Second; b.executable.runCommand(ctx, "backup", path, "--cluster", b.clusterDirectory) == nil {
			b.completed, pause = append(b.completed, backup{[]string{path}, b.getIntervalSince(start)}), backupInterval
		}
	}
	return nil
}

// recordRestores restores each backup, the last restore point, and the restore point of one time during the load.
func (b *backupSet) recordRestores(ctx context.Context, loadEnd time.Duration) (err error) {
	for _, completed := range append(b.completed, backup{[]string{b.getContinuousPath()}, b.getIntervalSince(0)}) {
		if err := b.recordRestore(ctx, completed); err != nil {
			return err
		}
	}
	// `puckett restore` refuses a time at which the backup had no restore points.
	for until := loadEnd / 2; until < loadEnd; until += time.Second {
		arguments := []string{b.getContinuousPath(), "--until", b.origin.Add(until).Format(time.RFC3339Nano)}
		if err = b.recordRestore(ctx, backup{arguments, verify.Interval{End: until}}); !errors.Is(err, errCreation) {
			break
		}
	}
	return err
}

func (b *backupSet) recordRestore(ctx context.Context, source backup) (err error) {
	directory := filepath.Join(b.workDirectory, fmt.Sprint("restored-", len(b.record.Observations)))
	arguments := append([]string{"restore", "--hosts", "127.0.0.1", "--shards", strconv.Itoa(restoredShardCount)}, source.restoreArguments...)
	restored, err := startLocalCluster(ctx, b.executable, directory, restoredShardCount, arguments...)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, restored.stopCluster(ctx)) }()
	nodes, err := openNodePool(ctx, directory)
	if err != nil {
		return err
	}
	defer nodes.closePool()
	o, err := b.readAllRows(ctx, nodes, verify.KindRestore)
	if err != nil {
		return fmt.Errorf("read the restore of %v: %w", source.restoreArguments, err)
	}
	o.Interval, o.Outcomes = source.interval, map[string]verify.Status{}
	// The run's name is an unused ID, so its outcome has the restore point.
	ids := []string{b.name}
	for index := 0; index < len(b.record.Transactions); index += 1 + len(b.record.Transactions)/restoredOutcomeCount {
		ids = append(ids, b.record.Transactions[index].ID)
	}
	for _, id := range ids {
		outcome, err := callUntilSuccess(ctx, nodes, storeClient.GetOutcome, &api.OutcomeRequest{TransactionId: id})
		if err != nil {
			return err
		}
		if o.Outcomes[id] = verify.Status(outcome.GetStatus().String()); outcome.GetRestorePoint() != nil {
			o.Start = max(o.Start, outcome.GetRestorePoint().AsTime().Sub(b.origin))
		} else if o.Outcomes[id] == verify.StatusNotFound {
			b.addMalformedAnswer("the restore of %v has no restore_point in the outcome of %q", source.restoreArguments, id)
		}
	}
	b.addObservation(o)
	log.Printf("restored %d orders: %v", len(o.Orders), o)
	return nil
}
