package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/server"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

func newNodeCommand() *cobra.Command {
	var config node.Config
	var clusterPath, nodeID string
	var logOptions logfile.Options
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one replica in the foreground",
		Long: `Run one replica in the foreground, and log to standard error.

On SIGTERM the node hands over leadership, finishes its HTTP calls and exits. A node whose data
directory is empty, outdated or corrupt copies the data from its peers by itself. It exits with
status 3 if it runs on a host of the cluster, and its replica is on another.`,
		Example: "  puckett node --cluster /var/lib/puckett/cluster.yaml --id 0.1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := cluster.RecordOwnPID(); err != nil {
				return err
			}
			return runWithLog(logOptions, func(logger *slog.Logger) (err error) {
				if clusterPath == "" || nodeID == "" {
					return errors.New("both --cluster FILE and --id SHARD.REPLICA are required")
				}
				if config.Cluster, err = clusterfile.Load(clusterPath); err != nil {
					return err
				}
				if config.Self, err = config.Cluster.ParseNodeID(nodeID); err != nil {
					return err
				}
				config.Logger, config.BuildVersion = logger.With("node", config.Self.String()), getVersion()
				return node.Run(command.Context(), config)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterPath, "cluster", os.Getenv(clusterfile.PathVariable), "cluster `FILE` or its directory")
	flags.StringVar(&nodeID, "id", "", "the node, as `SHARD.REPLICA`")
	flags.StringVar(&config.Host, "host", os.Getenv("PUCKETT_HOST"), "this machine's `HOST` in the cluster file; needed if that is not one of its addresses (default $PUCKETT_HOST)")
	flags.BoolVar(&config.InitializesDirectory, "initialize", os.Getenv(initializeVariable) == "true",
		"treat an empty data directory as that of a new cluster, not as lost data; only for a cluster's first start (default $PUCKETT_INITIALIZE)")
	flags.BoolVar(&config.FollowsRetirement, "follows-retirement", false,
		"start empty in place of a replica that its peers have retired, which then counts as no loss; only an agent may pass this")
	flags.BoolVar(&config.EnableFaultInjection, "enable-fault-injection", false,
		"let an administrator inject network, disk and clock faults (test clusters only)")
	flags.StringToStringVar(&config.TestOptions, "test-option", nil, "option that reproduces a failure, as name=value (test clusters only)")
	flags.StringVar(&logOptions.Path, "log-file", "", "append standard error to `FILE` and the audit log to FILE.audit*, and rotate them")
	addDrainTimeFlag(command, &config.DrainTime)
	flags.BoolVar(&logOptions.IsJSON, "log-json", false, logJSONUsage)
	return command
}

func addDrainTimeFlag(command *cobra.Command, drainTime *time.Duration) {
	command.Flags().DurationVar(drainTime, "drain-time", server.DefaultDrainTime,
		"how long to keep serving after SIGTERM while /readyz fails, if a load balancer has checked that in the last minute")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *drainTime < 0 {
			return fmt.Errorf("--drain-time is %v, expected at least 0s", *drainTime)
		}
		return nil
	}
}
