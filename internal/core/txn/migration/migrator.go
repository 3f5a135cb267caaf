package migration

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/admission"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/cut"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/feed"
	"github.com/puckett-rail/puckett/internal/core/txn/hold"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/txn/retention"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Dependencies are the other components of a leader, and its applied state.
type Dependencies struct {
	Rows      rowstore.Scanner
	Peers     *peer.Table
	Locks     *lock.Table
	Log       *batchlog.Log
	Pacer     *flow.BulkPacer
	IDs       *retention.IDExpiry
	Sweeper   *retention.Sweeper
	Admission *admission.Controller
	Commits   *commit.Manager
	Expirer   *hold.Expirer
	Cuts      *cut.Table
	Feeds     *feed.Log
	// RefuseFrozenRequests ends what would delay the drain of frozen slots. It may be repeated.
	RefuseFrozenRequests func()

	Applied      *State
	AppliedLog   *batchlog.State
	AppliedFeeds *feed.Store
}

// Migrator changes the slots and the role of a shard during one term of its leader.
type Migrator struct {
	*env.Environment
	Dependencies

	// CPUShortagePercent is health.Group.GetCPUShortagePercent.
	CPUShortagePercent int

	// current and ownership include the open batch.
	current   protocol.MigrationRecord
	ownership protocol.Ownership
	// hasSlots is true if ownership has a slot.
	hasSlots bool
	// stepBatch, unless it is 0, has the last step, which was logged at stepTime. The next one waits until that is applied.
	stepBatch uint64
	stepTime  time.Duration
	// pacedBytes is the size of the rows or deletions of that step, as far as they need a pause.
	pacedBytes int
	// nextStepTime is that of the next offer, pull or page. It is env.Never while the store reads a page.
	nextStepTime time.Duration
	// maxExportSlotCount is Report.MaxExportSlotCount.
	maxExportSlotCount int
	exportState
	importState
	purgeState
	erasureState
	// verification is nil unless the shard may have lost a change of its slots.
	verification *verification
}

// NewMigrator returns the migrator of a leader that begins its term.
func NewMigrator(e *env.Environment, d Dependencies) *Migrator {
	m := &Migrator{Environment: e, Dependencies: d, current: d.Applied.MigrationRecord, ownership: *d.Applied.Ownership, hasSlots: d.Applied.Ownership.Slots.CountSlots() > 0}
	m.continueCopyAge()
	return m
}

// AdmitRequest reports whether the shard's state allows a request, and otherwise answers it. A shard without slots decides no
// transaction, so that its removal can wait for the earlier ones before it retires.
func (m *Migrator) AdmitRequest(request *env.Request) bool {
	return m.hasSlots && m.ownership.Role == protocol.RoleActive && m.verification == nil || m.admitRestrictedRequest(request)
}

func (m *Migrator) admitRestrictedRequest(request *env.Request) bool {
	replyTo := request.ReplyTo
	creation, isCreation := request.Body.(*wire.FeedCreateRequest)
	switch method := replyTo.Method.GetDescriptor(); {
	case replyTo.Method == wire.MethodProbe || method.HasNoResponse:
		return true
	case m.verification != nil:
		m.SendRefusal(replyTo, kv.RefusalUnavailable, 0)
	case m.ownership.Role == protocol.RoleRetired && isCreation && creation.Definition.PartitionCount > m.ownership.RemainingShardCount:
		m.Log.RespondAfterBatch(replyTo, env.NewInvalidResponse(creation.Definition.Validate(m.ownership.RemainingShardCount)))
	case m.ownership.Role != protocol.RoleJoining && (!method.MayDecide || mutation.IsActive("shard-without-slots-coordinates")),
		m.ownership.Role == protocol.RoleJoining && mutation.IsActive("joining-shard-serves"):
		return true
	default:
		m.SendWrongShard(replyTo)
	}
	return false
}

// HandleMessage processes a message for which IsLeaderMessage is true.
func (m *Migrator) HandleMessage(from wire.Address, payload []byte) {
	r := codec.NewReader(payload[1:])
	switch wire.Kind(payload[0]) {
	case protocol.KindSlotData:
		if data := protocol.ReadSlotData(&r); r.Finish() == nil {
			m.handleData(from, &data)
		}
	case protocol.KindSlotOffer:
		if offer := protocol.ReadSlotOffer(&r); r.Finish() == nil && offer.IsEnded {
			m.handleOfferEnd(&offer.Migration)
		} else if r.Finish() == nil {
			m.handleOffer(from, &offer.Migration)
		}
	default:
		if message := protocol.ReadOwnershipMessage(&r); r.Finish() == nil && message.IsAnswer {
			m.handleOwnershipAnswer(from, &message)
		} else if r.Finish() == nil {
			m.handleOwnershipQuery(from, &message)
		}
	}
	if r.Finish() != nil {
		m.Counters.MalformedMessages++
	}
}

// IsLeaderMessage reports whether Migrator.HandleMessage takes a message of kind.
func IsLeaderMessage(kind wire.Kind) bool {
	return kind == protocol.KindSlotData || kind == protocol.KindSlotOffer || kind == protocol.KindOwnership
}

// sendToReplicas addresses every replica of shard, because without other work no probe finds the successor of a dead leader.
func (m *Migrator) sendToReplicas(shard keyspace.ShardID, message []byte) {
	for replica := range keyspace.ReplicaCount {
		m.Sender.Send(wire.GetNodeAddress(shard, replica), message)
	}
}

// logStep replaces the shard's record.
func (m *Migrator) logStep(record protocol.MigrationRecord) {
	if record.Phase != m.current.Phase {
		m.nextStepTime, m.purgeState = m.Now, purgeState{}
	}
	m.current = record
	m.logRecords(record.AppendRecord(nil))
}

// logOwnership adds m.ownership to the open batch, and leaves that open for the rest of the step.
func (m *Migrator) logOwnership() {
	m.hasSlots = m.ownership.Slots.CountSlots() > 0
	m.Log.AddStateRecord(m.ownership.AppendRecord(nil))
	m.awaitOpenBatch()
}

// logRecords adds records, which are not empty, to the open batch as the end of a step.
func (m *Migrator) logRecords(records []byte) {
	m.Log.AddStateRecord(records)
	m.awaitOpenBatch()
	m.Log.SealIfFull()
}

func (m *Migrator) awaitOpenBatch() {
	m.Log.ScheduleBatch(0)
	m.stepBatch, m.stepTime = m.Log.GetOpenSequence(), m.Now
}

// getWatermarks includes the open batch, and the timestamps that reads have taken without one.
func (m *Migrator) getWatermarks() protocol.Watermarks {
	return protocol.Watermarks{Clock: m.Log.GetClock(), MinIDTime: m.IDs.GetMinIDTime(), HighestCutoff: m.Sweeper.GetHighestCutoff(), Gap: m.Locks.GetDeltaCountGap()}
}

// raiseWatermarks precedes logOwnership.
func (m *Migrator) raiseWatermarks(other protocol.Watermarks) {
	m.Log.AdvanceClock(other.Clock)
	m.IDs.RaiseMinIDTime(other.MinIDTime)
	m.Sweeper.RaiseHighestCutoff(other.HighestCutoff)
	if !mutation.IsActive("handover-omits-delta-count-gap") {
		m.ownership.Gap = m.ownership.Gap.MergeWith(other.Gap)
		m.Locks.SetDeltaCountGap(m.Locks.GetDeltaCountGap().MergeWith(other.Gap))
	}
}

func (m *Migrator) getStepBytes() int {
	return cmp.Or(m.Options.StagedChunkBytes, m.Pacer.GetChunkBytes())
}

// separatesHotSlots reports whether migration has so few slots that its purpose is to move their load. Its copy has no pauses,
// because the overload that it ends would lengthen each. A change of the count of many shards moves as few, but they are a large part of a shard's.
func separatesHotSlots(shards keyspace.Map, migration *protocol.Migration) bool {
	const maxHotSlotCount, hotSlotDivisor = 16, 8
	slotCount := migration.Slots.CountSlots()
	isSmallPartOf := func(shard keyspace.ShardID) bool {
		return shards.HasShard(shard) && slotCount <= shards.GetShardSlots(shard).CountSlots()/hotSlotDivisor
	}
	return slotCount <= maxHotSlotCount && isSmallPartOf(migration.Source) && isSmallPartOf(migration.Target) && !mutation.IsActive("hot-slots-are-paced")
}

// getStepPause follows a page of a copy or purge. While no transaction is queued, the pause is a fraction of that after a client's
// large write, because a migration has a wait of its own for each page, and its outbox grows until it ends.
// A saturated host lengthens the pause also without transactions, because its other nodes need the time. That does not apply with
// Options.ErasureTime, whose deadlines a copy or purge of unknown length could miss because of any such pause.
// A page that is partly empty pauses only in proportion.
func (m *Migrator) getStepPause() time.Duration {
	const unloadedPauseDivisor, maxShortagePause = 5, 100 * time.Millisecond
	pause := m.Pacer.GetChunkPause(m.Now, m.Now-m.stepTime)
	if m.Admission.GetQueuedCount() == 0 {
		pause /= unloadedPauseDivisor
	}
	hasDeadline := m.Options.ErasureTime > 0 && !mutation.IsActive("saturation-pause-ignores-erasure-time")
	if !hasDeadline && !mutation.IsActive("migration-ignores-saturated-hosts") {
		pause = max(pause, maxShortagePause*time.Duration(m.CPUShortagePercent)/100)
	}
	return pause * time.Duration(min(m.pacedBytes, m.getStepBytes())) / time.Duration(m.getStepBytes())
}

// GetNextDeadline returns env.Never while a step is in the log, whose progress causes the next call of AdvanceMigration.
func (m *Migrator) GetNextDeadline() time.Duration {
	switch {
	case m.stepBatch != 0:
		return env.Never
	case m.verification != nil:
		return m.verification.nextStepTime
	case m.current.Phase == protocol.MigrationIdle:
		return env.Never
	case m.isFrozen:
		return min(m.nextStepTime, m.nextRefusalTime, m.drainDeadline)
	default:
		return m.nextStepTime
	}
}

// AdvanceMigration begins the next step if it is due.
func (m *Migrator) AdvanceMigration() {
	if m.stepBatch != 0 {
		if !m.Log.IsApplied(m.stepBatch) {
			return
		}
		m.finishStep()
	}
	switch isDue := m.Now >= m.nextStepTime; {
	case m.verification != nil:
		m.advanceVerification()
	case m.current.Phase == protocol.MigrationIdle:
	case m.current.Phase == protocol.MigrationExporting || m.current.Phase == protocol.MigrationReleased:
		m.advanceExport()
	case !isDue:
	case m.current.Phase == protocol.MigrationPurging || m.isErasingImport():
		m.purgePage()
	case m.mustEraseImport():
		m.beginImportErasure()
	default:
		m.sendPull()
	}
}

// finishStep follows the application of stepBatch.
func (m *Migrator) finishStep() {
	// A target that reads the outbox does not pause, because it must outpace the source's writes.
	if m.stepBatch = 0; m.current.Phase == protocol.MigrationPurging || m.current.Phase == protocol.MigrationImporting && !m.current.Cursor.HasAllRows {
		m.nextStepTime = max(m.nextStepTime, m.Now+m.getStepPause())
	}
	if m.pacedBytes = 0; m.verification != nil && m.Applied.Ownership.VerifiedEpoch == m.verification.recoveryEpoch {
		m.verification = nil
	}
	if m.verification == nil && m.current.Phase != protocol.MigrationExporting {
		m.unfreezeSlots()
	}
}
