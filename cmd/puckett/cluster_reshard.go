package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const reshardDescription = `

Sales continue, and a slot pauses only for its handover. After an interruption, run the same command again, or
'puckett cluster reshard --cancel', which keeps the slots that have moved. Agents continue without the command.

Without agents, it records its goal in DIR/cluster.yaml, and starts and deletes the nodes on loopback addresses. It
tells you when to copy that file to any other host, and to run 'puckett cluster up' there.`

func newClusterReshardCommand() *cobra.Command {
	var goal clusterfile.ShardingGoal
	command := newShardingCommand("reshard", "Change the number of shards, and give each an equal share of the slots", func() (*clusterfile.ShardingGoal, error) { return &goal, nil })
	flags := command.Flags()
	flags.IntVar(&goal.ShardCount, "shards", 0, "number of shards, each with three nodes")
	flags.IntVar(&goal.MaxMigrationCount, "concurrency", 0, "migrations that run at once (default: 2 for each host, or one for every 6 shards if that is more)")
	flags.BoolVar(&goal.IsCancelled, "cancel", false, "end an unfinished reshard or migrate")
	command.MarkFlagsOneRequired("shards", "cancel")
	command.MarkFlagsMutuallyExclusive("shards", "cancel")
	return command
}

func newClusterMigrateCommand() *cobra.Command {
	var slotList string
	var target uint16
	command := newShardingCommand("migrate", "Give slots, such as the busiest ones of 'cluster status', to another shard", func() (*clusterfile.ShardingGoal, error) {
		slots, err := keyspace.ParseSlotSet(slotList)
		return &clusterfile.ShardingGoal{Slots: slots, Target: keyspace.ShardID(target)}, err
	})
	command.Flags().StringVar(&slotList, "slots", "", "slots and ranges of slots, such as 7,100-199")
	command.Flags().Uint16Var(&target, "to", 0, "the shard that receives them")
	command.MarkFlagsOneRequired("slots")
	command.MarkFlagsOneRequired("to")
	return command
}

func newShardingCommand(name, summary string, getGoal func() (*clusterfile.ShardingGoal, error)) *cobra.Command {
	var options cluster.Options
	var timeout time.Duration
	command := &cobra.Command{
		Use:   name + " DIR",
		Short: summary,
		Long:  summary + "." + reshardDescription,
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			goal, err := getGoal()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			printer := &progressPrinter{output: command.OutOrStdout()}
			var sharding *clusterfile.Sharding
			if !agent.IsManaged(arguments[0]) {
				sharding, err = reshardWithoutAgents(ctx, arguments[0], options, goal, printer)
			} else if err = refuseFlags(command, "the agents start the nodes", "enable-fault-injection"); err == nil {
				sharding, err = reshardWithAgents(ctx, arguments[0], goal, printer)
			}
			if err == nil {
				printSlotShares(command.OutOrStdout(), sharding.SlotMap)
			}
			return err
		},
	}
	addSupervisorFlags(command, &options)
	options.Credentials = cluster.ClientCredentials
	command.Flags().DurationVar(&timeout, "timeout", 24*time.Hour, "longest wait")
	return command
}

// progressPrinter prints a line that differs from the last one, at most once a second.
type progressPrinter struct {
	output    io.Writer
	lastLine  string
	printTime time.Time
}

func (p *progressPrinter) printLine(line string) {
	if line != p.lastLine && time.Since(p.printTime) >= time.Second {
		p.lastLine, p.printTime = line, time.Now()
		fmt.Fprintf(p.output, "Progress: %s.\n", line)
	}
}

func reshardWithoutAgents(ctx context.Context, directory string, options cluster.Options, goal *clusterfile.ShardingGoal, printer *progressPrinter) (*clusterfile.Sharding, error) {
	supervisor, err := openSupervisor(directory, options)
	if err != nil {
		return nil, err
	}
	initial := supervisor.GetConfig()
	initialCount := initial.ShardCount
	err = supervisor.Reshard(ctx, goal, cluster.ReshardOptions{OnProgress: printer.printLine, FollowGroups: func(ctx context.Context, config *clusterfile.Config) error {
		if config.ShardCount != initialCount || config.GetSharding().NewGroups != nil {
			printCopyInstruction(printer.output, config, directory)
		}
		return supervisor.FollowGroupsOnLoopback(ctx, config)
	}})
	printClosedSeeds(printer.output, initial, supervisor.GetConfig().Reload())
	return supervisor.GetConfig().GetSharding(), err
}

// printClosedSeeds names each host whose lowest HTTP port in previous belonged to a shard that current lacks.
func printClosedSeeds(output io.Writer, previous, current *clusterfile.Config) {
	for _, host := range previous.GetHosts() {
		seed := previous.FindSeed(host)
		if seed == nil || int(seed.Address.GetShard()) < current.ShardCount {
			continue
		}
		advice := "that host has no node left"
		if next := current.FindSeed(host); next != nil {
			advice = "that host now answers at " + current.FormatURL(next.HTTPAddress)
		}
		fmt.Fprintf(output, "Update seeds and load balancers: %s is closed, and %s.\n", previous.FormatURL(seed.HTTPAddress), advice)
	}
}

func printCopyInstruction(output io.Writer, config *clusterfile.Config, directory string) {
	if hosts := slices.DeleteFunc(config.ListHostsWithFiles(), clusterfile.IsLoopback); len(hosts) > 0 {
		fmt.Fprintf(output, "%s now has the nodes of %d shards. Copy it, and run 'puckett cluster up %s' on: %s\n", config.Path, config.ShardCount, directory, strings.Join(hosts, ", "))
	}
}

func reshardWithAgents(ctx context.Context, directory string, goal *clusterfile.ShardingGoal, printer *progressPrinter) (sharding *clusterfile.Sharding, _ error) {
	managed, err := agent.OpenCluster(directory)
	if err != nil {
		return nil, err
	}
	requested, err := managed.SetShardingGoal(ctx, goal)
	if err != nil {
		return nil, err
	}
	latest := requested
	err = managed.WaitUntil(ctx, func(overview *agent.Overview) error {
		switch latest, sharding = overview.Document, overview.Document.Sharding; {
		case requested.Version.IsAfter(overview.Document.Version):
		case sharding.GetGoal() == nil && (goal.IsCancelled || !sharding.WasCancelled):
			return nil
		case sharding.GetGoal() == nil || sharding.Goal.String() != goal.String():
			return retry.MarkPermanent(errGoalReplaced)
		case overview.Report == nil:
			printer.printLine("no controller is running")
		case overview.Report.Resharding != nil:
			printer.printLine(overview.Report.DescribeResharding())
		}
		return fmt.Errorf("'cluster %v' is unfinished; the agents continue without this command", goal)
	})
	previous, previousErr := requested.BuildConfig(catalog.DataGroup, &requested.Hosts[0], "/")
	current, currentErr := latest.BuildConfig(catalog.DataGroup, &latest.Hosts[0], "/")
	if previousErr == nil && currentErr == nil {
		printClosedSeeds(printer.output, previous, current)
	}
	return sharding, errors.Join(err, previousErr, currentErr)
}

var errGoalReplaced = errors.New("another command has cancelled this one, or has begun since it finished; see 'cluster status'")

func printSlotShares(output io.Writer, slotMap keyspace.Map) {
	slotCounts := make([]int, slotMap.GetShardCount())
	for slot := range keyspace.Slot(keyspace.SlotCount) {
		slotCounts[slotMap.GetSlotShard(slot)]++
	}
	share := fmt.Sprint(slices.Min(slotCounts))
	if slices.Max(slotCounts) > slices.Min(slotCounts) {
		share += fmt.Sprint(" to ", slices.Max(slotCounts))
	}
	fmt.Fprintf(output, "The cluster has %d shards, with %s slots each.\n", len(slotCounts), share)
}
