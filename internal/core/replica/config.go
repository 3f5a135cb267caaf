package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Engine is the replicated state machine. txn.Engine implements it and documents the methods.
type Engine interface {
	Restore(metadata []byte) error
	EncodeMetadata() []byte
	Apply(now time.Duration, data []byte)
	SetLeader(now time.Duration, term uint64, leader int, isServing bool)
	HandleMessage(now time.Duration, from wire.Address, payload []byte)
	HandleDisconnect(now time.Duration, peer wire.Address)
	Advance(now time.Duration) (next time.Duration)
	HasBatch() bool
	// TakeBatch may overwrite its previous result.
	TakeBatch() []byte
	NeedsLeadershipCheck() bool
	BeginLeadershipCheck() (sequence uint64)
	ConfirmLeadership(sequence uint64)
	GetUnreachableShards() []keyspace.ShardID
	CompareWithOtherLeaders(ownJitter time.Duration) health.Comparison
	SetNetworkRoundTrip(roundTrip time.Duration)
	SetCPUShortage(shortagePercent int)
	SetSupportedFormat(version format.Version)
}

// Log is the write-ahead log. Its operations take effect in call order, and a crash preserves a
// prefix of them that includes everything before the last completed Sync. No method reports an
// error: a log that cannot write never completes the Sync.
type Log interface {
	// Append adds an entry and discards the entries at and above index. The index is at most one
	// above the last, unless the log is empty. The log may retain data, which never changes.
	Append(index, term uint64, data []byte)
	// SaveState replaces the state record, which survives Reset and Truncate. It copies state,
	// which is shorter than 512 bytes.
	SaveState(state []byte)
	// Reset discards all entries.
	Reset()
	// Sync starts to make all earlier operations, and all that was recovered, durable. The owner
	// calls Replica.HandleSynced with this or a later sequence once they are. Sequences increase.
	Sync(sequence uint64)
	// Truncate allows the log to discard the entries at and below index.
	Truncate(index uint64)
	// Read returns the data of an entry that was recovered or synced. The caller retains it.
	Read(index uint64) []byte
	// Prefetch starts to load the synced entries from first to last, so that Read need not wait for
	// the disk. IsPrefetching must be false. The owner calls Replica.Advance when it is false again.
	Prefetch(first, last uint64)
	IsPrefetching() bool
}

// Marker is a record outside the data directory that survives the process but not a reboot.
type Marker interface {
	// Store replaces the record with a copy of data, which is shorter than 64 bytes. It is called
	// after every sync. The data has a checksum, so the write need not be atomic.
	Store(data []byte)
}

// EntryHeader describes an entry of a recovered log.
type EntryHeader struct {
	Term uint64
	// Size is the length of the entry's data.
	Size int
}

// Recovered is what a starting replica found. The zero value is an empty data directory.
type Recovered struct {
	// IsInitialized is true if the files were created by cluster initialization. It is false for
	// files that a node created for itself, on an empty disk or after setting corrupt files aside.
	IsInitialized bool
	// State is the argument of the last Log.SaveState, or empty.
	State []byte
	// Entries describes the consecutive entries of the log, from FirstIndex.
	Entries    []EntryHeader
	FirstIndex uint64
	// Marker is the argument of the last Marker.Store, or empty.
	Marker []byte
	// Disk is the result of rejoin.ClassifyDisk for these files. It must not be a refusal.
	Disk rejoin.DiskState
	// DiscardReason is the error for which this process has just set the replica's previous files aside, or nil.
	DiscardReason error
	// FollowsRetirement is true if IsRetirementComplete has allowed this instance to start on an empty disk. PeerGenerations
	// then has at least the generations of the instances that reported that retirement. Both matter only with rejoin.DiskNew.
	FollowsRetirement bool
	PeerGenerations   GenerationSet
	// AcceptedEpoch is the recovery epoch with which an operator has accepted a loss by starting this instance on an
	// empty disk, or 0. It matters only with rejoin.DiskNew.
	AcceptedEpoch format.RecoveryEpoch
}

// Config connects a Replica to its environment.
type Config struct {
	Self wire.Address
	// Generation is that of this instance of Self.
	Generation Generation
	// MinRecoveryEpoch is the highest of the cluster file and of the saved MachineRecord.
	MinRecoveryEpoch format.RecoveryEpoch
	// ActiveFormat is durable in the data directory. It is raised to format.MinPeerVersion.
	ActiveFormat format.Version
	// GetWallClock numbers a new recovery epoch.
	GetWallClock func() time.Time
	Options      Options
	// Seed drives election jitter and handshake nonces. It must differ at every start.
	Seed      uint64
	Recovered Recovered
	Log       Log
	Marker    Marker
	Store     rowstore.Store
	Engine    Engine
	Sender    wire.Sender
	// Logger receives role changes, rejoin progress and state transfers. Nil discards them.
	Logger *slog.Logger
}

// MaxMessageDataBytes limits the entries or rows that one message between replicas is filled to. The rest of
// wire.MaxMessageBytes is for its header, and for the row that ends a state transfer chunk.
const MaxMessageDataBytes = wire.MaxMessageBytes / 2

// Options are the tunable settings of a Replica. A zero field selects the default.
type Options struct {
	// HeartbeatInterval defaults to 100 ms. An idle leader triples it.
	HeartbeatInterval time.Duration `yaml:"heartbeat_interval"`
	// ElectionTimeout, plus the usual commit latency, is how long a follower waits for a silent
	// leader. It defaults to 500 ms, and is at least twice HeartbeatInterval.
	ElectionTimeout time.Duration `yaml:"election_timeout"`
	// ExclusionTimeout is how long a replica must be silent before the other two exclude it. It
	// is at least ElectionTimeout, and defaults to 8 s, so that the exclusion is confirmed within 10 s.
	ExclusionTimeout time.Duration `yaml:"exclusion_timeout"`
	// LeaderZone, if set, is the zone whose replicas lead while they are healthy. Between distant zones that saves a
	// purchase three of its five long round trips. It is unset by default, because that zone then does most of
	// the work. Set it to the zone of the applications if the zones are regions. See journal/health-model.md.
	LeaderZone ZoneSetting `yaml:"leader_zone"`
	// MaxProposalsInFlight limits the entries that a leader has proposed and not applied. The
	// default of 1 makes a batch of everything that arrives during one commit.
	MaxProposalsInFlight int `yaml:"max_proposals_in_flight"`
	// LazyAppendInterval is how long appends to the lazy follower are coalesced. It defaults to 30 ms.
	LazyAppendInterval time.Duration `yaml:"lazy_append_interval"`
	// ThreeEagerSyncs sends every append to both followers at once, so that a commit waits for the
	// faster of them. It is off because it adds up to half as many syncs and wake-ups again. Turn
	// it on where each replica has its own disk and spare cores. See journal/replication.md.
	ThreeEagerSyncs bool `yaml:"three_eager_syncs"`
	// CheckpointInterval is the longest time for which applied entries stay without a checkpoint.
	// Each interval is drawn between a third of it and all of it. It defaults to 5 minutes,
	// because every checkpoint adds compaction work. Under load the store asks for one sooner.
	CheckpointInterval time.Duration `yaml:"checkpoint_interval"`
	// CheckpointLogBytes bounds the log that a restart reads and applies again, with its padding. It defaults to 24 MiB: a short log soon
	// reuses its segments, and a virtual disk may throttle writes to new blocks. See journal/one-machine.md.
	CheckpointLogBytes int `yaml:"checkpoint_log_bytes"`
	// RetainedLogBytes is how much of the log before the checkpoint stays on disk for a replica
	// that still needs it. A replica further behind receives a state transfer. It defaults to 128 MiB.
	RetainedLogBytes int `yaml:"retained_log_bytes"`
	// MaxRetainedLogAge, unless it is 0, is the age from which an entry is no longer retained for such a replica.
	MaxRetainedLogAge time.Duration `derived:"erasure_time"`
	// CachedLogBytes bounds the synced entries that stay in memory for a replica that lacks them.
	// Older ones are read from the disk. It defaults to 4 MiB.
	CachedLogBytes int `yaml:"cached_log_bytes"`
	// MessageBytes is the target size of a catch-up append or state transfer chunk. It defaults to 256 KiB,
	// and must not exceed MaxMessageDataBytes.
	MessageBytes int `yaml:"message_bytes"`
	// MaxAppendBytes is the size above which an append is sent in fragments. It defaults to MaxMessageDataBytes.
	MaxAppendBytes int `test:"max_append_bytes"`
	// CatchUpBytesPerSecond is the least rate at which a follower of a busy leader reduces its backlog
	// of entries, or stages a state transfer. It defaults to 16 MiB, but a node derives it from its host.
	CatchUpBytesPerSecond int `yaml:"catch_up_bytes_per_second"`
	// ScrubInterval is the time within which the replicas compare all their rows, and a node verifies all its files, if either
	// takes at most half of it at ScrubBytesPerSecond. The defaults are 24 h and 4 MiB.
	ScrubInterval       time.Duration `yaml:"scrub_interval"`
	ScrubBytesPerSecond int           `yaml:"scrub_bytes_per_second"`
}

func (o Options) applyDefaults() Options {
	o.HeartbeatInterval = cmp.Or(o.HeartbeatInterval, 100*time.Millisecond)
	o.ElectionTimeout = max(cmp.Or(o.ElectionTimeout, 500*time.Millisecond), 2*o.HeartbeatInterval)
	o.ExclusionTimeout = max(cmp.Or(o.ExclusionTimeout, 8*time.Second), o.ElectionTimeout)
	o.MaxProposalsInFlight = cmp.Or(o.MaxProposalsInFlight, 1)
	o.LazyAppendInterval = cmp.Or(o.LazyAppendInterval, 30*time.Millisecond)
	o.CheckpointInterval = cmp.Or(o.CheckpointInterval, DefaultCheckpointInterval)
	o.CheckpointLogBytes = cmp.Or(o.CheckpointLogBytes, 24<<20)
	o.RetainedLogBytes = cmp.Or(o.RetainedLogBytes, 128<<20)
	o.CachedLogBytes = cmp.Or(o.CachedLogBytes, 4<<20)
	o.MessageBytes = cmp.Or(o.MessageBytes, 256<<10)
	o.MaxAppendBytes = min(cmp.Or(o.MaxAppendBytes, MaxMessageDataBytes), MaxMessageDataBytes)
	o.CatchUpBytesPerSecond = cmp.Or(o.CatchUpBytesPerSecond, 16<<20)
	o.ScrubInterval, o.ScrubBytesPerSecond = o.GetScrubPace()
	return o
}

// GetPreferredLeader returns the replica that leads shard while it is healthy.
func (o *Options) GetPreferredLeader(shard keyspace.ShardID) int {
	if zone, isSet := o.LeaderZone.GetZone(); isSet {
		return zone
	}
	return keyspace.GetPreferredLeader(shard)
}

// ZoneSetting is one of ZoneSettings, or empty, which means "none".
type ZoneSetting string

// ZoneSettings has the name of each zone, followed by that of no zone.
var ZoneSettings = []ZoneSetting{"0", "1", "2", "none"}

// GetZone returns the zone that the setting names, if it names one.
func (s ZoneSetting) GetZone() (zone int, isSet bool) {
	zone = slices.Index(ZoneSettings[:keyspace.ReplicaCount], s)
	return zone, zone >= 0
}
