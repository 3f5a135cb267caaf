package runner

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// controlPrefix starts the keys of the rows through which runs and generators coordinate.
	controlPrefix = "tester/"
	// runKey holds the number of the latest run. It marks the cluster as a test cluster.
	runKey = controlPrefix + "run"
	// runIDKey holds the random ID of the latest run. Unlike the number, it differs between clusters.
	runIDKey = controlPrefix + "run-id"

	rendezvousPollInterval = 20 * time.Millisecond
	// rendezvousTimeout limits the wait for other generators, which may include a load.
	rendezvousTimeout = 15 * time.Minute
)

// The barriers of a run.
const (
	barrierStart = "start"
	barrierEnd   = "end"
)

// rendezvous coordinates the generators of one run through rows in the cluster under test. Each
// generator g > 0 writes an arrival row with a random token. Generator 0 waits for all of them, and
// then writes one release row per token, which holds the run number.
type rendezvous struct {
	client    *client.Client
	generator workload.Partition
	// number and runID are set by claimRunNumber in generator 0, and by the first barrier in the others.
	number workload.RunNumber
	runID  string
}

// claimRunNumber gives generator 0 the next run number. It refuses a cluster that holds other data,
// because the load would overwrite its rows.
func (z *rendezvous) claimRunNumber(ctx context.Context) error {
	result, err := z.client.Read(ctx, runKey)
	if err != nil {
		return fmt.Errorf("read %s: %w", runKey, err)
	}
	if row := result.Rows[0]; row.Exists() {
		if row.Counter >= workload.MaxRunNumber {
			return fmt.Errorf("the cluster has served %d runs, which is the limit: create a new cluster", row.Counter+1)
		}
		z.number = workload.RunNumber(row.Counter + 1)
	} else if err := z.checkClusterIsEmpty(ctx); err != nil {
		return err
	}
	z.runID = rand.Text()
	operations := []kv.Operation{kv.PutCounter(runKey, int64(z.number), 0, workload.MaxRunNumber), kv.Put(runIDKey, []byte(z.runID))}
	// An aborted run may have left arrival rows. A live generator writes its row again.
	for index := 1; index < z.generator.Count; index++ {
		operations = append(operations, kv.Delete(formatArrivalKey(barrierStart, index)), kv.Delete(formatArrivalKey(barrierEnd, index)))
	}
	return z.commitOperations(ctx, operations...)
}

func (z *rendezvous) checkClusterIsEmpty(ctx context.Context) error {
	request := client.ScanRequest{Limit: z.generator.Count}
	for {
		page, err := z.client.Scan(ctx, request)
		if err != nil {
			return fmt.Errorf("check that the cluster is empty: %w", err)
		}
		for _, entry := range page.Entries {
			if !strings.HasPrefix(entry.Key, controlPrefix) {
				return fmt.Errorf("the cluster has rows that no earlier run wrote, such as %q: a run overwrites data, so it needs an empty cluster", entry.Key)
			}
		}
		if request.StartAfter = page.NextStartAfter; request.StartAfter == "" {
			return nil
		}
	}
}

func formatArrivalKey(barrier string, generatorIndex int) string {
	return controlPrefix + barrier + "/" + strconv.Itoa(generatorIndex)
}

func formatReleaseKey(token []byte) string { return controlPrefix + "release/" + string(token) }

// passBarrier returns once all generators have called it.
func (z *rendezvous) passBarrier(ctx context.Context, barrier string) error {
	if z.generator.Count == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rendezvousTimeout)
	defer cancel()
	token := []byte(rand.Text())
	err := retry.RunUntilSuccess(ctx, rendezvousPollInterval, func() error {
		if z.generator.Index == 0 {
			return z.releaseGenerators(ctx, barrier)
		}
		return z.checkRelease(ctx, barrier, token)
	})
	if err != nil {
		return fmt.Errorf("wait for the other generators at the %s of the streams: %w", barrier, err)
	}
	return nil
}

func (z *rendezvous) releaseGenerators(ctx context.Context, barrier string) error {
	var keys []string
	for index := 1; index < z.generator.Count; index++ {
		keys = append(keys, formatArrivalKey(barrier, index))
	}
	result, err := z.client.Read(ctx, keys...)
	if err != nil {
		return err
	}
	var operations []kv.Operation
	for index, row := range result.Rows {
		if !row.Exists() {
			return fmt.Errorf("generator %d has not arrived", index+1)
		}
		operations = append(operations, kv.Delete(keys[index]), kv.PutCounter(formatReleaseKey(row.Value), int64(z.number), 0, workload.MaxRunNumber))
	}
	return z.commitOperations(ctx, operations...)
}

func (z *rendezvous) checkRelease(ctx context.Context, barrier string, token []byte) error {
	arrivalKey := formatArrivalKey(barrier, z.generator.Index)
	result, err := z.client.Read(ctx, formatReleaseKey(token), arrivalKey, runIDKey)
	if err != nil {
		return err
	}
	if release := result.Rows[0]; release.Exists() {
		z.number, z.runID = workload.RunNumber(release.Counter), string(result.Rows[2].Value)
		return nil
	}
	if !bytes.Equal(result.Rows[1].Value, token) {
		err = z.commitOperations(ctx, kv.Put(arrivalKey, token))
	}
	return cmp.Or(err, errors.New("generator 0 has not released the barrier"))
}

// commitOperations retries with one transaction ID until the operations have committed.
func (z *rendezvous) commitOperations(ctx context.Context, operations ...kv.Operation) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	transactionID := controlPrefix + rand.Text()
	var callErr error
	err := retry.RunUntilSuccess(ctx, rendezvousPollInterval, func() error {
		var outcome kv.Outcome
		if outcome, callErr = z.client.Commit(ctx, transactionID, operations...); callErr == nil && outcome.Status != kv.StatusCommitted {
			return fmt.Errorf("status is %v", outcome.Status)
		}
		return nil
	})
	if err := cmp.Or(callErr, err); err != nil {
		return fmt.Errorf("write %s: %w", operations[0].Key, err)
	}
	return nil
}
