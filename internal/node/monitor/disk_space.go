package monitor

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

const (
	// lowDiskFreeBytes is about what one checkpoint and its compaction write.
	lowDiskFreeBytes = 256 << 20
	// fullDiskFreeBytes is too little for a log file.
	fullDiskFreeBytes = 1 << 20
)

func hasLessFreeSpace(process *admin.Process, byteCount uint64) bool {
	return process.DiskTotalBytes > 0 && process.DiskFreeBytes < byteCount
}

// isDiskFull also covers an idle node, which has no write that waits for space.
func isDiskFull(process *admin.Process) bool {
	return process.IsDiskFull || hasLessFreeSpace(process, fullDiskFreeBytes)
}

func (o *Overview) addDiskSpaceWarnings(config *clusterfile.Config, samples []nodeSample) {
	var hosts []string
	for node := range samples {
		host, process := config.Nodes[node].Host, &samples[node].status.Process
		if hasLessFreeSpace(process, lowDiskFreeBytes) && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
			o.Warnings = append(o.Warnings, fmt.Sprintf("a data disk of %s has only %d MiB free", host, process.DiskFreeBytes>>20))
		}
	}
}
