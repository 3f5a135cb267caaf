// Command blackbox checks the documented promises through the API and the puckett command alone. It records
// what its clients send and receive while nodes fail, and has package verify check that record. It shares no
// logic with the store or with the checker of `puckett run`. See docs/tester.md.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

type settings struct {
	executable                               executable
	clusterDirectory, tuning, faults, replay string
	shardCount, actionRate, burstSize        int
	shardCounts                              []int
	recordPath                               string
	seed                                     uint64
	duration                                 time.Duration
}

func main() {
	var s settings
	flag.StringVar((*string)(&s.executable), "puckett", "puckett", "the binary under test")
	flag.StringVar(&s.clusterDirectory, "cluster", "", "`directory` of a running cluster, with its admin token; faults then come from outside")
	flag.IntVar(&s.shardCount, "shards", 4, "shards of the local cluster")
	flag.Func("reshard", "shard `counts`, such as 6,2,4, of which the local cluster changes to the next during each fault", s.parseShardCounts)
	flag.StringVar(&s.tuning, "tune", "", "tuning switches of the local cluster, as name=value,...")
	flag.StringVar(&s.faults, "faults", "", "regular `expression` that selects the faults of the local cluster (default: all)")
	flag.Uint64Var(&s.seed, "seed", 1, "seed of the requests and faults")
	flag.DurationVar(&s.duration, "duration", time.Minute, "least duration of the load, which also lasts until each selected fault has occurred")
	flag.IntVar(&s.actionRate, "rate", 400, "client actions a second, each of one or more calls")
	flag.IntVar(&s.burstSize, "burst", 10_000, "purchases in each overload burst")
	flag.StringVar(&s.recordPath, "record", "", "save the record to this `file`, also if the run passes")
	flag.StringVar(&s.replay, "check", "", "only check this record `file`")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, &s)
	stop()
	if err != nil {
		log.Fatal("failed: ", err)
	}
	log.Print("passed")
}

func runCommand(ctx context.Context, s *settings) error {
	if s.replay != "" {
		return checkRecordFile(s.replay)
	}
	if s.shardCount < 2 || s.actionRate < 1 || s.burstSize < 0 {
		return fmt.Errorf("-shards is %d, -rate is %d and -burst is %d, expected at least 2, 1 and 0", s.shardCount, s.actionRate, s.burstSize)
	}
	workDirectory, err := os.MkdirTemp("", "puckett-blackbox-")
	if err != nil {
		return err
	}
	record, err := recordRun(ctx, s, workDirectory)
	if record != nil {
		if err = errors.Join(err, checkRecord(record)); err != nil || s.recordPath != "" {
			err = errors.Join(err, writeRecordFile(cmp.Or(s.recordPath, filepath.Join(workDirectory, "record.json")), record))
		}
	}
	if err != nil {
		return fmt.Errorf("seed %d, whose files are kept in %s: %w", s.seed, workDirectory, err)
	}
	return os.RemoveAll(workDirectory)
}

func writeRecordFile(path string, record *verify.Record) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

func checkRecordFile(path string) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var record verify.Record
	if err := json.Unmarshal(encoded, &record); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return checkRecord(&record)
}

// requiredProperties are exercised by any run on a cluster that serves, with or without faults.
var requiredProperties = []verify.Property{
	verify.PropertyDurability, verify.PropertyDuplicates, verify.PropertyTrueRejections, verify.PropertyReads, verify.PropertyBounds,
	verify.PropertyScans, verify.PropertySnapshots, verify.PropertyHolds, verify.PropertyFeeds, verify.PropertyRestores, verify.PropertyDeletions,
	verify.PropertySelections, verify.PropertyWatches,
}

func checkRecord(record *verify.Record) error {
	answerCounts, observationCounts := map[verify.Status]int{}, map[verify.Kind]int{}
	for _, transaction := range record.Transactions {
		for _, call := range transaction.Calls {
			answerCounts[call.Status]++
		}
	}
	for _, observation := range record.Observations {
		observationCounts[observation.Kind]++
	}
	if count := observationCounts[verify.KindFinal]; count != 1 {
		return fmt.Errorf("the record has %d final states, expected 1", count)
	}
	result := verify.CheckRecord(record)
	fmt.Printf("%d transactions, %d faults\nanswers: %v\nobservations: %v\n%v", len(record.Transactions), len(record.Faults), answerCounts, observationCounts, result)
	if violated := result.ListViolated(); len(violated) > 0 {
		return fmt.Errorf("violated properties: %v", violated)
	}
	for _, property := range requiredProperties {
		if result[property] == nil {
			return fmt.Errorf("inconclusive: the record does not exercise the property %s", property)
		}
	}
	return nil
}
