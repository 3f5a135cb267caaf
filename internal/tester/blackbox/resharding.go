package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

func (s *settings) parseShardCounts(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		count, err := strconv.Atoi(text)
		if err != nil || count < 2 {
			return fmt.Errorf("the shard count is %q, expected a number of at least 2", text)
		}
		s.shardCounts = append(s.shardCounts, count)
	}
	return nil
}

// startStoppedNodes repeats `cluster up` in a run with -reshard, whose command may hold the lock of a node that it deletes.
func (i *injector) startStoppedNodes(ctx context.Context) error {
	if len(i.settings.shardCounts) == 0 {
		return i.startNodes(ctx)
	}
	return retryStep(ctx, func() error { return i.startNodes(ctx) })
}

// reshardDuringFault injects kind into the shards that exist both before and after the change to shardCount.
// It kills every second `cluster reshard` at a random time, and repeats the command after the fault.
func (i *injector) reshardDuringFault(ctx context.Context, shardCount int, kind faultKind) error {
	log.Printf("%.1fs: reshard from %d to %d shards", i.recorder.getElapsed().Seconds(), i.shardCount, shardCount)
	reshard := func(ctx context.Context) error {
		return i.runClusterCommand(ctx, "reshard", "--shards", strconv.Itoa(shardCount))
	}
	// The commands of these faults and `cluster reshard` exclude each other.
	if kind.Name == "move" || kind.Name == "rolling-restart" {
		i.shardCount = shardCount
		return errors.Join(reshard(ctx), i.runFault(ctx, kind))
	}
	commandTimeout := recoveryTimeout
	if i.random.IntN(2) == 0 {
		commandTimeout = time.Duration(i.random.IntN(6000)) * time.Millisecond
	}
	commandContext, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return reshard(commandContext) })
	sleepFor(ctx, time.Duration(i.random.IntN(3000))*time.Millisecond)
	i.shardCount = min(i.shardCount, shardCount)
	err := i.runFault(ctx, kind)
	if commandErr := group.Wait(); commandErr != nil && err == nil {
		log.Printf("the command is repeated: %v", commandErr)
		err = reshard(ctx)
	}
	i.shardCount = shardCount
	return err
}
