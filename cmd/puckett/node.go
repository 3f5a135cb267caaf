package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/clusterfile"
	"github.com/puckett-rail/puckett/internal/monitor"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/wire"
)

const forceRejoinTimeout = 10 * time.Second

// nodeFlags select one node of a cluster.
type nodeFlags struct{ clusterPath, id string }

func (f *nodeFlags) load() (*clusterfile.Config, wire.Address, error) {
	if f.clusterPath == "" || f.id == "" {
		return nil, 0, errors.New("both --cluster FILE and --id SHARD.REPLICA are required")
	}
	config, err := clusterfile.Load(f.clusterPath)
	if err != nil {
		return nil, 0, err
	}
	address, err := config.ParseNodeID(f.id)
	return config, address, err
}

func newNodeCommand() *cobra.Command {
	var flags nodeFlags
	var config node.Config
	var useJSON bool
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one replica in the foreground",
		Long: `Run one replica in the foreground, and log to standard error.

On SIGTERM the node hands over leadership, finishes its HTTP calls and exits. A node whose data
directory is empty, outdated or corrupt copies the data from its peers by itself.`,
		Example: "  puckett node --cluster /var/lib/puckett/cluster.yaml --id 0.1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Cluster, config.Self, err = flags.load(); err != nil {
				return err
			}
			var handler slog.Handler = slog.NewTextHandler(command.ErrOrStderr(), nil)
			if useJSON {
				handler = slog.NewJSONHandler(command.ErrOrStderr(), nil)
			}
			config.Logger = slog.New(handler).With("node", config.Self.String())
			return node.Run(command.Context(), config)
		},
	}
	command.PersistentFlags().StringVar(&flags.clusterPath, "cluster", os.Getenv(clusterfile.PathVariable), "cluster `FILE`")
	command.PersistentFlags().StringVar(&flags.id, "id", "", "the node, as `SHARD.REPLICA`")
	command.Flags().BoolVar(&config.EnableFaultInjection, "enable-fault-injection", false,
		"let an administrator inject network, disk and clock faults (test clusters only)")
	command.Flags().BoolVar(&useJSON, "log-json", false, "log JSON objects instead of key=value lines")
	command.AddCommand(newForceRejoinCommand(&flags))
	return command
}

func newForceRejoinCommand(flags *nodeFlags) *cobra.Command {
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "force-rejoin",
		Short: "Make a running node that waits for an absent peer trust its own disk",
		Long: `Make a running node that waits for an absent peer trust its own disk.

After a reboot a node cannot tell its disk from an older copy, so it waits for both of its peers.
Starting the absent peer, even with an empty disk, is always the safer remedy. If this node's disk
is in fact outdated, commits that only the absent peer still holds are lost.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, address, err := flags.load()
			if err != nil {
				return err
			}
			if !acceptsDataLoss {
				return fmt.Errorf("force-rejoin loses commits if the disk of node %v is outdated; confirm with --accept-data-loss", address)
			}
			credentials, err := config.LoadClientCredentials()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), forceRejoinTimeout)
			defer cancel()
			if err := monitor.New(config, credentials).GetClient(address).ForceRejoin(ctx); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "node %v now trusts its disk\n", address)
			return nil
		},
	}
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm that an outdated disk may lose commits")
	return command
}
