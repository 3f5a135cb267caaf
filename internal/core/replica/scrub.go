package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// This file compares the rows of the three replicas. In each round the leader names a range of keys and a log index that no
// replica has applied yet. Each replica hashes that range as of that index, sends the digest to both peers, and judges only
// itself. The leader proceeds to the next range once all three agree. See journal/scrub.md.

// ErrRowsDiverged is wrapped by the result of Replica.Err if both peers have other rows than this replica. Its log is intact.
var ErrRowsDiverged = errors.New("the rows differ from those of both peers")

// GetScrubPace returns ScrubInterval and ScrubBytesPerSecond with their defaults.
func (o *Options) GetScrubPace() (interval time.Duration, bytesPerSecond int) {
	return cmp.Or(o.ScrubInterval, 24*time.Hour), cmp.Or(o.ScrubBytesPerSecond, 4<<20)
}

const (
	scrubRoundsPerSecond = 4
	// A round is repeated after 1/scrubTimeoutDivisor of Options.ScrubInterval, within the two limits.
	scrubTimeoutDivisor              = 100
	minScrubTimeout, maxScrubTimeout = time.Second, time.Minute
	// noReplica is not the number of any replica.
	noReplica = keyspace.ReplicaCount
)

// ScrubStatus describes the comparison of the rows.
type ScrubStatus struct {
	// PassAge is the time since all rows were last found equal, or since New if no such time is known.
	PassAge       time.Duration `json:"pass_age"`
	PassCount     uint64        `json:"pass_count"`
	ComparedBytes uint64        `json:"compared_bytes"`
	// MismatchCount counts the rounds in which any two digests differed.
	MismatchCount uint64 `json:"mismatch_count"`
	// Mismatch describes a difference that no replica repairs, or is empty.
	Mismatch string `json:"mismatch,omitempty"`
}

// DrawScrubDelay returns the time until the next pass, if the last one ended passAge ago. It leaves half of interval for the
// passes themselves, and keeps the replicas of a machine from scrubbing together, even if all are overdue.
func DrawScrubDelay(random *rand.Rand, interval, passAge time.Duration) time.Duration {
	fraction := random.Float64()
	return max(time.Duration((0.1+0.4*fraction)*float64(interval))-passAge, time.Duration(0.1*fraction*float64(interval)))
}

// scrubber is the part of one replica in the comparison.
type scrubber struct {
	*environment
	store  rowstore.Store
	sender *peerSender
	// schedule is separate from environment.random, so that it changes no other draw.
	schedule *rand.Rand

	// nextKey and nextRoundTime describe the round that this replica would start as the leader.
	nextKey       string
	nextRoundTime time.Duration
	// requested is nil unless the replica waits to apply its index, and scan unless it is hashing.
	requested *scrubRange
	scan      *rangeScan
	// digests has the latest of each replica that has not been compared.
	digests [keyspace.ReplicaCount]*rangeDigest
	// copySources is that of durableState. isCopyInPass is true if the current pass began after the last installation.
	copySources  *replicaSet
	isCopyInPass bool

	status   ScrubStatus
	passTime time.Duration
}

func newScrubber(env *environment, store rowstore.Store, sender *peerSender, copySources *replicaSet, seed uint64) scrubber {
	s := scrubber{environment: env, store: store, sender: sender, schedule: rand.New(rand.NewPCG(^seed, uint64(env.address))), copySources: copySources, passTime: env.now}
	s.nextRoundTime = s.now + DrawScrubDelay(s.schedule, s.options.ScrubInterval, 0)
	return s
}

func (s *scrubber) getStatus() ScrubStatus {
	status := s.status
	status.PassAge = s.now - s.passTime
	return status
}

// announceCopySource precedes announceLogBase, which then waits for the record of source too.
func (w *logWriter) announceCopySource(source int) {
	if !w.state.copySources[source] {
		w.state.copySources[source], w.isDirty, w.nextLogBaseSequence = true, true, w.state.sequence+1
	}
}

// recordCopy notes that the store has the rows of source, and so is no second witness of them.
func (s *scrubber) recordCopy(source int) {
	s.abortRound()
	*s.copySources, s.isCopyInPass = replicaSet{}, false
	s.copySources[source] = true
}

// abortRound releases the view of a scan.
func (s *scrubber) abortRound() {
	if s.scan != nil {
		s.scan.view.Close()
	}
	s.requested, s.scan, s.digests[s.self] = nil, nil, nil
}

// startRound is for a leader whose log ends at lastIndex. The request precedes each later entry on its connection.
func (s *scrubber) startRound(lastIndex uint64, applied position) {
	requested := scrubRange{index: lastIndex, startKey: s.nextKey, byteLimit: max(s.options.ScrubBytesPerSecond/scrubRoundsPerSecond, 1)}
	for _, peer := range s.getPeers() {
		s.sender.sendBody(peer, kindScrubRequest, requested.appendTo(nil))
	}
	s.acceptRequest(requested, applied)
}

func (s *scrubber) acceptRequest(requested scrubRange, applied position) {
	s.abortRound()
	s.requested, s.nextKey = &requested, requested.startKey
	s.nextRoundTime = s.now + min(max(s.options.ScrubInterval/scrubTimeoutDivisor, minScrubTimeout), maxScrubTimeout)
	s.handleApplied(applied)
}

// handleApplied follows each entry. A replica that is already past the requested index reports its own, so no peer compares that digest.
func (s *scrubber) handleApplied(applied position) {
	if s.requested == nil || applied.index < s.requested.index && !mutation.IsActive("scrub-hashes-before-its-index") {
		return
	}
	digest := rangeDigest{scrubRange: *s.requested, term: applied.term, copySources: *s.copySources}
	digest.index = max(digest.index, applied.index)
	s.requested, s.scan = nil, newRangeScan(s.store.OpenView(), digest)
}

func (s *scrubber) handleDigest(from int, reader *codec.Reader) {
	if digest := readRangeDigest(reader); reader.Finish() == nil {
		s.digests[from] = &digest
	}
}

// advanceRound returns an error that wraps ErrRowsDiverged if this replica must replace its store.
func (s *scrubber) advanceRound() error {
	if s.scan != nil && s.scan.advanceScan() {
		own := s.scan.digest
		s.abortRound()
		s.digests[s.self] = &own
		for _, peer := range s.getPeers() {
			s.sender.sendBody(peer, kindScrubDigest, own.appendTo(nil))
		}
	}
	own, peers := s.digests[s.self], s.getPeers()
	if own == nil || !own.isComparableTo(s.digests[peers[0]]) || !own.isComparableTo(s.digests[peers[1]]) {
		return nil
	}
	digests := s.digests
	clear(s.digests[:])
	if slices.ContainsFunc(digests[:], func(digest *rangeDigest) bool { return digest.rangeContent != own.rangeContent }) {
		return s.handleMismatch(digests)
	}
	s.completeRange(own)
	return nil
}

func (s *scrubber) completeRange(own *rangeDigest) {
	s.status.Mismatch, s.status.ComparedBytes = "", s.status.ComparedBytes+uint64(own.byteCount)
	s.isCopyInPass = s.isCopyInPass || own.startKey == ""
	if s.nextKey, s.nextRoundTime = own.nextKey, s.now+time.Second/scrubRoundsPerSecond; own.nextKey != "" {
		return
	}
	if s.isCopyInPass {
		*s.copySources = replicaSet{}
	}
	s.status.PassCount++
	s.passTime, s.nextRoundTime = s.now, s.now+DrawScrubDelay(s.schedule, s.options.ScrubInterval, 0)
}

// handleMismatch leaves nextKey unchanged, so the range is compared again until it is repaired. Its text has no key, which is user data.
func (s *scrubber) handleMismatch(digests [keyspace.ReplicaCount]*rangeDigest) error {
	s.status.MismatchCount++
	minority, reason := findMinority(digests)
	if minority == s.self {
		return fmt.Errorf("%w at log index %d", ErrRowsDiverged, digests[s.self].index)
	}
	if minority != noReplica {
		s.logger.Warn("the rows of a peer differ from those of the majority; it will copy them again", "peer", minority, "index", digests[s.self].index)
	} else if s.status.Mismatch != reason {
		s.logger.Error("the replicas have different rows, and none is replaced", "reason", reason, "index", digests[s.self].index)
	}
	s.status.Mismatch = reason
	return nil
}

// findMinority returns the replica against which two independent stores agree, or else noReplica and the reason.
func findMinority(digests [keyspace.ReplicaCount]*rangeDigest) (minority int, reason string) {
	for minority := range digests {
		first, second := (minority+1)%keyspace.ReplicaCount, (minority+2)%keyspace.ReplicaCount
		switch {
		case digests[first].rangeContent != digests[second].rangeContent && !mutation.IsActive("scrub-repairs-without-a-majority"):
		case (digests[first].copySources[second] || digests[second].copySources[first]) && !mutation.IsActive("scrub-counts-a-copy-as-a-witness"):
			return noReplica, fmt.Sprintf("replica %d differs from its peers, of which one may have copied its rows from the other", minority)
		default:
			return minority, ""
		}
	}
	return noReplica, "all three replicas differ"
}

// canScrub is false while the store may lack rows that the log has, or is damaged.
func (r *Replica) canScrub() bool {
	return r.rejoin.phase == rejoin.PhaseJoined && !r.rejoin.hasLostData() && r.damage == DamageNone
}

func (r *Replica) handleScrubRequest(from int, reader *codec.Reader) {
	if requested := readScrubRange(reader); reader.Finish() == nil && from == r.leader && r.canScrub() {
		r.scrubber.acceptRequest(requested, r.applier.applied)
	}
}

// advanceScrub needs no timer for a leader that waits for a follower, because heartbeats wake it.
func (r *Replica) advanceScrub() (next time.Duration) {
	s, peers := &r.scrubber, r.getPeers()
	if r.now >= s.nextRoundTime && r.applier.published.isServing && r.canScrub() && r.detector.hasRecentContact(peers[0]) && r.detector.hasRecentContact(peers[1]) {
		s.startRound(r.log.getLastIndex(), r.applier.applied)
	}
	if err := s.advanceRound(); err != nil {
		r.err = err
		return r.now
	}
	if r.leadership == nil || s.nextRoundTime <= r.now {
		return never
	}
	return s.nextRoundTime
}

// GetScrubStatus returns Status.Scrub as of the last Advance.
func (r *Replica) GetScrubStatus() ScrubStatus { return r.scrubber.getStatus() }

// RestoreScrubSchedule follows New. passAge is the ScrubStatus.PassAge that an earlier process would report by now.
func (r *Replica) RestoreScrubSchedule(passAge time.Duration) {
	s := &r.scrubber
	s.passTime, s.nextRoundTime = r.now-passAge, r.now+DrawScrubDelay(s.schedule, r.options.ScrubInterval, passAge)
}
