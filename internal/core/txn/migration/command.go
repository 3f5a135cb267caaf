package migration

import (
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// Action is the kind of a Command.
type Action string

// The actions.
const (
	// ActionExport begins Command.Migration, which then ends without further commands. ActionCancel ends it unless it is released.
	ActionExport Action = "export"
	ActionCancel Action = "cancel"
	// ActionSetMembers gives a shard the epoch of Command.Map. If that removes shards, Watermarks and Feeds are theirs.
	ActionSetMembers Action = "set-members"
	// ActionActivate makes a joining shard serve. All other members have applied the epoch of Command.Map, and had Watermarks
	// and Feeds since. So every decision of the new shard is above the timestamps that a client with an earlier epoch has fixed.
	ActionActivate Action = "activate"
	// ActionRetire prepares the removal of a shard without slots, if it has the epoch of Command.Map. It cannot be undone.
	ActionRetire Action = "retire"
)

// Command is a step for the leader of Shard. It may be lost, repeated or delayed. Only a Report shows that it has had an effect.
type Command struct {
	Shard      keyspace.ShardID    `json:"shard"`
	Action     Action              `json:"action"`
	Migration  protocol.Migration  `json:"migration,omitzero"`
	Map        *keyspace.Map       `json:"map,omitempty"`
	Watermarks protocol.Watermarks `json:"watermarks,omitzero"`
	Feeds      []feed.ShardFeed    `json:"feeds,omitempty"`
	// RemainingShardCount and RemovedTerm are those of protocol.Ownership.
	RemainingShardCount int    `json:"remaining_shard_count,omitempty"`
	RemovedTerm         uint64 `json:"removed_term,omitempty"`
}

// Report is the applied state of a shard, as its leader has it.
type Report struct {
	Term uint64 `json:"term"`
	// FormatVersion is that of the applied log. The previous release omits it.
	FormatVersion format.Version `json:"format_version"`
	// Obstacle, unless it is empty, says why the shard accepts no Command.
	Obstacle string `json:"obstacle,omitempty"`
	// These are the fields of protocol.Ownership.
	Map                 keyspace.Map       `json:"map"`
	Slots               *keyspace.SlotSet  `json:"slots"`
	Role                protocol.ShardRole `json:"role"`
	RemainingShardCount int                `json:"remaining_shard_count,omitempty"`
	RemovedTerm         uint64             `json:"removed_term,omitempty"`
	// These are the fields of protocol.MigrationRecord.
	LastID    keyspace.MigrationID    `json:"last_id"`
	Phase     protocol.MigrationPhase `json:"phase"`
	Migration protocol.Migration      `json:"migration,omitzero"`
	// MayExport is true if the leader would accept an ActionExport, even in protocol.MigrationPurging.
	MayExport bool `json:"may_export,omitempty"`
	// MaxExportSlotCount, unless it is 0, limits the next export, because a larger one has filled its outbox. Each release doubles it.
	MaxExportSlotCount int `json:"max_export_slot_count,omitempty"`
	// HasExpiredExport is true if the leader has cancelled an export because of Options.ErasureTime, and has completed none since.
	HasExpiredExport bool `json:"has_expired_export,omitempty"`

	Watermarks protocol.Watermarks `json:"watermarks"`
	Feeds      []feed.ShardFeed    `json:"feeds,omitempty"`
	// RemovalObstacle, without Slots, is empty if no participant, feed or cut needs the shard, and otherwise names one.
	RemovalObstacle string `json:"removal_obstacle,omitempty"`
}

// GetReport returns a value that shares no mutable memory with the leader.
func (m *Migrator) GetReport() *Report {
	applied, o := m.Applied, m.Applied.Ownership
	report := &Report{
		Term: m.Term, FormatVersion: m.AppliedLog.GetFormatVersion(),
		Map: o.Map, Slots: o.Slots, Role: o.Role, RemainingShardCount: o.RemainingShardCount, RemovedTerm: o.RemovedTerm,
		LastID: applied.LastID, Phase: applied.Phase, Migration: applied.Migration, MayExport: m.mayExport(), HasExpiredExport: m.hasExpiredExport,
		MaxExportSlotCount: m.maxExportSlotCount,
		Feeds:              m.AppliedFeeds.ListFeeds(m.Shard),
		Watermarks:         protocol.Watermarks{Clock: m.AppliedLog.GetClock(), MinIDTime: m.AppliedLog.GetMinIDTime(), HighestCutoff: m.AppliedLog.GetHighestCutoff()},
	}
	if err := m.checkReadiness(); err != nil {
		report.Obstacle = err.Error()
	}
	if o.Role != protocol.RoleJoining && o.Slots.CountSlots() == 0 {
		report.RemovalObstacle = m.findRemovalObstacle()
	}
	return report
}

// findRemovalObstacle is final for transactions and feeds only after an applied retirement, because slots can return until then.
func (m *Migrator) findRemovalObstacle() string {
	hasTransactions := m.Commits.HasWork() || m.Commits.IsRecovering() || m.Admission.HasTransactions() || m.AppliedLog.HasRecords()
	switch {
	case hasTransactions && !mutation.IsActive("removal-ignores-decisions"):
		return "it has transactions whose participants have not acknowledged them"
	case m.Cuts.HasOpenCuts() || m.Cuts.HasArmedCuts():
		return "a backup or snapshot is open"
	case m.AppliedFeeds.CountChunks() > 0 && !mutation.IsActive("removal-ignores-feed"):
		return fmt.Sprintf("the feeds %q have not acknowledged its transactions", m.AppliedFeeds.ListLaggingFeeds())
	default:
		return ""
	}
}

func (m *Migrator) checkReadiness() error {
	if version := m.Log.GetFormatVersion(); !version.Supports(format.FeatureMigrations) {
		return fmt.Errorf("shard %d has format %d, and a migration needs format %d; finalize the upgrade first", m.Shard, version, format.FeatureMigrations)
	}
	if m.verification != nil {
		return fmt.Errorf("shard %d continues after a loss, and serves once the leaders of all other shards have confirmed its slots", m.Shard)
	}
	return nil
}

// ExecuteCommand logs the step of command, unless the shard has already taken it.
func (m *Migrator) ExecuteCommand(command *Command) error {
	switch err := m.checkReadiness(); {
	case err != nil:
		return err
	case command.Shard != m.Shard:
		return fmt.Errorf("the command is for shard %d, expected shard %d", command.Shard, m.Shard)
	case command.Action == ActionExport:
		return m.beginExport(command.Migration)
	case command.Action == ActionCancel:
		m.cancelExport(command.Migration.ID)
		return nil
	case command.Map == nil:
		return errors.New("the command has no map")
	case command.Action == ActionSetMembers || command.Action == ActionActivate:
		return m.setMembers(command)
	case command.Action == ActionRetire:
		return m.retireShard(command)
	default:
		return fmt.Errorf("action %.40q is unknown", command.Action)
	}
}

// setMembers also activates a joining shard.
func (m *Migrator) setMembers(command *Command) error {
	o, isActivation := &m.ownership, command.Action == ActionActivate
	if isActivation != (o.Role == protocol.RoleJoining) || command.Map.GetEpoch() <= o.Map.GetEpoch() {
		return nil
	}
	if o.Role == protocol.RoleRetired && !mutation.IsActive("retired-shard-accepts-a-growth") {
		return fmt.Errorf("shard %d has retired, so it cannot be a member in epoch %d", m.Shard, command.Map.GetEpoch())
	}
	merged, _, err := o.Map.MergeWith(*command.Map)
	if err != nil {
		return err
	}
	if !merged.HasShard(m.Shard) || !merged.GetShardSlots(m.Shard).ContainsSlots(o.Slots) {
		return fmt.Errorf("the map of epoch %d, with %d shards, lacks shard %d or one of its slots", merged.GetEpoch(), merged.GetShardCount(), m.Shard)
	}
	removal := feed.Removal{
		FirstShard: keyspace.ShardID(merged.GetShardCount()), EndShard: keyspace.ShardID(o.Map.GetShardCount()), Clock: command.Watermarks.Clock, Feeds: command.Feeds,
	}
	o.Map, o.RemovedTerm = merged, max(o.RemovedTerm, command.RemovedTerm)
	if !isActivation || !mutation.IsActive("activation-omits-clock") {
		m.raiseWatermarks(command.Watermarks)
	}
	if isActivation {
		o.Role = protocol.RoleActive
		m.Feeds.JoinFeeds(command.Feeds)
	} else if !mutation.IsActive("removal-drops-feed-checkpoints") {
		m.Feeds.InheritFeeds(removal)
	}
	// From here on, requests with an earlier epoch are refused. So the clock of the open batch covers all that were not.
	m.MergeShards(merged)
	m.logOwnership()
	return nil
}

func (m *Migrator) retireShard(command *Command) error {
	o, isIdle := &m.ownership, m.current.Phase == protocol.MigrationIdle || m.current.Phase == protocol.MigrationPurging
	switch {
	case o.Role == protocol.RoleRetired:
	case command.RemainingShardCount < 1 || command.RemainingShardCount > int(m.Shard):
		return fmt.Errorf("remaining shard count is %d, expected 1 to %d", command.RemainingShardCount, m.Shard)
	case o.Role != protocol.RoleActive || command.Map.GetEpoch() != o.Map.GetEpoch():
		return fmt.Errorf("shard %d is not active in epoch %d", m.Shard, command.Map.GetEpoch())
	case o.Slots.CountSlots() > 0 || !isIdle:
		return fmt.Errorf("shard %d has %d slots or a migration, expected none", m.Shard, o.Slots.CountSlots())
	// A creation needs every shard, so this check and that of AdmitRequest leave no partition without one.
	case m.Feeds.CountPartitions() > command.RemainingShardCount:
		return fmt.Errorf("a feed has %d partitions, expected at most %d", m.Feeds.CountPartitions(), command.RemainingShardCount)
	default:
		o.Role, o.RemainingShardCount = protocol.RoleRetired, command.RemainingShardCount
		m.logOwnership()
	}
	return nil
}
