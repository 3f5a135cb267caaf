package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const resizeDescription = `

The command writes a plan to DIR/cluster.yaml, and waits until the nodes run on their new hosts. It
starts those on loopback addresses itself. For any other host, copy the cluster file there and run
'puckett cluster up'. It then moves one replica of a shard at a time, while the cluster serves.

After an interruption, run the same command again, or 'puckett cluster cancel-moves'.

In a cluster with agents, add-hosts prints an invitation for each host, and the agents do the rest.`

func newClusterAddHostsCommand() *cobra.Command {
	var resize clusterfile.Resize
	command := newResizeCommand("add-hosts", "Move replicas to new hosts, under load", &resize)
	command.Flags().StringSliceVar(&resize.AddedHosts, "hosts", nil, "the new hosts; each joins the zone with the fewest, the lowest first")
	return command
}

func newClusterRemoveHostsCommand() *cobra.Command {
	var resize clusterfile.Resize
	command := newResizeCommand("remove-hosts", "Move all replicas of some hosts to the others of their zones, under load", &resize)
	command.Flags().StringSliceVar(&resize.RemovedHosts, "hosts", nil, "the hosts to remove; each zone must keep one")
	return command
}

func openSupervisor(directory string, options cluster.Options) (*cluster.Supervisor, error) {
	config, err := clusterfile.Load(directory)
	if err != nil {
		return nil, err
	}
	return cluster.NewSupervisor(config, options)
}

func newResizeCommand(name, summary string, resize *clusterfile.Resize) *cobra.Command {
	var supervisorOptions cluster.Options
	var options cluster.ResizeOptions
	command := &cobra.Command{
		Use:   name + " DIR",
		Short: summary,
		Long:  summary + "." + resizeDescription,
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			supervisor, err := openSupervisor(arguments[0], supervisorOptions)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			options.OnPlan = func(planned *clusterfile.Config) { printPlan(output, planned, arguments[0]) }
			options.OnProgress = func(line string) { fmt.Fprintln(output, line) }
			if err := supervisor.Resize(command.Context(), *resize, options); err != nil {
				return err
			}
			if options.IsPlanOnly {
				fmt.Fprintln(output, "Then repeat this command without --plan-only.")
			} else {
				printHosts(output, supervisor.GetConfig())
			}
			return nil
		},
	}
	addSupervisorFlags(command, &supervisorOptions)
	supervisorOptions.Credentials = cluster.ClientCredentials
	flags := command.Flags()
	flags.BoolVar(&options.IsPlanOnly, "plan-only", false, "write the plan and exit, so that a script can start the nodes on their new hosts")
	flags.IntVar(&options.BasePort, "base-port", 0, "first port to use on each host (default: the lowest in the cluster file)")
	flags.IntVar(&options.MovesPerHost, "moves-per-host", 2, "copies in which one host takes part at once")
	flags.Int64Var(&options.Copy.BytesPerSecond, "bytes-per-second", 24<<20, "rate of each copy; 0 is unlimited")
	flags.DurationVar(&options.Timeout, "timeout", time.Hour, "longest time in which no move ends; with agents, for the whole removal")
	return addManagedAction(command, func(command *cobra.Command, managed *agent.Cluster, _ []string) error {
		if len(resize.AddedHosts) > 0 {
			return inviteHosts(command, managed, resize.AddedHosts, options.BasePort)
		}
		return drainHosts(command, managed, resize.RemovedHosts, options.Timeout)
	})
}

func printHosts(output io.Writer, config *clusterfile.Config) {
	fmt.Fprintf(output, "The cluster has %d hosts. Running nodes and clients have followed; give new ones %s, or some of these URLs:\n", len(config.GetHosts()), config.Path)
	for _, host := range config.GetHosts() {
		if seed := config.FindSeed(host); seed != nil {
			fmt.Fprintf(output, "  %s\n", config.FormatURL(seed.HTTPAddress))
		}
	}
}

func printPlan(output io.Writer, planned *clusterfile.Config, directory string) {
	fmt.Fprintf(output, "%d replicas to move; the plan is in %s.\n", len(planned.Incoming), planned.Path)
	remoteHosts := slices.DeleteFunc(planned.GetHosts(), func(host string) bool {
		return clusterfile.IsLoopback(host) || !slices.ContainsFunc(planned.Incoming, func(destination clusterfile.Node) bool { return destination.Host == host })
	})
	if len(remoteHosts) > 0 {
		fmt.Fprintf(output, "Copy that file, and to a new host also the credentials except ca-key.pem, but no data, and run 'puckett cluster up %s' on: %s\n", directory, strings.Join(remoteHosts, ", "))
	}
}

func newClusterCancelMovesCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "cancel-moves DIR",
		Short: "Abandon an add-hosts or remove-hosts; replicas that have moved stay where they are",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			supervisor, err := openSupervisor(arguments[0], cluster.Options{})
			if err != nil {
				return err
			}
			cancelledCount, unreachedHosts, err := supervisor.CancelMoves(command.Context())
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Cancelled %d moves.\n", cancelledCount)
			if len(unreachedHosts) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Nodes on these hosts did not confirm; repeat the command if they return: %s\n", strings.Join(unreachedHosts, ", "))
			}
			return nil
		},
	}
}
