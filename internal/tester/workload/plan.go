package workload

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/rail"
)

// feasibilityProbeCount is the number of requests of each stream that NewPlan generates, to find
// constraints that the dataset cannot satisfy.
const feasibilityProbeCount = 16

// Plan is a workload bound to a shard count. It is immutable, and so safe for concurrent use.
type Plan struct {
	*Workload
	Layout   *Layout
	Keyspace keyspace.Map
	streams  []streamPlan
	duration time.Duration
}

// streamPlan is a stream with its precomputed distributions.
type streamPlan struct {
	*Stream
	legCounts, seatCounts, segmentCounts distribution
	// hotRows is set if the stream has legs and a positive HotFraction.
	hotRows *hotSet
}

// NewPlan returns the plan of workload on a cluster of shardCount shards, or an error that names the
// fields that such a cluster cannot satisfy. The workload must not change afterwards.
func NewPlan(workload *Workload, shardCount int) (*Plan, error) {
	if err := workload.validateShardCount(shardCount); err != nil {
		return nil, err
	}
	plan := &Plan{Workload: workload, Layout: newLayout(workload), Keyspace: keyspace.NewInitialMap(shardCount), duration: workload.GetDuration()}
	for index := range workload.Streams {
		stream := &workload.Streams[index]
		planned := streamPlan{Stream: stream, legCounts: stream.Legs.toDistribution(), seatCounts: stream.Seats.toDistribution()}
		planned.segmentCounts = stream.getSegments(&workload.Dataset.Seating).toDistribution()
		if stream.Kind.hasLegs() && stream.HotFraction > 0 {
			planned.hotRows = newHotSet(plan.Layout, stream)
		}
		plan.streams = append(plan.streams, planned)
	}
	if err := plan.planDepartures(); err != nil {
		return nil, err
	}
	generator := plan.NewGenerator(0)
	for index := range plan.streams {
		for sequence := range feasibilityProbeCount {
			if err := generator.GenerateRequest(RequestKey{Number: RequestNumber(sequence*maxStreamCount + index)}, &Request{}); err != nil {
				return nil, fmt.Errorf("streams[%d]: %w", index, err)
			}
		}
	}
	return plan, nil
}

// GetHottestShards returns the shard of the hottest stock row or its train's coaches, and that of its route counter. The
// hottest row is the first of the stream that has the most hot requests.
func (p *Plan) GetHottestShards() (stockShard, routeShard keyspace.ShardID) {
	var row int64
	if p.Layout.HotTrainCount > 0 {
		row = p.Layout.getHotTrain(0) * p.Layout.RowsPerTrain
	}
	var highestCount float64
	var hasAssignedSeats bool
	for _, stream := range p.streams {
		if count := stream.GetExpectedCount() * stream.HotFraction; stream.hotRows != nil && count > highestCount {
			row, highestCount, hasAssignedSeats = stream.hotRows.rows[0], count, stream.HasAssignedSeats
		}
	}
	key := p.Layout.formatStockKey(&rail.Builder{}, row)
	if hasAssignedSeats {
		key = rail.FormatCoachKey(int(p.Layout.getTrain(row)), 0, 0)
	}
	return p.Keyspace.GetShard(key), p.Keyspace.GetShard(rail.FormatRouteKey(int(p.Layout.getRoute(row))))
}
