package monitor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

const (
	// minSampleInterval limits the load on the nodes, however many dashboards are open.
	minSampleInterval = 800 * time.Millisecond
	// maxSampleInterval is the longest period over which a rate is averaged.
	maxSampleInterval = 5 * time.Second
	// sampleTimeout is the time after which an unresponsive node counts as down.
	sampleTimeout = 1500 * time.Millisecond
	// handOverDuration is longer than a shard lacks a leader during a planned change of it.
	handOverDuration = 150 * time.Millisecond
)

// nodeSample is the status of one node, or the reason why it is unavailable.
type nodeSample struct {
	status admin.Status
	err    error
	// destination is the status of the other end of the node's move, if that answers.
	destination *admin.Status
	// lastMove is the move in the node's last status, if err is not nil.
	lastMove admin.Move
	// hasDestination is true if the destination of lastMove answers.
	hasDestination bool
}

// getLastMove returns the move that the node has reported most recently.
func (s *nodeSample) getLastMove() admin.Move {
	if s.err != nil {
		return s.lastMove
	}
	return s.status.Move
}

// Sampler derives overviews from successive statuses of all nodes. It is safe for concurrent use.
type Sampler struct {
	monitor *Monitor

	mutex sync.Mutex
	// previous and samples have an element for each node of config.
	config            *clusterfile.Config
	previous, samples []nodeSample
	sampleTime        time.Time
	overview          *Overview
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
	s.takeSamples()
	s.overview = buildOverview(s.config, s.previous, s.samples)
	if s.overview.UnlistedShardCount > 0 && len(s.monitor.GetConfig().Nodes) > len(s.samples) {
		// The groups were added during the sample.
		s.takeSamples()
		s.overview = buildOverview(s.config, s.previous, s.samples)
	}
	return s.overview
}

func (s *Sampler) takeSamples() {
	var group sync.WaitGroup
	switch {
	case s.samples == nil:
		s.monitor.RefreshPlacement(context.Background())
	case s.monitor.FollowsGroups || slices.ContainsFunc(s.samples, func(sample nodeSample) bool { return sample.err != nil }):
		// A node that did not answer may have moved, and no sample shows an added group.
		group.Go(func() { s.monitor.RefreshPlacement(context.Background()) })
	default:
		s.monitor.ReloadConfig()
	}
	s.config, s.sampleTime = s.monitor.GetConfig(), time.Now()
	s.previous = make([]nodeSample, len(s.config.Nodes))
	copy(s.previous, s.samples)
	s.samples = make([]nodeSample, len(s.config.Nodes))
	for index := range s.samples {
		group.Go(func() { s.samples[index] = s.sampleNode(wire.Address(index)) })
	}
	if group.Wait(); hasMoves(s.previous) || hasMoves(s.samples) {
		s.resampleUnreadyShards()
	}
	// The refresh may have found moves, which do not change the number of nodes.
	if latest := s.monitor.GetConfig(); len(latest.Nodes) == len(s.samples) {
		s.config = latest
	}
}

func hasMoves(samples []nodeSample) bool {
	return slices.ContainsFunc(samples, func(sample nodeSample) bool { return sample.status.Move.Phase != "" || sample.status.IsTakingOver })
}

// resampleUnreadyShards keeps a sample that fell into a hand-over, or went to a former instance, from showing a fault.
func (s *Sampler) resampleUnreadyShards() {
	var group sync.WaitGroup
	for first := 0; first < len(s.samples); first += keyspace.ReplicaCount {
		shard := s.samples[first : first+keyspace.ReplicaCount]
		if slices.ContainsFunc(shard, func(sample nodeSample) bool { return sample.status.IsServing }) &&
			!slices.ContainsFunc(shard, func(sample nodeSample) bool { return !sample.status.IsReady && !sample.isSwitching() }) {
			continue
		}
		for replica := range shard {
			if !errors.Is(shard[replica].err, context.DeadlineExceeded) {
				group.Go(func() {
					time.Sleep(handOverDuration)
					shard[replica] = s.sampleNode(wire.Address(first + replica))
				})
			}
		}
	}
	group.Wait()
}

// sampleNode discards the status of an incompatible node, which would count as ready and serving.
// It follows a move that it has seen in this sample or in the last one that succeeded.
func (s *Sampler) sampleNode(node wire.Address) nodeSample {
	// The result is shared, so one caller's cancellation must not end the requests.
	ctx, cancel := context.WithTimeout(context.Background(), sampleTimeout)
	defer cancel()
	status, err := s.monitor.GetStatus(ctx, node)
	sample := nodeSample{status: status}
	if err != nil {
		sample = nodeSample{err: err, lastMove: s.previous[node].getLastMove()}
	}
	move := sample.getLastMove()
	if !move.Phase.IsSource() {
		return sample
	}
	entry := placement.Entry{Node: node, Location: move.Destination}
	switch destination, destinationErr := s.monitor.GetInstanceStatus(ctx, entry); {
	case destinationErr != nil:
	case !destination.Move.Phase.IsDestination():
		s.monitor.MergeEntries([]placement.Entry{entry})
		return nodeSample{status: destination}
	case err == nil:
		sample.destination = &destination
	default:
		sample.hasDestination = true
	}
	return sample
}
