package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/agent"
)

func openMonitor(directory string) (*monitor.Monitor, error) {
	config, err := clusterfile.Load(directory)
	if err != nil {
		return nil, err
	}
	credentials, err := config.LoadClientCredentials()
	if err != nil {
		// A host that has joined has the node key, but no token.
		own, nodeErr := config.LoadNodeCredentials(nil)
		if nodeErr != nil || !agent.IsManaged(directory) {
			return nil, err
		}
		credentials = &own.Credentials
	}
	clusterMonitor := monitor.New(config, credentials)
	clusterMonitor.FollowsGroups = true
	return clusterMonitor, nil
}

func newClusterStatusCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "status DIR",
		Short: "Show replicas, builds, traffic, feeds, moves, hot keys and in-doubt transactions; exit with 1 unless every shard serves",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			managed, err := getManagedOverview(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			clusterMonitor, err := openMonitor(arguments[0])
			if err != nil {
				return err
			}
			overview := monitor.NewSampler(clusterMonitor).GetOverview()
			if printsJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(struct {
					*monitor.Overview
					Managed *agent.Overview `json:"managed,omitempty"`
				}{overview, managed})
			} else {
				err = printOverview(command.OutOrStdout(), overview)
				if config := clusterMonitor.GetConfig(); len(config.Incoming) > 0 && managed == nil {
					fmt.Fprintf(command.OutOrStdout(), "\n%d moves of '%v' are pending.\n", len(config.Incoming), config.GetResize())
				}
				if managed != nil {
					err = cmp.Or(err, printManagedOverview(command.OutOrStdout(), managed))
				}
				for _, warning := range overview.Warnings {
					fmt.Fprintf(command.OutOrStdout(), "\nWarning: %s.\n", warning)
				}
			}
			return cmp.Or(err, checkServing(overview))
		},
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	return command
}

func checkServing(overview *monitor.Overview) error {
	switch shardCount := len(overview.Shards); {
	case overview.UnlistedShardCount > 0:
		return fmt.Errorf("%w: it lacks %d of %d shards", clusterfile.ErrOutdated, overview.UnlistedShardCount, shardCount+overview.UnlistedShardCount)
	case overview.FullShardCount > 0:
		return fmt.Errorf("%d of %d shards cannot serve, because disks are full", overview.FullShardCount, shardCount)
	case overview.UnavailableShardCount > 0:
		return fmt.Errorf("%d of %d shards have no serving leader", overview.UnavailableShardCount, shardCount)
	default:
		return nil
	}
}

func printOverview(output io.Writer, overview *monitor.Overview) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	traffic := &overview.Traffic
	fmt.Fprintf(table, "Cluster %s: %d of %d shards serving, %d of %d nodes ready, %d in doubt\n", overview.ClusterID,
		overview.ServingShardCount, len(overview.Shards), overview.ReadyNodeCount, overview.NodeCount, overview.InDoubtCount)
	fmt.Fprintf(table, "Redundancy: %d of %d shards have three current replicas\n", overview.RedundantShardCount, len(overview.Shards))
	fmt.Fprintf(table, "Per second: %.0f committed, %.0f rejected, %.0f refused, %.0f unknown",
		traffic.CommittedPerSecond, traffic.RejectedPerSecond, traffic.RefusedPerSecond, traffic.UnknownPerSecond)
	if traffic.P99Millis > 0 {
		fmt.Fprintf(table, "; p50 %.1f ms, p99 %.1f ms", traffic.P50Millis, traffic.P99Millis)
	}
	fmt.Fprintln(table)

	var shardRows, problemRows, shardProblemRows, feedRows, moveRows, keyRows, slotRows, attemptRows []string
	for _, shard := range overview.Shards {
		if shard.Reason != "" {
			shardProblemRows = append(shardProblemRows, fmt.Sprintf("shard %d\t%s\t%s", shard.ID, shard.State, shard.Reason))
		}
		var states []string
		for _, replica := range shard.Replicas {
			states = append(states, string(replica.State))
			if replica.Reason != "" {
				problemRows = append(problemRows, fmt.Sprintf("%s\t%s\t%s", replica.ID, replica.State, replica.Reason))
			}
		}
		latency := "-"
		if shard.Traffic.P99Millis > 0 {
			latency = fmt.Sprintf("%.1f", shard.Traffic.P99Millis)
		}
		shardRows = append(shardRows, fmt.Sprintf("%d\t%s\t%s\t%.0f\t%s\t%d\t%d", shard.ID, shard.State, strings.Join(states, "\t"),
			shard.Traffic.CommittedPerSecond, latency, shard.QueuedCount, len(shard.UnreachableShards)))
	}
	for _, feed := range overview.Feeds {
		acknowledgement := formatAge(feed.AcknowledgementAgeMillis, !feed.IsUnacknowledged, "nothing yet")
		backlog := fmt.Sprintf("%s\t%d%%", formatAge(feed.BacklogAgeMillis, feed.BacklogAgeMillis > 0, "none"), feed.UsedPercent)
		if feed.State == monitor.FeedExpired {
			backlog = "discarded\t-"
		}
		feedRows = append(feedRows, fmt.Sprintf("%s\t%s\t%s\t%s", feed.Name, feed.State, acknowledgement, backlog))
	}
	for _, move := range overview.Moves {
		moveRows = append(moveRows, fmt.Sprintf("%s\t%s\t%s\t%s", move.Node, move.Step, move.SourceHost, move.DestinationHost))
	}
	for _, key := range overview.HotKeys {
		keyRows = append(keyRows, fmt.Sprintf("%q\t%d\t%s\t%.0f\t%d\t%d", key.Key, key.Shard, key.Mode, key.WritesPerSecond, key.QueueDepth, key.HolderCount))
	}
	for _, slot := range overview.HotSlots {
		slotRows = append(slotRows, fmt.Sprintf("%d\t%d\t%.0f", slot.Slot, slot.Shard, slot.AccessesPerSecond))
	}
	for _, attempt := range overview.InDoubt {
		age := time.Duration(attempt.AgeMillis) * time.Millisecond
		attemptRows = append(attemptRows, fmt.Sprintf("%s\t%d\t%d\t%v\t%q", attempt.Attempt, attempt.Shards, attempt.Coordinator, age, attempt.Keys))
	}
	printSection(table, "SHARD\tSTATE\tZONE 0\tZONE 1\tZONE 2\tCOMMITS/S\tP99 MS\tQUEUED\tUNREACHABLE SHARDS", shardRows)
	printSection(table, "NODE OR SHARD\tSTATE\tREASON", append(problemRows, shardProblemRows...))
	printSection(table, "BUILD\tACTIVE FORMAT\tSUPPORTED FORMAT\tNODES\tHOSTS", formatBuilds(overview))
	printSection(table, "SCRUB\tDONE SINCE THEIR START\tOLDEST PASS\tUNREPAIRED", []string{formatScrub("tables and logs", "nodes", overview.FileScrub), formatScrub("equal rows", "shards", overview.RowScrub)})
	printSection(table, "SHARD\tLAST ACCEPTED LOSS OF COMMITS", formatAcceptedLosses(overview))
	printSection(table, "FEED\tSTATE\tACKNOWLEDGED\tOLDEST UNACKNOWLEDGED\tSIZE LIMIT USED", feedRows)
	printSection(table, "MOVING NODE\tSTEP\tFROM\tTO", moveRows)
	printSection(table, "HOT KEY\tSHARD\tMODE\tWRITES/S\tQUEUE DEPTH\tHOLDERS", keyRows)
	printSection(table, "BUSY SLOT\tSHARD\tACCESSES/S", slotRows)
	printSection(table, "IN-DOUBT ATTEMPT\tSHARDS\tCOORDINATOR\tAGE\tBLOCKS", attemptRows)
	return table.Flush()
}

// formatAge returns absentText unless isKnown.
func formatAge(ageMillis int64, isKnown bool, absentText string) string {
	if !isKnown {
		return absentText
	}
	return fmt.Sprint((time.Duration(ageMillis) * time.Millisecond).Round(time.Second), " ago")
}

func formatScrub(name, unit string, scrub monitor.Scrub) string {
	return fmt.Sprintf("%s\t%d of %d %s\t%s\t%d", name, scrub.CheckedCount, scrub.TotalCount, unit, formatAge(scrub.AgeMillis, scrub.CheckedCount > 0, "-"), scrub.ProblemCount)
}

func formatBuilds(overview *monitor.Overview) (rows []string) {
	for _, build := range overview.Builds {
		hosts := "all"
		if build.NodeCount < overview.NodeCount {
			hosts = strings.Join(build.Hosts, ", ")
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%s", cmp.Or(build.Version, "unknown"), build.ActiveFormat, build.SupportedFormat, build.NodeCount, hosts))
	}
	return rows
}

func formatAcceptedLosses(overview *monitor.Overview) (rows []string) {
	for _, shard := range overview.Shards {
		if !shard.AcceptedLossTime.IsZero() {
			rows = append(rows, fmt.Sprintf("%d\t%s", shard.ID, shard.AcceptedLossTime.Format(time.RFC3339)))
		}
	}
	return rows
}

func printSection(output io.Writer, header string, rows []string) {
	if len(rows) > 0 {
		fmt.Fprintf(output, "\n%s\n%s\n", header, strings.Join(rows, "\n"))
	}
}
