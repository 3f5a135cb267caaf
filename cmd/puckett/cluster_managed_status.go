package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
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
	var hostRows, operationRows, warnings []string
	for _, host := range overview.Hosts {
		zone, agentState, builds := strconv.Itoa(host.Zone), "down", "-\t-"
		if host.Zone == catalog.NoZone {
			zone = "none"
		}
		if host.Status != nil {
			agentState, builds = "up", fmt.Sprintf("%s\t%s", host.Status.Builds.Running, host.Status.Builds.Installed)
			for _, problem := range host.Status.Problems {
				warnings = append(warnings, fmt.Sprintf("the agent of %s %s", host.Address, problem))
			}
		}
		hostRows = append(hostRows, fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%s", host.Address, zone, host.State, agentState, host.NodeCount, builds))
	}
	if overview.Report == nil {
		warnings = append(warnings, "no controller is running, so nothing is replaced or moved; it needs the catalog's leader and the agent of that host")
	} else {
		warnings = append(warnings, overview.Report.Alerts...)
		for _, progress := range overview.Report.Progress {
			operationRows = append(operationRows, fmt.Sprintf("%v\t%s\t%s", progress.Replica, cmp.Or(progress.Phase, "waiting"), progress.Reason))
		}
	}
	if overview.Document.Settings.IsPaused {
		warnings = append(warnings, "is_paused is set, so nothing is replaced, moved or restarted")
	}
	backupLine := describeManagedBackup(overview)
	if location := overview.Document.Settings.Backup.Location; location != "" && backupLine == "" {
		warnings = append(warnings, fmt.Sprintf("no agent writes the backup in %s; one of the catalog's hosts takes over within seconds if it can", location))
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printSection(table, "HOST\tZONE\tSTATE\tAGENT\tNODES\tAGENT BUILD\tINSTALLED BUILD", hostRows)
	printSection(table, "REPLICA\tOPERATION\tREASON", operationRows)
	fmt.Fprint(table, backupLine)
	for _, warning := range warnings {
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
