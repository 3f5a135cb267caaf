package history

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// Resharding is one change of the owners of slots. From Start to End a slot can need both its earlier owner and that in SlotMap.
type Resharding struct {
	// Goal is the subcommand with its flags.
	Goal    string        `json:"goal"`
	Start   time.Duration `json:"start_ns"`
	End     time.Duration `json:"end_ns"`
	SlotMap keyspace.Map  `json:"slot_map"`
}

// AddResharding records one that began after the end of the previous one.
func (h *History) AddResharding(resharding Resharding) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Metadata.Reshardings = append(h.Metadata.Reshardings, resharding)
}

// ListSlotMaps returns the maps that may have given a slot its owner at some time of period.
func (m *Metadata) ListSlotMaps(period Interval) []keyspace.Map {
	slotMaps := []keyspace.Map{keyspace.NewInitialMap(m.ShardCount)}
	if m.SlotMap != nil {
		slotMaps[0] = *m.SlotMap
	}
	for _, resharding := range m.Reshardings {
		if resharding.End < period.Invoked {
			slotMaps[0] = resharding.SlotMap
		} else if resharding.Start <= period.Completed {
			slotMaps = append(slotMaps, resharding.SlotMap)
		}
	}
	return slotMaps
}
