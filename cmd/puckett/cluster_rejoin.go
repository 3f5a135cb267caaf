package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

func newClusterForceRejoinCommand() *cobra.Command {
	const timeout = 10 * time.Second
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "force-rejoin DIR SHARD.REPLICA",
		Short: "Make a node that waits for a dead peer continue without it",
		Long: "After a reboot a node needs both of its peers to prove that its disk is current, unless one was excluded before.\n" +
			"A node that has excluded one peer needs the other to readmit it. This command ends either wait.\n" +
			"Committed transactions that only the absent peer has are lost.",
		Args: requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if !acceptsDataLoss {
				return errors.New("committed transactions can be lost if the node's disk is not current; confirm with --accept-data-loss")
			}
			clusterMonitor, err := openMonitor(arguments[0])
			if err != nil {
				return err
			}
			node, err := clusterMonitor.GetConfig().ParseNodeID(arguments[1])
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			clusterMonitor.RefreshPlacement(ctx)
			if err := clusterMonitor.CheckListening(ctx, node); err != nil {
				return err
			}
			if err := clusterMonitor.GetClient(node).ForceRejoin(ctx); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Node %v now trusts its disk.\n", node)
			return nil
		},
	}
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm the risk")
	return command
}
