package monitor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

const (
	// minSampleInterval limits the load on the nodes, however many dashboards are open.
	minSampleInterval = 800 * time.Millisecond
	// maxSampleInterval is the longest period over which a rate is averaged.
	maxSampleInterval = 5 * time.Second
	// sampleTimeout is the time after which an unresponsive node counts as down.
	sampleTimeout = 1500 * time.Millisecond
)

// nodeSample is the status of one node, or the reason why it is unavailable.
type nodeSample struct {
	status admin.Status
	err    error
}

// Sampler derives overviews from successive statuses of all nodes. It is safe for concurrent use.
type Sampler struct {
	monitor *Monitor

	mutex      sync.Mutex
	samples    []nodeSample
	sampleTime time.Time
	overview   *Overview
}

// NewSampler returns a sampler that is idle between calls.
func NewSampler(monitor *Monitor) *Sampler { return &Sampler{monitor: monitor} }

// GetOverview returns a recent overview, which the caller must not modify. Rates need two samples,
// so a call after a long pause takes about a second.
func (s *Sampler) GetOverview() *Overview {
	callTime := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch age := time.Since(s.sampleTime); {
	// Concurrent calls share one sample, so that an unresponsive node delays each only once.
	case age < minSampleInterval, s.overview != nil && s.overview.Time.After(callTime):
		return s.overview
	case age > maxSampleInterval:
		s.takeSamples()
		time.Sleep(minSampleInterval - time.Since(s.sampleTime))
	}
	previous := s.samples
	s.takeSamples()
	s.overview = buildOverview(s.monitor.GetConfig(), previous, s.samples)
	return s.overview
}

func (s *Sampler) takeSamples() {
	var group sync.WaitGroup
	switch {
	case s.samples == nil:
		s.monitor.RefreshPlacement(context.Background())
	case slices.ContainsFunc(s.samples, func(sample nodeSample) bool { return sample.err != nil }):
		// A node that did not answer may have moved. The next sample uses the result.
		group.Go(func() { s.monitor.RefreshPlacement(context.Background()) })
	default:
		s.monitor.ReloadConfig()
	}
	// The result is shared, so one caller's cancellation must not end the requests.
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	s.samples, s.sampleTime = make([]nodeSample, len(s.monitor.GetConfig().Nodes)), time.Now()
	for index := range s.samples {
		group.Go(func() { s.samples[index] = s.sampleNode(ctx, wire.Address(index)) })
	}
	group.Wait()
}

// sampleNode discards the status of an incompatible node, which would count as ready and serving.
func (s *Sampler) sampleNode(ctx context.Context, node wire.Address) nodeSample {
	status, err := s.monitor.GetStatus(ctx, node)
	if err != nil {
		return nodeSample{err: err}
	}
	return nodeSample{status: status}
}
