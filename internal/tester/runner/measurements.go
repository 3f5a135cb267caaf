package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/checker"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// measurements are what one generator measured, in a form that can be merged. A history file stores them,
// because its records lack the streams, the scheduled arrivals and most refused requests.
type measurements struct {
	Seed    uint64           `json:"seed"`
	Streams []measuredStream `json:"streams"`
	// Holds is nil without a checkout stream.
	Holds  *report.Holds `json:"holds"`
	MaxLag time.Duration `json:"max_lag_ns"`
	// InconclusiveReasons are the reasons against a pass that the records do not show.
	InconclusiveReasons []string `json:"inconclusive_reasons"`
	// Figures and Dataset are nil in a history that does not record them.
	Figures *report.RunFigures `json:"figures"`
	Dataset *workload.Dataset  `json:"dataset"`
	// WatchedNodeCount is the number of nodes whose exit the generator would have noticed.
	WatchedNodeCount int                 `json:"watched_node_count"`
	NodeExits        []checker.Violation `json:"node_exits"`
}

type measuredStream struct {
	Name       string           `json:"name"`
	Start      time.Duration    `json:"start_ns"`
	Duration   time.Duration    `json:"duration_ns"`
	Statistics streamStatistics `json:"statistics"`
}

func (s *statistics) getMeasurements(plan *workload.Plan) measurements {
	measured, holds := measurements{Seed: uint64(plan.Seed), MaxLag: s.maxLag}, &report.Holds{}
	for index := range plan.Streams {
		stream := &plan.Streams[index]
		measured.Streams = append(measured.Streams, measuredStream{stream.Name, stream.Start, stream.Duration, s.streams[index]})
		if stream.Kind == workload.KindWatch {
			measured.Streams = append(measured.Streams, measuredStream{stream.Name + watchLagSuffix, stream.Start, plan.GetDuration() - stream.Start, s.streams[len(plan.Streams)+index]})
		}
		if stream.Kind != workload.KindCheckout {
			continue
		}
		holds.Add(s.streams[index].Holds)
		if measured.Holds = holds; stream.HoldDeadline == 0 {
			measured.Streams = append(measured.Streams, measuredStream{stream.Name + holdEndSuffix, stream.Start, stream.Duration, s.streams[len(plan.Streams)+index]})
		}
	}
	return measured
}

// mergeMeasurements adds those of another generator, which must not be used afterwards.
func (m *measurements) mergeMeasurements(other *measurements) error {
	if m.Streams == nil {
		*m = *other
		return nil
	}
	hasSameName := func(a, b measuredStream) bool { return a.Name == b.Name }
	if !slices.EqualFunc(m.Streams, other.Streams, hasSameName) || (m.Holds == nil) != (other.Holds == nil) {
		return errors.New("the histories are of workloads with different streams")
	}
	for index := range m.Streams {
		m.Streams[index].Statistics.mergeStatistics(&other.Streams[index].Statistics)
	}
	if m.Holds != nil {
		m.Holds.Add(*other.Holds)
	}
	if m.Figures == nil || other.Figures == nil {
		m.Figures = nil
	} else {
		m.Figures.MergeFigures(other.Figures)
	}
	m.WatchedNodeCount, m.NodeExits = m.WatchedNodeCount+other.WatchedNodeCount, append(m.NodeExits, other.NodeExits...)
	m.MaxLag, m.InconclusiveReasons = max(m.MaxLag, other.MaxLag), append(m.InconclusiveReasons, other.InconclusiveReasons...)
	return nil
}

func (m *measurements) fillReport(result *report.Report) {
	result.Seed, result.Holds, result.MaxGeneratorLagMS = m.Seed, m.Holds, report.ToMilliseconds(m.MaxLag)
	result.Streams = map[string]*report.Stream{}
	for index := range m.Streams {
		stream := &m.Streams[index]
		result.Streams[stream.Name] = stream.Statistics.buildStreamReport(stream.Start, stream.Duration)
	}
}

// CheckHistories merges the saved histories of one run's generators, checks them, and reports their combined measurements.
func CheckHistories(parts []*history.History) (*report.Report, error) {
	if err := history.ValidatePartitions(parts); err != nil {
		return nil, err
	}
	merged := history.Merge(parts...)
	var total measurements
	for _, encoded := range merged.Metadata.Measurements {
		var part measurements
		if err := json.Unmarshal(encoded, &part); err != nil {
			return nil, fmt.Errorf("decode the measurements of a history: %w", err)
		}
		if err := total.mergeMeasurements(&part); err != nil {
			return nil, err
		}
	}
	result, start := &report.Report{Workload: merged.Metadata.Name}, time.Now()
	checked := checker.Check(merged, checker.Options{CrossCheck: true})
	result.SetCheckResult(merged, checked, time.Since(start))
	total.fillReport(result)
	if total.Figures != nil && total.Dataset != nil {
		result.RunFigures, result.HotWriteFraction = *total.Figures, computeHotWriteFraction(merged, total.Dataset)
	} else {
		result.Notes = []string{"the history records neither the figures nor the notes of its run, so only those of the streams and the check are measured"}
	}
	result.SetNodeExits(total.WatchedNodeCount, total.NodeExits...)
	result.MarkInconclusive(total.InconclusiveReasons...)
	return result, nil
}
