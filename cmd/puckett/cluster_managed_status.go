package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/agent"
)

// getManagedOverview returns nil for a cluster without agents. It also updates the cluster file of an operator's directory.
func getManagedOverview(ctx context.Context, directory string) (*agent.Overview, error) {
	if !agent.IsManaged(directory) {
		return nil, nil
	}
	managed, err := agent.OpenCluster(directory)
	if err != nil {
		return nil, err
	}
	return managed.GetOverview(ctx)
}

func printManagedOverview(output io.Writer, overview *agent.Overview) error {
	management := overview.Summarize()
	var hostRows, operationRows []string
	for _, host := range management.Hosts {
		agentState := "down"
		if host.IsAgentUp {
			agentState = "up"
		}
		hostRows = append(hostRows, fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%s\t%s", host.Address, host.Zone, host.State, agentState, host.NodeCount, cmp.Or(host.AgentBuild, "-"), cmp.Or(host.InstalledBuild, "-")))
	}
	for _, operation := range management.Operations {
		operationRows = append(operationRows, fmt.Sprintf("%s\t%s\t%s", operation.Node, operation.Phase, operation.Reason))
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printSection(table, "HOST\tZONE\tSTATE\tAGENT\tNODES\tAGENT BUILD\tINSTALLED BUILD", hostRows)
	printSection(table, "REPLICA\tOPERATION\tREASON", operationRows)
	fmt.Fprint(table, describeManagedBackup(overview))
	for _, warning := range management.Warnings {
		fmt.Fprintf(table, "\nWarning: %s.\n", warning)
	}
	return table.Flush()
}

// describeManagedBackup returns an empty string unless an agent writes the continuous backup.
func describeManagedBackup(overview *agent.Overview) string {
	for _, host := range overview.Hosts {
		if host.Status == nil || host.Status.Backup == nil {
			continue
		}
		status, point := host.Status.Backup, "It has no restore point yet"
		if !status.LastPoint.IsZero() {
			point = fmt.Sprintf("Its last restore point is %v old", time.Since(status.LastPoint).Round(100*time.Millisecond))
		}
		return fmt.Sprintf("\n%s writes the backup in %s through feed %s. %s, and it has copied %d rows.\n", host.Address, status.Location, status.FeedName, point, status.CopiedRowCount)
	}
	return ""
}
