package report

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/puckett-rail/puckett/internal/tester/checker"
)

// FormatText returns the report for a terminal. Its last line is the verdict.
func (r *Report) FormatText() string {
	var text strings.Builder
	if len(r.Streams) > 0 {
		text.WriteString(formatTable(tabwriter.AlignRight, r.getStreamTable()) + "\n")
	}
	text.WriteString(formatTable(0, r.getPropertyTable()) + "\n")
	text.WriteString(formatTable(0, append(r.getFigures(), r.getDetails()...)))
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "\n%v\n", violation)
	}
	for _, reason := range r.InconclusiveReasons {
		fmt.Fprintf(&text, "\ninconclusive: %s\n", reason)
	}
	fmt.Fprintf(&text, "\nverdict: %s\n", r.Verdict)
	return text.String()
}

func formatTable(flags uint, rows [][]string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', flags)
	for _, row := range rows {
		line := strings.Join(row, "\t")
		if flags&tabwriter.AlignRight != 0 {
			line += "\t"
		}
		_, _ = fmt.Fprintln(writer, line) // A strings.Builder never fails.
	}
	_ = writer.Flush()
	return text.String()
}

func (r *Report) getStreamNames() []string { return slices.Sorted(maps.Keys(r.Streams)) }

// getStreamTable returns a header row and one row per stream.
func (r *Report) getStreamTable() [][]string {
	rows := [][]string{{"stream", "offered", "committed", "rejected", "refused", "unknown", "committed/s", "p50 ms", "p99 ms", "max ms", "attempts"}}
	for _, name := range r.getStreamNames() {
		stream, attempts := r.Streams[name], "-"
		if stream.MeanAttempts > 0 {
			attempts = fmt.Sprintf("%.2f", stream.MeanAttempts)
		}
		formatLatency := func(milliseconds float64) string {
			if stream.Offered == 0 {
				return "-"
			}
			return fmt.Sprintf("%.1f", milliseconds)
		}
		rows = append(rows, []string{
			name, formatCount(stream.Offered), formatCount(stream.Committed), formatCount(stream.Rejected),
			formatCount(stream.Refused), formatCount(stream.Unknown), formatCount(int64(stream.CommittedPerSecond + 0.5)),
			formatLatency(stream.P50MS), formatLatency(stream.P99MS), formatLatency(stream.MaxMS),
			attempts,
		})
	}
	return rows
}

func (r *Report) getPropertyTable() [][]string {
	var rows [][]string
	for _, property := range r.Properties {
		if property.Verdict != checker.VerdictNotExercised {
			rows = append(rows, []string{string(property.Verdict), fmt.Sprintf("promise %d", property.Promise), property.Description, formatEvidence(property)})
		}
	}
	return rows
}

func formatEvidence(property checker.PropertyResult) string {
	if property.ViolationCount > 0 {
		return fmt.Sprintf("%s violated of %s", formatCount(property.ViolationCount), formatCount(property.CheckedCount))
	}
	if property.SkippedCount > 0 {
		return fmt.Sprintf("%s checked, %s skipped after a violation on their key or a lag of the generator", formatCount(property.CheckedCount), formatCount(property.SkippedCount))
	}
	return formatCount(property.CheckedCount) + " checked"
}

// getFigures returns the label and value of each figure that was measured.
func (r *Report) getFigures() [][]string {
	var rows [][]string
	addFigure := func(isMeasured bool, label, value string) {
		if isMeasured {
			rows = append(rows, []string{label, value})
		}
	}
	addFigure(r.NodeCount > 0, "Nodes", strconv.Itoa(r.NodeCount))
	addFigure(r.RowCount > 0, "Loaded", fmt.Sprintf("%s rows in %.1f s", formatCount(r.RowCount), r.LoadSeconds))
	addFigure(true, "Checked", fmt.Sprintf("%s operations and %s rows in %.1f s", formatCount(r.CheckedOperations), formatCount(r.CheckedRows), r.CheckSeconds))
	addFigure(r.CPUSeconds > 0, "Node CPU time", fmt.Sprintf("%.1f s", r.CPUSeconds-r.GatewayCPUSeconds))
	addFigure(r.GatewayCPUSeconds > 0, "Gateway CPU time", fmt.Sprintf("%.1f s", r.GatewayCPUSeconds))
	addFigure(r.GeneratorCPUSeconds > 0, "Generator CPU time", fmt.Sprintf("%.1f s", r.GeneratorCPUSeconds))
	addFigure(r.PeakMemoryBytes > 0, "Peak node memory", fmt.Sprintf("%.2f GiB", float64(r.PeakMemoryBytes)/(1<<30)))
	addFigure(r.HotWriteFraction > 0, "Writes to the hottest 0.01% of keys", fmt.Sprintf("%.1f%%", 100*r.HotWriteFraction))
	addFigure(r.FaultsInjected > 0, "Faults injected", strconv.Itoa(r.FaultsInjected))
	addFigure(r.MaxTimeToFullRedundancyMS > 0, "Longest time to full redundancy", fmt.Sprintf("%.1f s", r.MaxTimeToFullRedundancyMS/1000))
	for _, resharding := range r.Reshardings {
		addFigure(true, fmt.Sprintf("%.40s", resharding.Goal), fmt.Sprintf("%.1f s, from %.1f s", (resharding.End-resharding.Start).Seconds(), resharding.Start.Seconds()))
	}
	if resolutionMS := r.MaxResolveAfterHealMS; resolutionMS != nil {
		addFigure(*resolutionMS > 0, "Longest resolution after healing", fmt.Sprintf("%.0f ms", *resolutionMS))
	}
	if r.LeaderChanges != nil {
		addFigure(*r.LeaderChanges > 0, "Leader changes", strconv.Itoa(*r.LeaderChanges))
	}
	addFigure(r.MaxShardStallMS > 0, "Longest shard stall", fmt.Sprintf("%.0f ms (shard %d, from %.1f s)", r.MaxShardStallMS, r.StalledShard, r.StallStartSeconds))
	addFigure(r.MaxFeedLagMS > 0, "Longest feed lag", fmt.Sprintf("%.0f ms", r.MaxFeedLagMS))
	addFigure(r.MaxBackupLagMS > 0, "Longest backup lag", fmt.Sprintf("%.0f ms", r.MaxBackupLagMS))
	addFigure(r.MaxGeneratorLagMS > 0, "Longest generator lag", fmt.Sprintf("%.1f ms", r.MaxGeneratorLagMS))
	return rows
}

// getDetails returns the label and value of the secondary figures.
func (r *Report) getDetails() [][]string {
	rows := append(r.Costs.getFigures(), r.getBreakdownFigures()...)
	if r.Holds != nil {
		rows = append(rows, []string{"Holds", r.Holds.String()})
	}
	for _, name := range r.getStreamNames() {
		if holds := r.Streams[name].Holds; holds.Expired > 0 && r.Holds != nil && holds.Expired < r.Holds.Expired {
			rows = append(rows, []string{"Holds of " + name, holds.String()})
		}
		if refusals := r.Streams[name].Refusals; len(refusals) > 0 {
			rows = append(rows, []string{"Refusals of " + name, formatRefusals(refusals)})
		}
	}
	for _, note := range r.Notes {
		rows = append(rows, []string{"Note", note})
	}
	return rows
}

func formatRefusals(counts map[string]int64) string {
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, formatCount(counts[reason])+" "+reason)
	}
	return strings.Join(parts, ", ")
}

// formatCount formats a count that is not negative, with thousands separators.
func formatCount(count int64) string {
	if count < 1000 {
		return strconv.FormatInt(count, 10)
	}
	return fmt.Sprintf("%s,%03d", formatCount(count/1000), count%1000)
}
