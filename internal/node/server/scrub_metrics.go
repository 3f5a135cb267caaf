package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/puckett-rail/puckett/internal/node/admin"
)

func (s metricSink) addScrubMetrics(status *admin.Status) {
	s.addValue("scrub_files_age_seconds", prometheus.GaugeValue, status.FileScrub.PassAge.Seconds(), "Time since the node has verified all its files, or since its start.")
	s.addValue("scrub_rows_age_seconds", prometheus.GaugeValue, status.Scrub.PassAge.Seconds(), "Time since the replica has found all rows equal to those of its peers, or since its start.")
	s.addCounter("scrub_verified_bytes", status.FileScrub.VerifiedBytes, "Bytes of tables and logs that the scrub has read.")
	s.addCounter("scrub_compared_bytes", status.Scrub.ComparedBytes, "Bytes of rows that the scrub has found equal.")
	s.addFlag("scrub_damage", status.FileScrub.Damage != "", "1 while a damaged file awaits its repair.")
	s.addFlag("scrub_mismatch", status.Scrub.Mismatch != "", "1 while the replicas have different rows, and no majority.")
}

func (s metricSink) addVersionMetrics(status *admin.Status) {
	build := metricSink{s.channel, prometheus.Labels{"node": s.labels["node"], "version": status.BuildVersion}}
	build.addGauge("build_info", 1, "Always 1. The label has the version of the binary.")
	s.addGauge("active_format", uint64(status.ActiveFormat), "Highest format that the node may write.")
	s.addGauge("supported_format", uint64(status.SupportedFormat), "Highest format of its binary. 'puckett cluster finalize' activates it.")
}
