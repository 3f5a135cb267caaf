package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func newDescribeBuildCommand() *cobra.Command {
	return &cobra.Command{
		Use:    agent.DescribeBuildCommand,
		Short:  "Print the formats and protocol versions of this binary, for an agent",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return json.NewEncoder(command.OutOrStdout()).Encode(agent.DescribeOwnBuild(getVersion()))
		},
	}
}

func newClusterUpgradeCommand() *cobra.Command {
	var digest string
	var rollsBack bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "upgrade DIR",
		Short: "Restart all nodes and agents with a build that is installed on every host, or with the previous one",
		Args:  requireArguments,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("the cluster has no agents; install the binary and run 'cluster restart', on one host after another")
		},
	}
	flags := command.Flags()
	flags.StringVar(&digest, "build", "", "the `DIGEST` that 'cluster status' shows as installed (default: that of this binary)")
	flags.BoolVar(&rollsBack, "rollback", false, "return to the previous build; impossible after 'cluster finalize' has activated a new format")
	flags.DurationVar(&timeout, "timeout", 2*time.Minute, "longest wait for the replicas of one batch")
	command.MarkFlagsMutuallyExclusive("build", "rollback")
	return addManagedAction(command, func(command *cobra.Command, managed *agent.Cluster, _ []string) error {
		requested, err := requestBuild(command, managed, catalog.BuildDigest(digest), rollsBack)
		if err != nil {
			return err
		}
		target := requested.Release.TargetBuild
		if err := warnOfMissingBuild(command, managed, requested.Release.PreviousBuild); err != nil {
			return err
		}
		err = waitForRestart(command, managed, requested, timeout, func(status *agent.Status) error {
			if status.Builds.FindBuild(target) == nil {
				return fmt.Errorf("host %s lacks build %s; install it there", status.Address, target)
			} else if status.Builds.Running != target {
				return fmt.Errorf("the agent of %s runs build %s", status.Address, status.Builds.Running)
			}
			return nil
		})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "All nodes and agents run build %s.\n", target)
		}
		return err
	})
}

// warnOfMissingBuild prints what a rollback to previous would lack.
func warnOfMissingBuild(command *cobra.Command, managed *agent.Cluster, previous catalog.BuildDigest) error {
	if previous == "" {
		fmt.Fprintln(command.ErrOrStderr(), "Warning: no previous build is known, so --rollback will need the earlier release to be installed again.")
		return nil
	}
	overview, err := managed.GetOverview(command.Context())
	if err != nil {
		return err
	}
	for _, host := range overview.Hosts {
		if host.Status != nil && host.Status.Builds.FindBuild(previous) == nil {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: host %s lacks the previous build %s, so --rollback will need it to be installed there.\n", host.Address, previous)
		}
	}
	return nil
}

func requestBuild(command *cobra.Command, managed *agent.Cluster, digest catalog.BuildDigest, rollsBack bool) (*catalog.Document, error) {
	if rollsBack {
		return managed.RollBack(command.Context())
	}
	if digest == "" {
		path, err := os.Executable()
		if err == nil {
			digest, err = agent.ComputeDigest(path)
		}
		if err != nil {
			return nil, fmt.Errorf("read this binary: %w", err)
		}
	}
	return managed.Upgrade(command.Context(), digest)
}
