package history

import "fmt"

// Partition names the generator that recorded a history. It is zero in a merged one.
type Partition struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// ValidatePartitions requires one history of each generator of a run. Otherwise the checker would report
// the missing or repeated calls as violations.
func ValidatePartitions(histories []*History) error {
	generatorCount, historyCounts := histories[0].Metadata.Partition.Count, map[int]int{}
	for _, part := range histories {
		partition := part.Metadata.Partition
		if partition.Count != generatorCount {
			return fmt.Errorf("the histories are of different runs, with %d and %d generators", generatorCount, partition.Count)
		}
		if firstID := histories[0].Metadata.RunID; part.Metadata.RunID != firstID {
			return fmt.Errorf("the histories are of different runs, with the run IDs %q and %q", firstID, part.Metadata.RunID)
		}
		historyCounts[partition.Index]++
	}
	for index := range generatorCount {
		if historyCounts[index] != 1 {
			return fmt.Errorf("generator %d/%d has %d histories among the arguments, expected 1", index, generatorCount, historyCounts[index])
		}
	}
	return nil
}
