package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

func newClusterForceRejoinCommand() *cobra.Command {
	const timeout = time.Minute
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "force-rejoin DIR SHARD.REPLICA",
		Short: "Make a node that waits for a dead peer continue without it",
		Long: "After a reboot a node needs both of its peers to prove that its disk is current, unless one was excluded before.\n" +
			"A node that has excluded one peer needs the other to readmit it. This command ends either wait.\n" +
			"Committed transactions that only the absent peer has are lost, and this shard's part of every feed expires. If that peer returns with\n" +
			"such transactions, it moves its files to corrupt/ and copies the shard again.",
		Args: requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if !acceptsDataLoss {
				return errors.New("committed transactions can be lost if the node's disk is not current; confirm with --accept-data-loss")
			}
			config, err := clusterfile.Load(arguments[0])
			if err != nil {
				return err
			}
			node, err := config.ParseNodeID(arguments[1])
			if err != nil {
				return err
			}
			supervisor, err := newSupervisor(command, config, cluster.Options{})
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			result, err := supervisor.ForceRejoin(ctx, node)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Node %v now trusts its disk. Its shard's part of every feed expires.\n", node)
			if result.RecordError != nil {
				fmt.Fprintf(command.ErrOrStderr(), "Cannot record the shard's new history in %s: %v\n"+
					"Add 'histories: {%d: %d}' to the source of that file, such as its ConfigMap, and keep the entries of other shards.\n"+
					"Until then, the loss of this node's disk can lose later commits.\n", config.Path, result.RecordError, node.GetShard(), result.RecoveryEpoch)
				return nil
			}
			fmt.Fprintf(command.OutOrStdout(), "%s records the shard's new history, so give any new machine this copy of it.\n", config.Path)
			return nil
		},
	}
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm the risk")
	return command
}
