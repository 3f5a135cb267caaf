package clusterfile

// version1Switches are the names that the tuning of a file with format_version 1 can have, and that no node reads.
var version1Switches = []string{
	"disable_escrow_blocks", "disable_half_pace", "disable_pacing", "max_pace", "pace_per_shard", "paces_per_proposal", "relay_interval",
	"block_holder_count", "concurrency", "defer_all_reads", "disable_in_doubt_refusal", "feed_page_bytes",
	"max_append_bytes", "relay_count", "staged_chunk_bytes", "use_only_tcp",
}

// migrateVersion1 converts a file that a release of the formats 1 to 4 has written. It leaves any other unchanged.
func (d *Content) migrateVersion1() {
	if d.FormatVersion != 1 {
		return
	}
	d.FormatVersion = FormatVersion
	for _, name := range version1Switches {
		delete(d.Tuning, name)
	}
}
