package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// managedAction is the body of a command for a cluster that agents run. arguments include DIR.
type managedAction func(command *cobra.Command, managed *agent.Cluster, arguments []string) error

func runManagedAction(action managedAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		managed, err := agent.OpenCluster(arguments[0])
		if err != nil {
			return err
		}
		if timeout, err := command.Flags().GetDuration("timeout"); err == nil {
			managed.QuorumTimeout = max(timeout, time.Nanosecond) // --timeout 0 allows one attempt.
		}
		managed.OnQuorumWait = func(err error) { fmt.Fprintf(command.ErrOrStderr(), "Waiting: %v\n", err) }
		return action(command, managed, arguments)
	}
}

// addManagedAction makes command run action instead of its own body if DIR belongs to a managed cluster.
func addManagedAction(command *cobra.Command, action managedAction) *cobra.Command {
	runUnmanaged := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if agent.IsManaged(arguments[0]) {
			return runManagedAction(action)(command, arguments)
		}
		return runUnmanaged(command, arguments)
	}
	return command
}

// refuseFlags fails if one of the named flags is given, because agents would ignore it.
func refuseFlags(command *cobra.Command, advice string, names ...string) error {
	for _, name := range names {
		if command.Flags().Changed(name) {
			return fmt.Errorf("--%s does not apply to a cluster with agents; %s", name, advice)
		}
	}
	return nil
}

func newClusterAdoptCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "adopt DIR",
		Short: "Hand a running cluster to the agents of its hosts; no data moves",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			document, err := agent.Adopt(command.Context(), arguments[0])
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "The agents of %d hosts run cluster %v.\n", len(document.ListAddresses()), document.Data.ClusterID)
			}
			return err
		},
	}
}

func newClusterInviteCommand() *cobra.Command {
	var host catalog.Host
	var isSpare, isReinstalled bool
	command := &cobra.Command{
		Use:   "invite DIR",
		Short: "Print the command with which a new machine joins; needs ca-key.pem",
		Args:  requireArguments,
		RunE: runManagedAction(func(command *cobra.Command, managed *agent.Cluster, _ []string) error {
			hasZone := command.Flags().Changed("zone")
			switch {
			case host.Address == "":
				return errors.New("--address is required")
			case isReinstalled:
				return printReinstallation(command, managed, host.Address)
			case isSpare && hasZone:
				return errors.New("a spare has no zone; pass either --spare or --zone")
			case host.Zone < 0:
				return fmt.Errorf("--zone is %d, expected 0 to 2", host.Zone)
			case isSpare:
				host.Zone = catalog.NoZone
			}
			return printInvitation(command, managed, host, !isSpare && !hasZone)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&host.Address, "address", "", "host name or IP address at which the other hosts and the clients reach the machine")
	flags.StringVar(&host.ListenAddress, "listen-address", "", "IP address to bind, if it differs from --address")
	flags.IntVar(&host.Zone, "zone", 0, "zone of the machine, 0 to 2 (default: the one with the fewest running hosts)")
	flags.BoolVar(&isSpare, "spare", false, "keep the machine empty until it replaces a host of any zone")
	flags.BoolVar(&isReinstalled, "reinstall", false, "the machine is a host of the cluster that has lost its directory; it keeps its zone and its replicas")
	flags.IntVar(&host.BasePort, "base-port", 0, "first port of its nodes; the 8 ports below are used too (default: that of the first host)")
	flags.IntVar(&host.MaxNodeCount, "max-nodes", 0, "most nodes that it receives; 0 is unlimited")
	return command
}

func printInvitation(command *cobra.Command, managed *agent.Cluster, host catalog.Host, selectsZone bool) error {
	invitation, err := managed.Invite(command.Context(), &host, selectsZone)
	if err != nil {
		return err
	}
	role := fmt.Sprint("to zone ", host.Zone)
	if host.Zone == catalog.NoZone {
		role = "as a spare"
	}
	return printJoinCommand(command, host.Address, role, invitation)
}

func printReinstallation(command *cobra.Command, managed *agent.Cluster, address string) error {
	for _, name := range []string{"listen-address", "zone", "spare", "base-port", "max-nodes"} {
		if command.Flags().Changed(name) {
			return fmt.Errorf("--%s does not apply to --reinstall, which keeps the host's settings", name)
		}
	}
	invitation, err := managed.InviteReinstalledHost(command.Context(), address)
	if err != nil {
		return err
	}
	return printJoinCommand(command, address, "in place of the lost directory", invitation)
}

func printJoinCommand(command *cobra.Command, address, role, invitation string) error {
	fmt.Fprintf(command.ErrOrStderr(), "Run this on %s within a day. It admits one machine %s, and gives it the node key.\n", address, role)
	_, err := fmt.Fprintf(command.OutOrStdout(), "puckett agent /var/lib/puckett --join %s\n", invitation)
	return err
}

func newClusterSetCommand() *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "set DIR NAME=VALUE",
		Short: "Change a setting or a tuning switch on all hosts, or with --host, the state or max_nodes of one",
		Long: `Change a setting of a cluster with agents: replace_after, copies_per_host, bytes_per_second or is_paused.
The agents run a continuous backup with backup_encryption_key_file, backup_location, backup_keep, backup_copy_interval and backup_max_bytes.

Any other name is a tuning switch, and begins a rolling restart. An empty value removes it.
With --host, the names are state (active or maintenance) and max_nodes.`,
		Args: requireArguments,
		RunE: runManagedAction(func(command *cobra.Command, managed *agent.Cluster, arguments []string) error {
			name, value, hasValue := strings.Cut(arguments[1], "=")
			if !hasValue {
				return fmt.Errorf("the setting is %q, expected NAME=VALUE", arguments[1])
			}
			document, err := managed.Update(command.Context(), func(document *catalog.Document) error {
				if address != "" {
					return setHostValue(document, address, name, value)
				}
				return setClusterValue(document, name, value)
			})
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Set %s.\n", arguments[1])
			if document.RestartRevision == document.Version.Revision {
				fmt.Fprintln(command.OutOrStdout(), "The nodes restart one host at a time; 'cluster status' shows the progress.")
			}
			return nil
		}),
	}
	command.Flags().StringVar(&address, "host", "", "the host whose setting changes")
	return command
}

func setClusterValue(document *catalog.Document, name, value string) error {
	_, wasSwitch := document.Settings.Tuning[name]
	if value == "" && !wasSwitch && !strings.HasPrefix(name, catalog.BackupSettingPrefix) {
		return fmt.Errorf("the value of %s is empty, which removes a tuning switch, but the cluster sets no such switch", name)
	}
	if err := document.SetValue(name, value); err != nil {
		return err
	}
	_, err := node.ParseTuning(document.Settings.Tuning, nil)
	return err
}

func setHostValue(document *catalog.Document, address, name, value string) error {
	host, err := document.GetHostByAddress(address)
	switch state := catalog.HostState(value); {
	case err != nil:
		return err
	case name == "state" && (state == catalog.HostActive || state == catalog.HostMaintenance):
		host.State = state
	case name == "max_nodes":
		if host.MaxNodeCount, err = strconv.Atoi(value); err != nil {
			return fmt.Errorf("max_nodes is %q, expected an integer", value)
		}
	default:
		return fmt.Errorf("the setting is %s=%s, expected state=active, state=maintenance or max_nodes=N", name, value)
	}
	return nil
}

func newClusterRecoverCatalogCommand() *cobra.Command {
	var lostAddresses []string
	command := &cobra.Command{
		Use:   "recover-catalog DIR",
		Short: "Replace a lost catalog by a new one, from the agents' copies; no data changes",
		Args:  requireArguments,
		RunE: runManagedAction(func(command *cobra.Command, managed *agent.Cluster, _ []string) error {
			document, err := managed.RecoverCatalog(command.Context(), lostAddresses)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The catalog serves again, with %d hosts. Repeat any 'token revoke' or 'set' that failed or was not confirmed.\n", len(document.ListAddresses()))
			if len(lostAddresses) > 0 {
				fmt.Fprintln(command.OutOrStdout(), "The lost hosts may have had the only copies of the latest changes, so check the tokens and settings.")
			}
			if document.HasInterimCatalog() {
				fmt.Fprintln(command.OutOrStdout(), "The catalog is on one host. Let a machine join each empty zone with 'cluster invite', and repeat this command without --lost-hosts.")
			}
			return nil
		}),
	}
	command.Flags().StringSliceVar(&lostAddresses, "lost-hosts", nil, "addresses of machines that are permanently off; changes of the catalog that only they have are lost")
	return command
}

// waitWithProgress is agent.Cluster.WaitUntil that also prints what it waits for, at intervals.
func waitWithProgress(command *cobra.Command, managed *agent.Cluster, timeout time.Duration, check func(*agent.Overview) error) error {
	const reportInterval = 15 * time.Second
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	reportTime := time.Now().Add(reportInterval)
	err := managed.WaitUntil(ctx, func(overview *agent.Overview) error {
		err := check(overview)
		if err != nil && overview.Report == nil {
			err = fmt.Errorf("%w, and no controller is running", err)
		} else if err != nil && len(overview.Report.Progress) > 0 {
			err = fmt.Errorf("%w; node %v: %s", err, overview.Report.Progress[0].Replica, overview.Report.Progress[0].Reason)
		}
		if err != nil && time.Now().After(reportTime) {
			reportTime = time.Now().Add(reportInterval)
			fmt.Fprintf(command.OutOrStdout(), "Waiting: %v\n", err)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; the agents continue without this command", err)
	}
	return nil
}
