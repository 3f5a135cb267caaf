package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

func newClusterFinalizeCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "finalize DIR",
		Short: "End an upgrade: activate this build's format on all nodes, after which no earlier build starts",
		Long: "Run this once, on any machine with an admin token, after all nodes run this build. It changes nothing unless\n" +
			"every node answers and supports the format. It cannot be undone. If it is interrupted, repeat it.",
		Args: requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout is %v, expected a positive duration", timeout)
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := finalizeCluster(ctx, arguments[0]); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Format %d is active on all nodes.\n", format.CurrentVersion)
			return nil
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "longest wait for all shards to use the format")
	return command
}

func finalizeCluster(ctx context.Context, directory string) error {
	if agent.IsManaged(directory) {
		managed, err := agent.OpenCluster(directory)
		if err != nil {
			return err
		}
		return managed.FinalizeFormat(ctx, format.CurrentVersion)
	}
	nodes, err := openMonitor(directory)
	if err != nil {
		return err
	}
	nodes.RefreshPlacement(ctx)
	if _, err := nodes.CheckTopology(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := cluster.FinalizeFormat(ctx, format.CurrentVersion, nodes); err != nil {
		return err
	}
	// The first check passes while no shard has a leader.
	_, err = nodes.CheckTopology(ctx)
	return err
}
