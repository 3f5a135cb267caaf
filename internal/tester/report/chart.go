package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

// The geometry of the charts. page.html has the same numbers. X is in percent and Y in pixels, so that
// the labels keep their size at any width.
const (
	plotWidth      = 100
	plotTop        = 10
	plotHeight     = 200
	faultRowHeight = 32
	// colorCount is the number of series colors in page.css.
	colorCount = 10
)

// timeline is the charts of a run, which share one time axis.
type timeline struct {
	durationSeconds float64
	TimeTicks       []tick
	Charts          []chart
	FaultRows       []tick
	FaultsHeight    int
	Faults          []faultMark
}

// tick is a label at a coordinate of one axis.
type tick struct {
	Position float64
	Label    string
}

type chart struct {
	Title      string
	ValueTicks []tick
	Series     []series
}

// series is one line. Path is SVG path data.
type series struct {
	Name, Path string
	Color      int
	IsDashed   bool
}

// faultMark is the bar of one fault. IsShaded extends it over the charts.
type faultMark struct {
	X, Y, Width float64
	Title       string
	IsShaded    bool
}

// buildTimeline returns nil if no stream has a timeline.
func (r *Report) buildTimeline() *timeline {
	t := &timeline{}
	var maxCount, maxLatency float64
	for _, stream := range r.Streams {
		for _, second := range stream.Timeline {
			t.durationSeconds = max(t.durationSeconds, float64(second.Second+1))
			maxCount, maxLatency = max(maxCount, float64(second.Offered), float64(second.Committed)), max(maxLatency, second.P99MS)
		}
	}
	if t.durationSeconds == 0 {
		return nil
	}
	for seconds, step := 0.0, getTickStep(t.durationSeconds, 12); seconds <= t.durationSeconds; seconds += step {
		t.TimeTicks = append(t.TimeTicks, tick{Position: t.getX(seconds), Label: fmt.Sprintf("%.0f s", seconds)})
	}
	t.Charts = []chart{t.buildThroughputChart(r, maxCount), t.buildLatencyChart(r, maxLatency)}
	t.addFaults(r)
	return t
}

// getTickStep returns the lowest of 1, 2, 5, 10, 20, ... that divides extent into at most tickCount intervals.
func getTickStep(extent, tickCount float64) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if step := factor * magnitude; extent <= step*tickCount {
				return step
			}
		}
	}
}

func roundCoordinate(coordinate float64) float64 { return math.Round(coordinate*100) / 100 }

func (t *timeline) getX(seconds float64) float64 {
	return roundCoordinate(plotWidth * min(max(seconds/t.durationSeconds, 0), 1))
}

// getY converts a fraction of the value axis to a coordinate.
func getY(fraction float64) float64 { return roundCoordinate(plotTop + plotHeight*(1-fraction)) }

func (t *timeline) buildThroughputChart(r *Report, maxCount float64) chart {
	step := getTickStep(maxCount, 5)
	axisMax := max(math.Ceil(maxCount/step), 1) * step
	c := chart{Title: "Requests in each second: committed (solid) and offered (dashed)"}
	for count := 0.0; count <= axisMax; count += step {
		c.ValueTicks = append(c.ValueTicks, tick{Position: getY(count / axisMax), Label: formatCount(int64(count))})
	}
	for index, name := range r.getStreamNames() {
		seconds := r.Streams[name].Timeline
		c.Series = append(c.Series,
			series{Name: name, Color: index % colorCount, IsDashed: true, Path: t.formatPath(seconds, func(s Second) float64 { return float64(s.Offered) / axisMax })},
			series{Name: name, Color: index % colorCount, Path: t.formatPath(seconds, func(s Second) float64 { return float64(s.Committed) / axisMax })})
	}
	return c
}

func (t *timeline) buildLatencyChart(r *Report, maxLatency float64) chart {
	decadeCount := math.Ceil(math.Log10(max(maxLatency, 10)))
	c := chart{Title: "99th percentile of latency in each second (logarithmic scale)"}
	for decade := 0.0; decade <= decadeCount; decade++ {
		c.ValueTicks = append(c.ValueTicks, tick{Position: getY(decade / decadeCount), Label: formatCount(int64(math.Pow(10, decade))) + " ms"})
	}
	for index, name := range r.getStreamNames() {
		c.Series = append(c.Series, series{Name: name, Color: index % colorCount, Path: t.formatPath(r.Streams[name].Timeline, func(s Second) float64 {
			if s.P99MS == 0 {
				return math.NaN()
			}
			return math.Log10(max(s.P99MS, 1)) / decadeCount
		})})
	}
	return c
}

// formatPath connects the middles of the seconds, with a gap wherever getFraction returns NaN. Each
// subpath starts with a segment of length zero, so that an isolated second shows as a dot.
func (t *timeline) formatPath(seconds []Second, getFraction func(Second) float64) string {
	var path strings.Builder
	format := "M%g %gh0"
	for _, second := range seconds {
		fraction := getFraction(second)
		if math.IsNaN(fraction) {
			format = "M%g %gh0"
			continue
		}
		fmt.Fprintf(&path, format, t.getX(float64(second.Second)+0.5), getY(fraction))
		format = "L%g %g"
	}
	return path.String()
}

// addFaults gives each kind of fault one row.
func (t *timeline) addFaults(r *Report) {
	const minWidth = 0.5
	for _, fault := range r.Faults {
		if fault.Error != "" {
			continue
		}
		row := slices.IndexFunc(t.FaultRows, func(row tick) bool { return row.Label == fault.Kind })
		if row < 0 {
			row = len(t.FaultRows)
			t.FaultRows = append(t.FaultRows, tick{Position: float64(row * faultRowHeight), Label: fault.Kind})
		}
		start, end := t.getX(fault.Start.Seconds()), t.getX(fault.End.Seconds())
		t.Faults = append(t.Faults, faultMark{
			X: start, Y: t.FaultRows[row].Position, Width: roundCoordinate(max(end-start, minWidth)), IsShaded: fault.Kind != checker.ClockSkewKind,
			Title: describeFault(fault),
		})
	}
	t.FaultsHeight = len(t.FaultRows) * faultRowHeight
}

func describeFault(fault history.Fault) string {
	if fault.Kind == history.ExternalFaultKind {
		return "faults from outside, at unknown times in this period"
	}
	return fmt.Sprintf("%s %s, %d nodes", fault.Kind, fault.Target, len(fault.Nodes))
}
