package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// This file has what the commands of a cluster without agents do in a managed one.

func refuseMoveFlags(command *cobra.Command) error {
	return refuseFlags(command, "the agents start the nodes, and 'cluster set' changes copies_per_host and bytes_per_second", "plan-only", "moves-per-host", "bytes-per-second")
}

func inviteHosts(command *cobra.Command, managed *agent.Cluster, addresses []string, basePort int) error {
	err := refuseMoveFlags(command)
	for index := 0; err == nil && index < len(addresses); index++ {
		err = printInvitation(command, managed, catalog.Host{Address: addresses[index], BasePort: basePort}, true)
	}
	return err
}

// drainHosts returns once the hosts can be turned off. A repeated call waits again.
func drainHosts(command *cobra.Command, managed *agent.Cluster, addresses []string, timeout time.Duration) error {
	if len(addresses) == 0 {
		return errors.New("no hosts are given")
	}
	if err := refuseMoveFlags(command); err != nil {
		return err
	}
	drained, err := managed.DrainHosts(command.Context(), addresses)
	if err != nil {
		return err
	}
	return waitWithProgress(command, managed, timeout, func(overview *agent.Overview) error {
		for _, host := range overview.Hosts {
			// A host that is up deletes its data first. One that has joined at its address since is not part of the removal.
			isNamed := slices.Contains(addresses, host.Address) && drained.FindHost(host.ID) != nil
			if isNamed && (host.State != catalog.HostRemoved || host.Status != nil) || drained.Version.IsAfter(overview.Document.Version) {
				return fmt.Errorf("host %s is %s, with %d nodes", host.Address, host.State, host.NodeCount)
			}
		}
		fmt.Fprintf(command.OutOrStdout(), "The cluster has %d hosts. The removed ones can be turned off.\n", len(overview.Document.ListAddresses()))
		managed.FinishRemoval(addresses)
		return nil
	})
}

// cancellationTimeout is how long cancelManagedMoves waits for the sources of the running moves.
const cancellationTimeout = time.Minute

// cancelManagedMoves returns once each move has been dropped or, if its source was sealed, completed.
func cancelManagedMoves(command *cobra.Command, managed *agent.Cluster, _ []string) error {
	var hostCount int
	var destinations []catalog.InstanceID
	requested, err := managed.Update(command.Context(), func(document *catalog.Document) error {
		hostCount, destinations = document.CancelMoves()
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Cancelled the removal of %d hosts.\n", hostCount)
	return waitWithProgress(command, managed, cancellationTimeout, func(overview *agent.Overview) error {
		document, completedCount := overview.Document, 0
		if requested.Version.IsAfter(document.Version) {
			document = requested
		}
		for _, destination := range destinations {
			switch {
			case !document.HasReplica(destination.ReplicaID):
			case document.GetInstanceID(destination.ReplicaID) == destination:
				completedCount++
			case document.GetReplica(destination.ReplicaID).Operation.Destination.Generation == destination.Generation:
				return fmt.Errorf("the move of node %v has not ended", destination.ReplicaID)
			}
		}
		fmt.Fprintf(command.OutOrStdout(), "Cancelled %d moves; %d were past their commit point. The agents balance the hosts again, unless you set is_paused=true.\n",
			len(destinations)-completedCount, completedCount)
		return nil
	})
}

func restartAllHosts(command *cobra.Command, managed *agent.Cluster, batchTimeout time.Duration) error {
	if err := refuseFlags(command, "the agents restart all hosts, one at a time", "host", "batch-size", "enable-fault-injection"); err != nil {
		return err
	}
	requested, err := managed.Update(command.Context(), func(document *catalog.Document) error {
		document.RequestRestart()
		return nil
	})
	if err == nil {
		err = waitForRestart(command, managed, requested, batchTimeout, func(*agent.Status) error { return nil })
	}
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "Restarted %d nodes.\n", len(requested.Data.Replicas))
	}
	return err
}

// waitForRestart waits for at most batchTimeout for each batch, until the restart in requested is complete and checkAgent passes for each host.
func waitForRestart(command *cobra.Command, managed *agent.Cluster, requested *catalog.Document, batchTimeout time.Duration, checkAgent func(*agent.Status) error) error {
	return waitWithProgress(command, managed, batchTimeout*time.Duration(len(requested.Hosts)+len(requested.Data.Replicas)/8), func(overview *agent.Overview) error {
		for _, host := range overview.Hosts {
			switch {
			case host.State == catalog.HostRemoved || host.Status == nil && host.NodeCount == 0:
			case host.Status == nil:
				return fmt.Errorf("the agent of %s does not answer", host.Address)
			case requested.Version.IsAfter(host.Status.Version) || len(host.Status.OutdatedInstances) > 0:
				return fmt.Errorf("%d nodes of %s have not restarted", len(host.Status.OutdatedInstances), host.Address)
			case len(host.Status.UnmanagedInstances) > 0:
				return fmt.Errorf("the agent of %s has no process for node %v; if a service manager runs that node, stop it there while its peers serve, and the agent starts it",
					host.Address, host.Status.UnmanagedInstances[0].ReplicaID)
			default:
				if err := checkAgent(host.Status); err != nil {
					return err
				}
			}
		}
		return managed.CheckNodesAreReady(command.Context())
	})
}

func refuseManagedStart(_ *cobra.Command, _ *agent.Cluster, arguments []string) error {
	return fmt.Errorf("agents run this cluster; start its nodes with 'puckett agent %s'", arguments[0])
}

// stopManagedHost needs no credentials, as the command without agents does not.
func stopManagedHost(command *cobra.Command, directory string) error {
	stoppedCount, err := agent.StopHostNodes(directory)
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "Stopped %d nodes.\n", stoppedCount)
	}
	return err
}
