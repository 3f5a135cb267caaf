package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/kv"
)

// followFlags are the flags of a continuous backup.
type followFlags struct {
	isEnabled              bool
	metricsAddress         string
	maxBytes               int64
	copyInterval, keepTime time.Duration
}

func (f *followFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.isEnabled, "follow", false, "then add every change, and a restore point each second, until interrupted; resumes the backup in LOCATION")
	flags.StringVar(&f.metricsAddress, "metrics", "", "with --follow: serve the lag at http://`HOST:PORT`/metrics")
	flags.Int64Var(&f.maxBytes, "max-bytes", kv.DefaultFeedMaxBytes, "with --follow, for a new backup: "+maxFeedBytesUsage)
	flags.DurationVar(&f.copyInterval, "copy-interval", backup.DefaultCopyInterval, "with --follow: longest time between two full copies")
	flags.DurationVar(&f.keepTime, "keep", backup.DefaultKeepTime, "with --follow: age of a restore point above which its files may be deleted")
}

func (f *followFlags) validateFlags(command *cobra.Command) error {
	if !f.isEnabled && slices.ContainsFunc([]string{"copy-interval", "keep", "metrics", "max-bytes"}, command.Flags().Changed) {
		return errors.New("--copy-interval, --keep, --metrics and --max-bytes need --follow")
	}
	if f.copyInterval < time.Second || f.keepTime < time.Second {
		return fmt.Errorf("--copy-interval is %v and --keep is %v, expected at least 1s", f.copyInterval, f.keepTime)
	}
	if f.maxBytes < 1 {
		return fmt.Errorf("--max-bytes is %d, expected at least 1", f.maxBytes)
	}
	return nil
}

// followBackup returns nil when the command is interrupted.
func (f *followFlags) followBackup(command *cobra.Command, config *clusterfile.Config, location backup.Location, copyOptions backup.Options, stopProgress func()) error {
	var lastPoint atomic.Pointer[backup.RestorePoint]
	if f.metricsAddress != "" {
		stopServer, err := serveBackupLag(f.metricsAddress, &lastPoint)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		defer stopServer()
	}
	log := command.ErrOrStderr()
	var feedName string
	reportFirstPoint := sync.OnceFunc(func() {
		stopProgress()
		fmt.Fprintf(log, "Following the cluster through feed %s.\n", feedName)
	})
	err := backup.Follow(command.Context(), config, location, backup.FollowOptions{
		Options: copyOptions, MaxBytes: f.maxBytes, CopyInterval: f.copyInterval, KeepTime: f.keepTime,
		OnNewCopy: func(reason string) { fmt.Fprintf(log, "Taking a new full copy: %s.\n", reason) },
		OnStart:   func(name string) { feedName = name },
		OnRetry:   func(cause error) { fmt.Fprintf(log, "Retrying: %v\n", cause) },
		OnFileChange: func(cause error) {
			lastPoint.Store(nil)
			fmt.Fprintf(log, "Verifying the backup: %v.\n", cause)
		},
		OnRestorePoint: func(point backup.RestorePoint) {
			lastPoint.Store(&point)
			reportFirstPoint()
		},
	})
	switch {
	case errors.Is(err, kv.ErrFeedExpired):
		return fmt.Errorf("the changes during the full copy exceeded --max-bytes %d on one shard; repeat the command with a higher limit", f.maxBytes)
	case errors.Is(err, kv.ErrFeedNotFound):
		return fmt.Errorf("the backup cannot continue, so start another in a new location; its restore points stay valid: %w", err)
	case !errors.Is(err, context.Canceled):
		return err
	}
	fmt.Fprintf(log, "Stopped. The cluster retains the changes until the same command resumes, or until 'puckett feed delete %s'.\n", feedName)
	return nil
}

// serveBackupLag serves one gauge, which is infinite while lastPoint is nil.
func serveBackupLag(address string, lastPoint *atomic.Pointer[backup.RestorePoint]) (stopServer func(), _ error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(backup.NewLagCollector(func() (time.Time, bool) {
		if point := lastPoint.Load(); point != nil {
			return point.Start, true
		}
		return time.Time{}, true
	}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // A scraper notices a server that has failed.
	return func() { _ = server.Close() }, nil
}
