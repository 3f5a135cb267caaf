package server

import (
	"context"
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

const (
	metricPrefix  = "puckett_"
	scrapeTimeout = 5 * time.Second
)

// nodeCollector is a Prometheus collector that reads the node's status once per scrape, so the event
// loop only increments plain integers.
type nodeCollector struct{ node admin.Node }

// newMetricsHandler serves the metrics of sources and of the process.
func newMetricsHandler(sources ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(append(sources, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

// Describe sends nothing, which registers the collector without querying the node.
func (m nodeCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m nodeCollector) Collect(channel chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	status, err := m.node.GetStatus(ctx)
	if err != nil {
		channel <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	sink := metricSink{channel, prometheus.Labels{"node": status.Address.String()}}
	sink.addReplicaMetrics(&status)
	sink.addTransactionMetrics(&status)
	sink.addFeedMetrics(&status)
	sink.addClientMetrics(&status)
	sink.addResourceMetrics(&status)
	sink.addScrubMetrics(&status)
	sink.addVersionMetrics(&status)
}

type metricSink struct {
	channel chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (s metricSink) withLabel(name, value string) metricSink {
	s.labels = maps.Clone(s.labels)
	s.labels[name] = value
	return s
}

func (s metricSink) addReplicaMetrics(status *admin.Status) {
	s.addGauge("shards", uint64(status.CurrentShardCount), "Shards of the cluster.")
	s.addFlag("ready", status.IsReady, "1 if the replica has caught up and knows a leader.")
	s.addFlag("serving", status.IsServing, "1 if the replica leads its shard and answers clients.")
	s.addFlag("rejoined", status.HasRejoined, "1 if the replica has all the data that it may ever have acknowledged.")
	s.addFlag("awaiting_operator", status.RejoinPhase == rejoin.PhaseAwaitingOperator, "1 if commits may be lost, and the replica waits for a current disk or an operator's consent.")
	s.addGauge("accepted_loss_timestamp_seconds", uint64(max(status.RecoveryEpoch.GetTime().Unix(), 0)), "Minute of the shard's last accepted loss of commits, or 0.")
	s.addFlag("excluded", status.IsExcluded, "1 if a peer has excluded the replica.")
	s.addFlag("peer_excluded", status.IsExclusionConfirmed, "1 if the replica has excluded a peer, so that the other can reboot.")
	s.addGauge("host_spare_percent", uint64(status.HostLoad.SparePercent), "Idle share of the host's CPU time.")
	s.addValue("host_busy_seconds_total", prometheus.CounterValue, status.Process.HostCPU.BusyTime.Seconds(), "CPU time of all processes on the node's cores.")
	s.addValue("host_steal_seconds_total", prometheus.CounterValue, status.Process.HostCPU.StealTime.Seconds(), "Time for which the hypervisor withheld those cores.")
	s.addGauge("raft_term", status.Term, "Current Raft term.")
	s.addGauge("raft_commit_index", status.CommitIndex, "Highest committed log index.")
	s.addGauge("raft_applied_index", status.AppliedIndex, "Highest applied log index.")
	s.addCounter("raft_leaderships", status.LeadershipCount, "Terms that this replica has won.")
	for _, reason := range health.Reasons {
		s.withLabel("reason", string(reason)).addCounter("leadership_transfers", status.TransferCounts[reason], "Transfers of leadership that this replica has begun.")
	}
	for _, peer := range status.Address.ListPeers() {
		s.withLabel("peer", peer.String()).addValue("peer_latency_seconds", prometheus.GaugeValue, status.PeerLatencyMS[peer.GetReplica()]/1000,
			"Mean round trip to another replica of the shard, or 0 if the shard is idle or that replica is silent.")
	}
	s.addCounter("state_transfers_sent", status.StateTransferSendCount, "State transfers sent to peers.")
	s.addCounter("state_transfers_installed", status.StateTransferInstallCount, "State transfers received from peers.")
}

func (s metricSink) addTransactionMetrics(status *admin.Status) {
	engine, counters := &status.Txn, &status.Txn.Counters
	s.addCounter("transactions_committed", counters.Committed, "Transactions of clients committed with this node as coordinator.")
	s.addCounter("transactions_rejected", counters.Rejected, "Transactions rejected by a bound or check.")
	s.addCounter("transactions_duplicate", counters.Duplicates, "Requests answered with a recorded outcome.")
	s.addCounter("requests_refused", counters.Refused, "Requests of any method that this node refused, including those that the client then retried.")
	s.addCounter("conflicts", counters.Conflicts, "Attempts refused because of a stale read.")
	s.addCounter("wounds", counters.Wounds, "Attempts aborted in favor of an older request.")
	s.addCounter("prepares", counters.Prepares, "Prepares handled as a participant.")
	s.addCounter("early_commits", counters.EarlyCommits, "Commits in one round that this participant applied before their decision was logged, because other requests waited.")
	s.addCounter("passed_trials", counters.PassedDryRuns, "Attempts with shared locks on their reads in which no guard failed, and which ran again.")
	s.addCounter("deferred_prepares", counters.DeferredPrepares, "Prepares that needed scarce units, and waited for the other guards of their transaction.")
	s.addCounter("grouped_returns", counters.GroupedReturns, "Times that a transaction has waited for a return group, because buyers queued for the units that it returns.")
	s.addCounter("grouped_prepares", counters.Members, "Prepares that were granted as members of groups.")
	s.addCounter("holds_created", counters.Holds, "Holds committed with an ID of this shard.")
	s.addCounter("holds_extended", counters.ExtendedHolds, "Extensions of holds.")
	s.addCounter("holds_confirmed", counters.ConfirmedHolds, "Holds confirmed.")
	s.addCounter("holds_released", counters.ReleasedHolds, "Holds released.")
	s.addCounter("holds_expired", counters.ExpiredHolds, "Holds expired.")
	s.addCounter("hold_failed_reversals", counters.FailedReversals, "Additions that an expiry could not reverse. GetOutcome of the hold lists them.")
	s.addGauge("holds_active", uint64(engine.ActiveHoldCount), "Holds that have not ended.")
	s.addGauge("holds_overdue", uint64(engine.OverdueHoldCount), "Active holds whose expiry is queued or running.")
	s.addCounter("reads", counters.Reads, "Read requests.")
	s.addGauge("transactions_active", uint64(engine.ActiveCount), "Transactions in progress at this coordinator.")
	s.addGauge("transactions_queued", uint64(engine.QueuedCount), "Transactions that wait for admission.")
	s.addGauge("transactions_in_doubt", uint64(engine.InDoubtCount), "Prepared attempts whose coordinator does not answer. Each shard that one blocks counts it.")
	s.addGauge("locks", uint64(engine.LockCount), "Prepared and advisory locks.")
	s.addGauge("lock_waiters", uint64(engine.WaiterCount), "Requests in lock queues.")
	s.addGauge("hot_keys", uint64(engine.HotKeyCount), "Keys in lock-queue mode.")
	s.addGauge("unreachable_shards", uint64(len(engine.UnreachableShards)), "Shards that do not answer this leader.")
	s.addHistogram("commit_duration_seconds", &engine.CommitLatency, "Time from arrival at the coordinator to the decision. Callers see puckett_client_transaction_duration_seconds.")
	s.addCounter("transactions_committed_in_one_round", counters.OneRoundCommits, "Commits across shards that were answered before their decision was logged.")
	for _, stage := range engine.Stages.ListStages() {
		sink := metricSink{s.channel, prometheus.Labels{"node": s.labels["node"], "stage": stage.Name}}
		sink.addHistogram("commit_stage_duration_seconds", stage.Latency,
			"Time in one stage of a commit. admission, all_votes and decision add up to puckett_commit_duration_seconds. entry_wait and replication are parts of one_vote.")
	}
}

// addFeedMetrics reports nothing on a replica that does not serve.
func (s metricSink) addFeedMetrics(status *admin.Status) {
	for _, feed := range status.Txn.Feeds {
		sink := metricSink{s.channel, prometheus.Labels{"node": s.labels["node"], "feed": feed.Name, "backup": strconv.FormatBool(feed.IsBackup)}}
		sink.addValue("feed_acknowledgement_age_seconds", prometheus.GaugeValue, status.GetProgressAge(&feed).Seconds(),
			"Time since the last acknowledgement. For a continuous backup, which acknowledges each restore point, at least the age of its backlog.")
		sink.addValue("feed_backlog_age_seconds", prometheus.GaugeValue, feed.BacklogAge.Seconds(), "Age of the oldest unacknowledged transaction, or 0.")
		sink.addGauge("feed_unacknowledged_bytes", uint64(feed.UnacknowledgedBytes), "Size of the records that this shard retains for the feed.")
		sink.addGauge("feed_max_bytes", uint64(feed.MaxBytes), "Size of those records above which the feed expires.")
		sink.addFlag("feed_expired", feed.IsExpired, "1 if the feed has exceeded that size.")
	}
}

func (s metricSink) addClientMetrics(status *admin.Status) {
	var total wire.CallStatistics
	for index := range status.Calls {
		total.AddIncrease(&wire.CallStatistics{}, &status.Calls[index].CallStatistics)
	}
	const source = " Clients report to any node, so sum over all nodes."
	s.addCounter("client_transactions_refused", total.RefusedCount, "Transactions that ended as refused, by a node or inside the client."+source)
	s.addCounter("client_transactions_unknown", total.UnknownCount, "Transactions whose caller did not learn the outcome."+source)
	s.addHistogram("client_transaction_duration_seconds", &total.Latency,
		"Latency for the caller, with all queues and retries. A refused or unknown transaction counts as its timeout."+source)
}

func (s metricSink) addResourceMetrics(status *admin.Status) {
	s.addCounter("log_syncs", status.Log.Syncs, "Syncs of the Raft log.")
	s.addValue("log_sync_seconds_total", prometheus.CounterValue, status.Log.SyncTime.Seconds(), "Time spent in syncs of the Raft log.")
	s.addCounter("log_written_bytes", status.Log.BytesWritten, "Bytes written to the Raft log.")
	s.addGauge("log_disk_bytes", uint64(status.Log.DiskBytes), "Size of the Raft log's files.")
	s.addGauge("store_disk_bytes", status.Storage.DiskBytes, "Size of the row store's files.")
	s.addCounter("store_lookups", status.Storage.GetCount, "Row lookups.")
	s.addCounter("store_disk_lookups", status.Storage.DiskGetCount, "Row lookups that memory could not answer.")
	s.addCounter("store_blocking_lookups", status.Storage.BlockingGetCount, "Disk lookups for which the event loop waited.")
	s.addGauge("store_memory_budget_bytes", status.Storage.MemoryBudgetBytes, "Bound of the row store's memory.")
	s.addGauge("store_memory_bytes", status.Storage.MemoryBytes, "Memory that the row store uses.")
	s.addHistogram("event_loop_delay_seconds", &status.Loop.Delay, "Time for which the event loop works before it takes more input.")
	s.addFlag("disk_full", status.Process.IsDiskFull, "1 while a write waits for free space.")
	s.addGauge("disk_free_bytes", status.Process.DiskFreeBytes, "Free space in the file system of the data directory.")
	s.addGauge("disk_total_bytes", status.Process.DiskTotalBytes, "Size of that file system.")
	s.addCounter("disk_corruptions", status.Process.Corruptions, "Times that the node quarantined corrupt files.")
	s.addGauge("disk_last_corruption_timestamp_seconds", status.Process.LastCorruptionUnixSeconds, "Time of the last of those, or 0.")
	s.addGauge("connections", status.Transport.ConnectionCount, "Connections of the binary protocol.")
	s.addCounter("connections_refused", status.Transport.RefusedConnections, "Handshakes of the binary protocol that were refused.")
	s.addCounter("network_sent_bytes", status.Transport.BytesSent, "Bytes sent in the binary protocol.")
	s.addCounter("network_received_bytes", status.Transport.BytesReceived, "Bytes received in the binary protocol.")
	s.addCounter("network_dropped_messages", status.Transport.OverflowDrops, "Messages dropped because a send queue was full.")
}

func (s metricSink) addValue(name string, valueType prometheus.ValueType, value float64, help string) {
	s.channel <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, s.labels), valueType, value)
}

func (s metricSink) addCounter(name string, value uint64, help string) {
	s.addValue(name+"_total", prometheus.CounterValue, float64(value), help)
}

func (s metricSink) addGauge(name string, value uint64, help string) {
	s.addValue(name, prometheus.GaugeValue, float64(value), help)
}

func (s metricSink) addFlag(name string, isSet bool, help string) {
	if isSet {
		s.addGauge(name, 1, help)
	} else {
		s.addGauge(name, 0, help)
	}
}

func (s metricSink) addHistogram(name string, latency *histogram.Latency, help string) {
	cumulativeCounts := map[float64]uint64{}
	var count uint64
	for bucket := range histogram.BucketCount - 1 {
		count += latency.Counts[bucket]
		cumulativeCounts[histogram.GetUpperBound(bucket).Seconds()] = count
	}
	description := prometheus.NewDesc(metricPrefix+name, help, nil, s.labels)
	s.channel <- prometheus.MustNewConstHistogram(description, latency.GetCount(), latency.Sum.Seconds(), cumulativeCounts)
}
