// Package workload parses workload files and generates their datasets, arrivals and requests. It
// performs no network I/O, and everything it generates is determined by the workload's seed.
//
// docs/workloads.md describes the file format.
package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/strictyaml"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// Workload is the content of a workload file.
type Workload struct {
	Name    string   `yaml:"name"`
	Seed    int64    `yaml:"seed"`
	Dataset Dataset  `yaml:"dataset"`
	Network Network  `yaml:"network"`
	Clients Clients  `yaml:"clients"`
	Streams []Stream `yaml:"streams"`
	Faults  []Fault  `yaml:"faults"`
}

// Dataset gives the size and initial values of the loaded rows. Money is in cents.
type Dataset struct {
	TrainCount      int64   `yaml:"trains"`
	RowsPerTrain    int64   `yaml:"rows_per_train"`
	SeatsPerRow     int64   `yaml:"seats_per_row"`
	RouteCount      int64   `yaml:"routes"`
	WalletCount     int64   `yaml:"wallets"`
	WalletBalance   int64   `yaml:"wallet_balance"`
	Price           Range   `yaml:"price"`
	HotTrainCount   int64   `yaml:"hot_trains"`
	HotRowsPerTrain int64   `yaml:"hot_rows_per_train"`
	HotSeatsPerRow  int64   `yaml:"hot_seats_per_row"`
	OrderBytes      int     `yaml:"order_bytes"`
	Seating         Seating `yaml:"seating"`
	// PastOrderCount orders and their outcomes exist before the streams start. They are in no history.
	PastOrderCount int64 `yaml:"past_orders"`
}

// Range is an inclusive range of integers.
type Range struct {
	Min int64 `yaml:"min"`
	Max int64 `yaml:"max"`
}

// Network is the latency injected between all nodes, and between nodes and clients.
type Network struct {
	RoundTrip time.Duration `yaml:"round_trip"`
	Jitter    time.Duration `yaml:"jitter"`
	// ZoneRoundTrip, unless it is 0, replaces RoundTrip between different zones.
	ZoneRoundTrip time.Duration `yaml:"zone_round_trip"`
}

// Clients configures the callers of all streams.
type Clients struct {
	// Timeout limits one request, including its retries.
	Timeout time.Duration `yaml:"timeout"`
	// Zone is where the clients are, if Network.ZoneRoundTrip is set.
	Zone int `yaml:"zone"`
	// RetriesRefusals repeats a request that was refused as overloaded, after the delay that the refusal asks for.
	RetriesRefusals bool `yaml:"retry_refusals"`
	// HasRandomIDs makes the transaction IDs UUIDv4, those of past orders too.
	HasRandomIDs bool `yaml:"random_ids"`
	// DuplicateFraction is the fraction of transactions that are sent twice with one ID.
	DuplicateFraction float64 `yaml:"duplicate_fraction"`
	// DuplicateDelay is the longest delay of the second copy.
	DuplicateDelay time.Duration `yaml:"duplicate_delay"`
}

// Parse decodes and validates a workload file. Omitted fields take their defaults.
func Parse(text []byte) (*Workload, error) {
	workload := &Workload{
		Seed: 1,
		Dataset: Dataset{
			TrainCount: 20_000, RowsPerTrain: 400, SeatsPerRow: 500, RouteCount: 2000,
			WalletCount: 30_000_000, WalletBalance: 1_000_000, Price: Range{Min: 500, Max: 20_000},
			HotTrainCount: 300, HotRowsPerTrain: 10, HotSeatsPerRow: 10_000_000, OrderBytes: 96,
			Seating: Seating{CoachCount: 13, SeatsPerCoach: 80, SegmentCount: 10, SeatsPerFare: 200},
		},
		Clients: Clients{Timeout: 5 * time.Second, DuplicateDelay: time.Second},
	}
	if err := strictyaml.Decode(text, workload); err != nil {
		return nil, err
	}
	// A small dataset need not restate the hot set: it is at most the whole dataset.
	dataset := &workload.Dataset
	dataset.HotTrainCount = min(dataset.HotTrainCount, dataset.TrainCount)
	dataset.HotRowsPerTrain = min(dataset.HotRowsPerTrain, dataset.RowsPerTrain)
	if err := workload.validateFields(); err != nil {
		return nil, err
	}
	return workload, nil
}

// GetDuration returns the time at which the last stream ends.
func (w *Workload) GetDuration() time.Duration {
	var duration time.Duration
	for index := range w.Streams {
		duration = max(duration, w.Streams[index].GetEnd())
	}
	return duration
}

// HasStreamKind reports whether any stream has kind.
func (w *Workload) HasStreamKind(kind StreamKind) bool {
	return slices.ContainsFunc(w.Streams, func(stream Stream) bool { return stream.Kind == kind })
}

// GetMinHostCount returns the fewest hosts of a cluster that can run the workload.
func (w *Workload) GetMinHostCount() int {
	hostCount := 1
	if w.Network.ZoneRoundTrip > 0 {
		hostCount = keyspace.ReplicaCount
	}
	for index := range w.Faults {
		if target := &w.Faults[index].Target; target.Kind == TargetHost {
			hostCount = max(hostCount, (target.Host/keyspace.ReplicaCount+1)*keyspace.ReplicaCount)
		}
	}
	return max(hostCount, w.countSurvivableHosts())
}

// GetRowCount returns the number of loaded rows, other than coaches and fares.
func (d *Dataset) GetRowCount() int64 { return d.GetStockRowCount() + d.WalletCount + d.RouteCount }

// GetStockRowCount returns the number of stock rows.
func (d *Dataset) GetStockRowCount() int64 { return d.TrainCount * d.RowsPerTrain }

// ScaleRates multiplies the rate or count of every stream by factor. A count stays at least 1.
func (w *Workload) ScaleRates(factor float64) error {
	if !(factor > 0) || math.IsInf(factor, 0) {
		return fmt.Errorf("rate scale is %v, expected a positive number", factor)
	}
	for index := range w.Streams {
		stream := &w.Streams[index]
		stream.Rate *= factor
		if stream.Count > 0 {
			stream.Count = int64(min(max(1, math.Round(float64(stream.Count)*factor)), math.MaxInt64/2))
		}
	}
	return w.validateFields()
}

// SetDuration makes the streams end at duration. Streams that ran to the old end run to the new
// one, others are truncated to it, and streams and faults that would start after it are removed.
func (w *Workload) SetDuration(duration time.Duration) error {
	if duration <= 0 {
		return fmt.Errorf("duration is %v, expected a positive duration", duration)
	}
	oldEnd := w.GetDuration()
	var streams []Stream
	for _, stream := range w.Streams {
		if stream.Start >= duration {
			continue
		}
		if stream.Duration > 0 && (stream.GetEnd() == oldEnd || stream.GetEnd() > duration) {
			stream.setDuration(duration - stream.Start)
		}
		streams = append(streams, stream)
	}
	if len(streams) == 0 {
		return errors.New("no stream starts within the duration " + duration.String())
	}
	var faults []Fault
	for _, fault := range w.Faults {
		if fault.Start < duration {
			fault.Duration = min(fault.Duration, duration-fault.Start)
			faults = append(faults, fault)
		}
	}
	w.Streams, w.Faults = streams, faults
	return w.validateFields()
}
