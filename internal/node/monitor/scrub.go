package monitor

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// Scrub is the progress of one of the two background checks, on the nodes that answer.
type Scrub struct {
	// CheckedCount of TotalCount nodes or shards have completed a pass since they started. AgeMillis is the oldest of those passes.
	CheckedCount int   `json:"checked_count"`
	TotalCount   int   `json:"total_count"`
	AgeMillis    int64 `json:"age_ms"`
	// ProblemCount of them have damage or a mismatch that is not repaired yet.
	ProblemCount int `json:"problem_count"`
}

func (s *Scrub) addMember(passCount uint64, ageMillis int64, problem string) {
	if s.TotalCount++; passCount > 0 {
		s.CheckedCount, s.AgeMillis = s.CheckedCount+1, max(s.AgeMillis, ageMillis)
	}
	if problem != "" {
		s.ProblemCount++
	}
}

// addScrubs takes the comparison of a shard from its leader, because a follower can miss the end of a pass.
func (o *Overview) addScrubs(config *clusterfile.Config, samples []nodeSample) {
	for index := range samples {
		node, status := wire.Address(index), &samples[index].status
		if samples[index].err != nil {
			continue
		}
		if o.FileScrub.addMember(status.FileScrub.PassCount, status.FileScrub.PassAge.Milliseconds(), status.FileScrub.Damage); status.FileScrub.Damage != "" {
			o.Warnings = append(o.Warnings, fmt.Sprintf("node %v on %s has a damaged file, and repairs it once both peers are ready, one is intact and the copy fits: %s", node, config.Nodes[node].Host, status.FileScrub.Damage))
		}
		if !status.IsServing {
			continue
		}
		if o.RowScrub.addMember(status.Scrub.PassCount, status.Scrub.PassAge.Milliseconds(), status.Scrub.Mismatch); status.Scrub.Mismatch != "" {
			o.Warnings = append(o.Warnings, fmt.Sprintf("the replicas of shard %d have different rows, and no majority can repair them: %s", node.GetShard(), status.Scrub.Mismatch))
		}
	}
}
