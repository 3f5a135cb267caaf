package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// recordRun returns a record if it has read the final state, even with an error.
func recordRun(ctx context.Context, s *settings, workDirectory string) (_ *verify.Record, err error) {
	directory := s.clusterDirectory
	var local *localCluster
	if directory == "" {
		directory = filepath.Join(workDirectory, "cluster")
		arguments := []string{"cluster", "init", "--tls", "--shards", strconv.Itoa(s.shardCount), "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3"}
		if s.tuning != "" {
			arguments = append(arguments, "--tune", s.tuning)
		}
		if local, err = startLocalCluster(ctx, s.executable, directory, slices.Max(append(s.shardCounts, s.shardCount)), arguments...); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, local.stopCluster(ctx)) }()
	}
	nodes, err := openNodePool(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer nodes.closePool()
	r := newRecorder(nodes)
	runFaults := func(ctx context.Context) error {
		sleepFor(ctx, s.duration)
		r.record.Faults = []verify.Fault{{Name: "external", Interval: r.getIntervalSince(0), MayChangeClocks: true}}
		return nil
	}
	if local != nil {
		runFaults = (&injector{localCluster: local, recorder: r, settings: s, shardCount: s.shardCount}).runFaults
	}
	return r.runPhases(ctx, s, &backupSet{recorder: r, executable: s.executable, clusterDirectory: directory, workDirectory: workDirectory}, runFaults)
}

// runInBackground calls run concurrently. The result cancels its context and returns its error.
func runInBackground(ctx context.Context, run func(context.Context) error) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error { return run(ctx) })
	return func() error {
		cancel()
		return group.Wait()
	}
}

func (r *recorder) runPhases(ctx context.Context, s *settings, backups *backupSet, runFaults func(context.Context) error) (*verify.Record, error) {
	feed := &feedConsumer{recorder: r}
	if err := feed.createFeed(ctx); err != nil {
		return nil, fmt.Errorf("create the feed: %w", err)
	}
	if err := r.createCounters(ctx); err != nil {
		return nil, fmt.Errorf("create the counters: %w", err)
	}
	stopFeed := runInBackground(ctx, func(ctx context.Context) error { return feed.readPartitions(ctx, false) })
	finishSeatMaps := r.startSeatMaps(ctx)
	stopContinuousBackup := runInBackground(ctx, backups.runContinuousBackup)
	err := backups.waitForContinuousBackup(ctx)
	if err == nil {
		log.Printf("the load starts, with keys below %s", r.prefix)
		stopBackups := runInBackground(ctx, backups.takeBackups)
		stopLoad := runInBackground(ctx, func(ctx context.Context) error { r.generateLoad(ctx, s); return nil })
		err = errors.Join(runFaults(ctx), stopLoad(), stopBackups())
		log.Print("the load has ended, and all faults must end now")
	}
	loadEnd := r.getElapsed()
	final, finalErr := r.recordFinalState(ctx)
	finishSeatMaps(final)
	if err = errors.Join(err, finalErr, stopFeed(), stopContinuousBackup()); finalErr != nil {
		return nil, err
	}
	drainContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = errors.Join(err, feed.readPartitions(drainContext, true), feed.deleteFeed(ctx))
	log.Print("restoring the backups")
	return &r.record, errors.Join(err, backups.recordRestores(ctx, loadEnd))
}

// sleepFor returns false if ctx has ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
