package monitor

import (
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// Build describes the nodes that answer, and have the same version and formats.
type Build struct {
	// Version is that of `puckett --version`.
	Version         string         `json:"version"`
	SupportedFormat format.Version `json:"supported_format"`
	ActiveFormat    format.Version `json:"active_format"`
	NodeCount       int            `json:"node_count"`
	Hosts           []string       `json:"hosts"`
}

func (o *Overview) addBuilds(config *clusterfile.Config, samples []nodeSample) {
	for node := range samples {
		status := &samples[node].status
		// An incompatible node has a status besides its error.
		if status.ClusterID == "" {
			continue
		}
		index := slices.IndexFunc(o.Builds, func(build Build) bool {
			return build.Version == status.BuildVersion && build.SupportedFormat == status.SupportedFormat && build.ActiveFormat == status.ActiveFormat
		})
		if index < 0 {
			index, o.Builds = len(o.Builds), append(o.Builds, Build{Version: status.BuildVersion, SupportedFormat: status.SupportedFormat, ActiveFormat: status.ActiveFormat})
		}
		build := &o.Builds[index]
		if build.NodeCount++; !slices.Contains(build.Hosts, config.Nodes[node].Host) {
			build.Hosts = append(build.Hosts, config.Nodes[node].Host)
		}
	}
	if len(o.Builds) != 1 || o.ReadyNodeCount < o.NodeCount {
		return
	}
	if build := &o.Builds[0]; build.ActiveFormat < build.SupportedFormat {
		o.Warnings = append(o.Warnings, fmt.Sprintf("the upgrade is not finalized; 'cluster finalize' activates format %d, and prevents a rollback", build.SupportedFormat))
	}
}
