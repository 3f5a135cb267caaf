package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		// Without a function, cobra would accept a misspelled subcommand and exit with 0.
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func newClusterCommand() *cobra.Command {
	group := newCommandGroup("cluster", "Create, start, stop and inspect a cluster",
		newClusterInitCommand(),
		addShrinkRecovery(addManagedAction(newClusterUpCommand(), refuseManagedStart), cluster.NodeCredentials),
		newClusterDownCommand(),
		newClusterStatusCommand(),
		addShrinkRecovery(newClusterRestartCommand(), cluster.NodeCredentials),
		newClusterUpgradeCommand(),
		newClusterFinalizeCommand(),
		addShrinkRecovery(newClusterAddHostsCommand(), cluster.ClientCredentials),
		addShrinkRecovery(newClusterRemoveHostsCommand(), cluster.ClientCredentials),
		addShrinkRecovery(addManagedAction(newClusterCancelMovesCommand(), cancelManagedMoves), cluster.ClientCredentials),
		addShrinkRecovery(newClusterReshardCommand(), cluster.ClientCredentials),
		addShrinkRecovery(newClusterMigrateCommand(), cluster.ClientCredentials),
		addShrinkRecovery(newClusterReplaceHostCommand(), cluster.ClientCredentials),
		addShrinkRecovery(newClusterForceRejoinCommand(), cluster.ClientCredentials),
		newClusterEraseUnusedCommand(),
		newClusterTokenCommand(),
		newClusterCertificateCommand(),
		addShrinkRecovery(newClusterAdoptCommand(), cluster.ClientCredentials),
		newClusterInviteCommand(),
		newClusterSetCommand(),
		newClusterRecoverCatalogCommand(),
	)
	return group
}

// requireArguments checks that there is one argument for each word of the command's usage line.
// None may be empty, because an empty path would select the working directory.
func requireArguments(command *cobra.Command, arguments []string) error {
	names := strings.Fields(command.Use)[1:]
	usage := command.CommandPath() + " " + strings.Join(names, " ")
	if len(arguments) != len(names) {
		return fmt.Errorf("%d arguments, expected '%s'", len(arguments), usage)
	}
	if index := slices.Index(arguments, ""); index >= 0 {
		return fmt.Errorf("%s is empty, expected '%s'", names[index], usage)
	}
	return nil
}

func newClusterInitCommand() *cobra.Command {
	var layout clusterfile.Layout
	command := &cobra.Command{
		Use:   "init DIR",
		Short: "Write DIR/cluster.yaml, credentials and empty data directories",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := cluster.Initialize(arguments[0], layout)
			if err != nil {
				return err
			}
			printCreatedCluster(command.OutOrStdout(), config, arguments[0])
			return nil
		},
	}
	command.Flags().IntVar(&layout.ShardCount, "shards", 4, "number of shards, each with three nodes")
	addLayoutFlags(command, &layout)
	return command
}

func addLayoutFlags(command *cobra.Command, layout *clusterfile.Layout) {
	flags := command.Flags()
	flags.StringSliceVar(&layout.Hosts, "hosts", []string{clusterfile.DefaultHost}, "one host or a multiple of three; host i is in zone i mod 3")
	flags.IntVar(&layout.BasePort, "base-port", clusterfile.DefaultBasePort, "first port on each host; a node uses two")
	flags.BoolVar(&layout.ForceTLS, "tls", false, "use TLS and tokens even if all hosts are loopback")
	flags.StringToStringVar(&layout.Tuning, "tune", nil, "tuning switch as name=value")
	command.PreRunE = func(*cobra.Command, []string) error {
		// A Layout would take 0 for the default, where a user expects any free port.
		if layout.BasePort < 1 || layout.BasePort > math.MaxUint16 {
			return fmt.Errorf("--base-port is %d, expected 1 to %d", layout.BasePort, math.MaxUint16)
		}
		return nil
	}
}

func printCreatedCluster(output io.Writer, config *clusterfile.Config, directory string) {
	fmt.Fprintf(output, "Created cluster %v with %d shards (%d nodes) in %s\n", config.ClusterID, config.ShardCount, len(config.Nodes), config.Path)
	if config.IsSecure() {
		fmt.Fprintf(output, "Certificates and tokens: %s\n", config.CredentialsDirectory)
	}
	if len(config.GetHosts()) > 1 {
		fmt.Fprintf(output, "Copy %s, without credentials/ca-key.pem, to every host before the first start, and run on each:\n", directory)
	}
	fmt.Fprintf(output, "  puckett cluster up %s\n", directory)
}

func newSupervisor(command *cobra.Command, config *clusterfile.Config, options cluster.Options) (*cluster.Supervisor, error) {
	options.OnLockWait = func(lockPath string) {
		fmt.Fprintf(command.ErrOrStderr(), "Waiting for another cluster command, which holds %s. If that one waits for a node that is down, interrupt it, and repeat it afterwards.\n", lockPath)
	}
	return cluster.NewSupervisor(config, options)
}

// hostAction is the body of a command that works on the nodes of this machine.
type hostAction func(command *cobra.Command, supervisor *cluster.Supervisor, nodes cluster.LocalNodes) error

func newHostCommand(name, summary string, options *cluster.Options, action hostAction) *cobra.Command {
	var host string
	command := &cobra.Command{
		Use:   name + " DIR",
		Short: summary,
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := clusterfile.Load(arguments[0])
			if err != nil {
				return err
			}
			nodes, err := cluster.SelectLocalNodes(config, host)
			if err != nil {
				return err
			}
			supervisor, err := newSupervisor(command, config, *options)
			if err != nil {
				return err
			}
			return action(command, supervisor, nodes)
		},
	}
	command.Flags().StringVar(&host, "host", "", "host in the cluster file (default: those with an address of this machine)")
	return command
}

func addSupervisorFlags(command *cobra.Command, options *cluster.Options) {
	options.IsDetached, options.Credentials = true, cluster.NodeCredentials
	command.Flags().BoolVar(&options.EnableFaultInjection, "enable-fault-injection", false, "let 'puckett run --cluster' inject faults; never use it in production")
}

func newClusterUpCommand() *cobra.Command {
	var options cluster.Options
	var timeout time.Duration
	command := newHostCommand("up", "Start this host's nodes in the background, and wait until they serve", &options,
		func(command *cobra.Command, supervisor *cluster.Supervisor, nodes cluster.LocalNodes) error {
			return startHost(command, supervisor, nodes, timeout)
		})
	addSupervisorFlags(command, &options)
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "longest wait for the nodes to serve")
	return command
}

// startHost starts the nodes of the members even with an outdated cluster file, because their shards may need them. It then fails.
func startHost(command *cobra.Command, supervisor *cluster.Supervisor, nodes cluster.LocalNodes, timeout time.Duration) error {
	topology, topologyErr := supervisor.CheckTopology(command.Context())
	if errors.Is(topologyErr, clusterfile.ErrOutdated) && !errors.Is(topologyErr, clusterfile.ErrSupersedesMember) {
		// A shard can have been removed and added again.
		supervisor.RefreshPlacement(command.Context())
		nodes.Destinations, nodes.Instances = nil, slices.DeleteFunc(nodes.Instances, func(node wire.Address) bool {
			latest, memberCount := supervisor.GetConfig().FindNode(node), topology.GetShardCount()
			return memberCount > 0 && int(node.GetShard()) >= memberCount || latest == nil || latest.Generation > supervisor.GetInitialConfig().Nodes[node].Generation
		})
		return errors.Join(startLocalNodes(command, supervisor, nodes, timeout), topologyErr)
	} else if topologyErr != nil {
		return topologyErr
	}
	// A removed node can have the ports of an added one. But the logs that confirm its removal may need the nodes of this host.
	deletionErr := supervisor.DeleteHostNodes(command.Context(), nodes.Hosts)
	if deletionErr != nil && !errors.Is(deletionErr, monitor.ErrRemovalUnconfirmed) {
		return deletionErr
	}
	if err := startLocalNodes(command, supervisor, nodes, timeout); err != nil {
		return errors.Join(err, deletionErr)
	}
	if deletionErr != nil {
		deletionErr = supervisor.DeleteHostNodes(command.Context(), nodes.Hosts)
	}
	if errors.Is(deletionErr, monitor.ErrRemovalUnconfirmed) {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %v; repeat this command once all shards serve.\n", deletionErr)
	} else if deletionErr != nil {
		return deletionErr
	}
	if topology != nil && topology.GetShardCount() == 0 {
		_, topologyErr = supervisor.CheckTopology(command.Context())
	}
	return topologyErr
}

func startLocalNodes(command *cobra.Command, supervisor *cluster.Supervisor, nodes cluster.LocalNodes, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	if err := supervisor.StartDestinations(ctx, supervisor.GetConfig(), nodes.Destinations); err != nil {
		return err
	}
	if len(nodes.Destinations) > 0 {
		fmt.Fprintf(command.OutOrStdout(), "%d nodes are running as the destinations of moves.\n", len(nodes.Destinations))
	}
	instances, err := supervisor.ExcludeBlockedNewNodes(nodes.Instances)
	if len(instances) == 0 {
		return err
	}
	return errors.Join(startInstances(ctx, command.OutOrStdout(), supervisor, instances), err)
}

func startInstances(ctx context.Context, output io.Writer, supervisor *cluster.Supervisor, nodes []wire.Address) error {
	initialConfig, initialCount := supervisor.GetInitialConfig(), len(nodes)
	absentHosts, err := supervisor.StartHostNodes(ctx, nodes)
	if err != nil {
		return err
	}
	config := supervisor.GetConfig()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(address wire.Address) bool {
		instance := config.FindNode(address)
		return instance == nil || supervisor.HasMoved(address) || instance.Location != initialConfig.Nodes[address].Location
	})
	if movedCount := initialCount - len(nodes); movedCount > 0 {
		fmt.Fprintf(output, "%d nodes have moved to other hosts or been replaced or removed, and no longer run here.\n", movedCount)
	}
	if len(nodes) == 0 {
		return nil
	}
	if len(absentHosts) > 0 {
		fmt.Fprintf(output, "%d nodes are running, and will serve once these hosts are up: %s\n", len(nodes), strings.Join(absentHosts, ", "))
	} else {
		fmt.Fprintf(output, "%d nodes are serving.\n", len(nodes))
	}
	fmt.Fprintf(output, "API and dashboard: %s\n", config.FormatURL(config.FindSeed(config.Nodes[nodes[0]].Host).HTTPAddress))
	fmt.Fprintf(output, "For client commands: export %s=%s\n", clusterfile.PathVariable, config.Path)
	return nil
}

func newClusterDownCommand() *cobra.Command {
	command := newHostCommand("down", "Stop this host's nodes; their data stays", &cluster.Options{Credentials: cluster.NoCredentials},
		func(command *cobra.Command, supervisor *cluster.Supervisor, nodes cluster.LocalNodes) error {
			destinationCount, destinationErr := supervisor.StopDestinations(command.Context(), nodes.Destinations)
			instanceCount, err := supervisor.StopHostNodes(command.Context(), nodes.Instances)
			unlistedNames, unlistedErr := supervisor.StopUnlistedProcesses(nodes)
			for _, name := range unlistedNames {
				fmt.Fprintf(command.ErrOrStderr(), "Stopped node %s, which the cluster file does not list for this host.\n", name)
			}
			if err = errors.Join(destinationErr, err, unlistedErr); err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Stopped %d nodes.\n", destinationCount+instanceCount)
			}
			return err
		})
	stopUnmanagedHost := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if agent.IsManaged(arguments[0]) {
			return stopManagedHost(command, arguments[0])
		}
		return stopUnmanagedHost(command, arguments)
	}
	return command
}

func newClusterRestartCommand() *cobra.Command {
	var options cluster.Options
	var restartOptions cluster.RestartOptions
	command := newHostCommand("restart", "Restart this host's nodes in batches, while every shard keeps serving", &options,
		func(command *cobra.Command, supervisor *cluster.Supervisor, nodes cluster.LocalNodes) error {
			restartOptions.OnProgress = func(restartedCount int) {
				fmt.Fprintf(command.OutOrStdout(), "Restarted %d of %d nodes.\n", restartedCount, len(nodes.Instances))
			}
			return supervisor.RestartRolling(command.Context(), nodes.Instances, restartOptions)
		})
	addSupervisorFlags(command, &options)
	command.Flags().IntVar(&restartOptions.BatchSize, "batch-size", 8, "nodes that are down at once, each of another shard")
	command.Flags().DurationVar(&restartOptions.Timeout, "timeout", 2*time.Minute, "longest wait for the replicas of one batch")
	return addManagedAction(command, func(command *cobra.Command, managed *agent.Cluster, _ []string) error {
		return restartAllHosts(command, managed, restartOptions.Timeout)
	})
}

func newClusterReplaceHostCommand() *cobra.Command {
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "replace-host DIR OLD_HOST NEW_HOST",
		Short: "Move the nodes of a dead host to an empty machine at a new address",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, oldHost, newHost := arguments[0], arguments[1], arguments[2]
			config, err := clusterfile.Load(directory)
			if err != nil {
				return err
			}
			supervisor, err := newSupervisor(command, config, cluster.Options{})
			if err != nil {
				return err
			}
			_, err = supervisor.ReplaceHost(command.Context(), cluster.Replacement{OldHost: oldHost, NewHost: newHost, AcceptsDataLoss: acceptsDataLoss})
			if sharding := config.GetSharding(); errors.Is(err, controller.ErrPeerLacksData) && sharding != nil && sharding.NewGroups != nil {
				return fmt.Errorf("%w; the shards from %d on are new and empty, so first delete them with 'cluster reshard --cancel'", err, sharding.NewGroups.FirstShard)
			} else if err != nil {
				return addDataLossAdvice(err)
			}
			fmt.Fprintf(command.OutOrStdout(), "Replaced %s by %s in %s.\n", oldHost, newHost, config.Path)
			fmt.Fprintln(command.OutOrStdout(), "Running nodes and clients learn of the new machine when it starts.")
			fmt.Fprintf(command.OutOrStdout(), "Copy it and any credentials except ca-key.pem, but no data, to %s, and run there:\n  puckett cluster up %s\n", newHost, directory)
			return nil
		},
	}
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "replace the host even if a peer of its nodes is down, has not caught up or has rebooted; every feed then expires")
	return addManagedAction(command, func(command *cobra.Command, managed *agent.Cluster, arguments []string) error {
		err := managed.ReplaceHost(command.Context(), cluster.Replacement{OldHost: arguments[1], NewHost: arguments[2], AcceptsDataLoss: acceptsDataLoss})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Replaced %s by %s, whose agent starts the nodes. Keep the old machine off until they are ready.\n", arguments[1], arguments[2])
		}
		return addDataLossAdvice(err)
	})
}

func addDataLossAdvice(err error) error {
	if errors.Is(err, controller.ErrPeerLacksData) {
		return fmt.Errorf("%w; start that peer and wait until it is ready or, if that is impossible, pass --accept-data-loss; "+
			"if the cluster has never served, repeat its 'restore' or 'cluster init' with the new host instead", err)
	}
	return err
}
