package monitor

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// minDiskFreeBytes is about what one checkpoint and its compaction write.
const minDiskFreeBytes = 256 << 20

// addDiskSpaceWarnings also covers an idle node, which learns of a full disk only at its next write.
func (o *Overview) addDiskSpaceWarnings(config *clusterfile.Config, samples []nodeSample) {
	var hosts []string
	for node := range samples {
		host, process := config.Nodes[node].Host, &samples[node].status.Process
		if process.DiskTotalBytes > 0 && process.DiskFreeBytes < minDiskFreeBytes && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
			o.Warnings = append(o.Warnings, fmt.Sprintf("a data disk of %s has only %d MiB free", host, process.DiskFreeBytes>>20))
		}
	}
}
