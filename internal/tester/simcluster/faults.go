package simcluster

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// faultKind injects one fault, and returns the function that undoes it, or nil.
type faultKind func(*faultInjector) (undo func())

var faultKinds = []faultKind{
	(*faultInjector).crashNode, (*faultInjector).crashAtMessage, (*faultInjector).crashAtMessage,
	(*faultInjector).crashZone, (*faultInjector).crashGroup, (*faultInjector).transferLeadership,
	(*faultInjector).pauseNode, (*faultInjector).jumpClock,
	(*faultInjector).isolateNode, (*faultInjector).isolateFromGroup, (*faultInjector).isolateFromShards, (*faultInjector).isolateFromClients,
	(*faultInjector).partitionOneWay, (*faultInjector).partitionNodes, (*faultInjector).partitionShards,
	(*faultInjector).deferMessages, (*faultInjector).dropMessageName, (*faultInjector).addNoise,
	(*faultInjector).stallDisk, (*faultInjector).delaySyncs, (*faultInjector).slowNodeOrZone, (*faultInjector).loseData, (*faultInjector).loseData,
	(*faultInjector).loseDataDuringFailover, (*faultInjector).replayMessages, (*faultInjector).deposeLeader,
	(*faultInjector).rebootDuringExclusion, (*faultInjector).rebootDuringExclusion, (*faultInjector).rollBackMachine,
	(*faultInjector).moveReplica, (*faultInjector).retireReplica, (*faultInjector).deposeCoordinator, (*faultInjector).deposeCoordinator,
}

// faultInjector starts overlapping random faults within the fault model.
type faultInjector struct {
	*Cluster
	// random is separate from the cluster's, so that the schedule does not depend on the traffic.
	random            *rand.Rand
	duration, endTime time.Duration
	kinds             []faultKind
	diskCopies        map[*Node][]Disk
	faultCount        int
	// pendingUndos has the actions of scheduleUndo. Those that have run are nil.
	pendingUndos []func()
}

// RunWithFaults runs for duration with about one random fault per meanInterval, heals the
// cluster, and returns the number of faults. Each seed enables another subset of the kinds.
func (c *Cluster) RunWithFaults(duration, meanInterval time.Duration) (faultCount int) {
	return c.runWithFaults(duration, meanInterval, nil)
}

// RunWithCoordinatorFault is RunWithFaults with a first fault that deposes the coordinator of the next commit.
func (c *Cluster) RunWithCoordinatorFault(duration, meanInterval time.Duration) (faultCount int) {
	return c.runWithFaults(duration, meanInterval, (*faultInjector).deposeCoordinator)
}

// RunWithRetirements is RunWithFaults with mostly retirements, and the faults that interfere with one.
func (c *Cluster) RunWithRetirements(duration, meanInterval time.Duration) (faultCount int) {
	return c.runWithFaults(duration, meanInterval, nil, (*faultInjector).retireReplica, (*faultInjector).retireReplica, (*faultInjector).retireReplica,
		(*faultInjector).crashNode, (*faultInjector).loseData, (*faultInjector).rebootDuringExclusion, (*faultInjector).deferMessages)
}

// runWithFaults draws a subset of faultKinds if kinds is empty.
func (c *Cluster) runWithFaults(duration, meanInterval time.Duration, firstKind faultKind, kinds ...faultKind) (faultCount int) {
	injector := &faultInjector{
		Cluster: c, random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), duration: duration, endTime: c.now + duration,
		diskCopies: map[*Node][]Disk{},
	}
	for _, index := range injector.random.Perm(len(faultKinds))[:1+injector.random.IntN(len(faultKinds))] {
		injector.kinds = append(injector.kinds, faultKinds[index])
	}
	if !isPinnedSeed(c.config.Seed) && injector.random.IntN(3) == 0 {
		injector.kinds = append(injector.kinds, slices.Repeat([]faultKind{(*faultInjector).limitWrites}, 1+len(injector.kinds)/4)...)
	}
	if len(kinds) > 0 {
		injector.kinds = kinds
	}
	for index := 0; c.config.StartsOnPreviousBuild && index <= len(injector.kinds)/12; index++ {
		injector.kinds = append(injector.kinds, upgradeFaultKinds...)
	}
	if firstKind != nil {
		injector.faultCount++
		injector.scheduleUndo(firstKind(injector))
	}
	for c.err == nil && c.now < injector.endTime {
		c.RunFor(min(time.Duration(injector.random.ExpFloat64()*float64(meanInterval)), injector.endTime-c.now))
		injector.injectFault()
	}
	c.Logf("healing")
	for index := 0; index < len(injector.pendingUndos); index++ { //nolint:intrange // An undo may append another.
		injector.runUndo(index)
	}
	c.HealFaults()
	return injector.faultCount
}

func (f *faultInjector) injectFault() {
	if f.now >= f.endTime {
		return
	}
	if node := f.drawAnyNode(); f.random.IntN(2) == 0 {
		f.copyDisk(node)
	}
	f.faultCount++
	if undo := f.kinds[f.random.IntN(len(f.kinds))](f); undo != nil {
		f.scheduleUndo(undo)
	}
}

// scheduleUndo ends a fault after 1 ms to 4 s, so that some end before any timeout and some after.
func (f *faultInjector) scheduleUndo(undo func()) {
	f.scheduleUndoAfter(time.Millisecond+time.Duration(f.random.Int64N(int64(4*time.Second)>>f.random.IntN(6))), undo)
}

func (f *faultInjector) scheduleUndoAfter(delay time.Duration, undo func()) {
	index := len(f.pendingUndos)
	f.pendingUndos = append(f.pendingUndos, undo)
	f.ScheduleAction(delay, func() { f.runUndo(index) })
}

func (f *faultInjector) runUndo(index int) {
	if undo := f.pendingUndos[index]; undo != nil {
		f.pendingUndos[index] = nil
		undo()
	}
}

// drawAnyNode is biased towards one shard, so that the faults of a group overlap.
func (f *faultInjector) drawAnyNode() *Node {
	if f.random.IntN(2) == 0 {
		return DrawOne(f.random, f.GetGroup(keyspace.ShardID(GetFeatureSeed(f.config.Seed, "faulty shard")%uint64(f.GetGroupCount())))...)
	}
	return DrawOne(f.random, f.nodes...)
}

// drawNode is biased towards leaders.
func (f *faultInjector) drawNode() *Node {
	node := f.drawAnyNode()
	if leader := f.FindLeader(node.Address.GetShard()); leader != nil && f.random.IntN(2) == 0 {
		return leader
	}
	return node
}

func (f *faultInjector) selectAddresses(isSelected func(wire.Address) bool) []wire.Address {
	var addresses []wire.Address
	for _, node := range f.nodes {
		if isSelected(node.Address) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (f *faultInjector) stopNodes(addresses ...wire.Address) (undo func()) {
	mode := f.random.IntN(4)
	for _, address := range addresses {
		switch node := f.getNode(address); mode {
		case 0:
			node.LosePower()
		case 1:
			node.LosePowerWhileWriting()
		default:
			node.Crash()
		}
		f.scheduleUndo(f.getNode(address).Start)
	}
	return nil
}

func (f *faultInjector) crashNode() func() { return f.stopNodes(f.drawNode().Address) }

func (f *faultInjector) crashZone() func() {
	zone := f.random.IntN(keyspace.ReplicaCount)
	return f.stopNodes(f.selectAddresses(func(a wire.Address) bool { return a.GetReplica() == zone })...)
}

func (f *faultInjector) crashGroup() func() {
	shard := f.drawAnyNode().Address.GetShard()
	return f.stopNodes(f.selectAddresses(func(a wire.Address) bool { return a.GetShard() == shard })...)
}

// matchRandomStep selects messages of one name. Among the next few distinct names, each is equally
// likely, so that a rare protocol step is hit as often as a common one.
func (f *faultInjector) matchRandomStep() Filter {
	skippedCount, seen, selected := f.random.IntN(14), map[string]bool{}, ""
	return func(m *Message) bool {
		name := m.GetName()
		if selected == "" && !seen[name] {
			if seen[name] = true; len(seen) > skippedCount {
				selected = name
			}
		}
		return name == selected
	}
}

// crashAtMessage stops the sender or the receiver of a message, just before or after it is sent.
func (f *faultInjector) crashAtMessage() func() {
	return f.AddTrigger(func(m *Message) bool {
		target := m.From
		if target.IsClient() || !m.To.IsClient() && f.random.IntN(4) == 0 {
			target = m.To
		}
		f.stopNodes(target)
		return f.random.IntN(3) > 0
	}, f.matchRandomStep()).Remove
}

func (f *faultInjector) transferLeadership() func() {
	node := f.drawNode()
	if node.IsRunning() && !node.isPaused {
		f.Logf("%v transfers leadership", node.Address)
		node.Replica.BeginHandOver()
		node.Wake()
		f.scheduleUndoAfter(time.Duration(f.random.IntN(30))*time.Millisecond, func() {
			node.Crash()
			f.scheduleUndo(node.Start)
		})
	}
	return nil
}

func (f *faultInjector) pauseNode() func() {
	node := f.drawNode()
	node.Pause()
	return node.Resume
}

func (f *faultInjector) jumpClock() func() {
	f.drawNode().JumpClock(8 * time.Hour >> f.random.IntN(20))
	return nil
}

func (f *faultInjector) isolateNode() func() { return f.IsolateNodes(f.drawNode().Address).Remove }

// partitionNode disconnects a node from its own group or from all others, but not from the clients.
func (f *faultInjector) partitionNode(isOwnGroup bool) (undo func()) {
	address := f.drawNode().Address
	others := f.selectAddresses(func(a wire.Address) bool { return (a.GetShard() == address.GetShard()) == isOwnGroup })
	return f.DropMessages(MatchBetween([]wire.Address{address}, others)).Remove
}

func (f *faultInjector) isolateFromGroup() func() { return f.partitionNode(true) }

func (f *faultInjector) isolateFromShards() func() { return f.partitionNode(false) }

// isolateFromClients leaves the clients only the other replicas of a node's shard, in one direction or both.
func (f *faultInjector) isolateFromClients() func() {
	address, directions := f.drawNode().Address, 1+f.random.IntN(3)
	return f.DropMessages(func(m *Message) bool {
		return directions&1 != 0 && m.From == address && m.To.IsClient() || directions&2 != 0 && m.To == address && m.From.IsClient()
	}).Remove
}

func (f *faultInjector) partitionOneWay() func() {
	if f.random.IntN(2) == 0 {
		return f.DropMessages(MatchFrom(f.drawNode().Address)).Remove
	}
	return f.DropMessages(MatchTo(f.drawNode().Address)).Remove
}

func (f *faultInjector) partitionNodes() func() {
	drawSide := func() []wire.Address {
		return f.selectAddresses(func(wire.Address) bool { return f.random.IntN(3) == 0 })
	}
	return f.DropMessages(MatchBetween(drawSide(), drawSide())).Remove
}

func (f *faultInjector) partitionShards() func() {
	shard := f.drawAnyNode().Address.GetShard()
	return f.DropMessages(func(m *Message) bool {
		return !m.From.IsClient() && !m.To.IsClient() && (m.From.GetShard() == shard) != (m.To.GetShard() == shard)
	}).Remove
}

// deferMessages delays what one node sends, or one protocol step, possibly across several terms.
func (f *faultInjector) deferMessages() func() {
	if f.random.IntN(2) == 0 {
		return f.DeferMessages(MatchFrom(f.drawNode().Address)).Release
	}
	rule := f.DeferMessages(f.matchRandomStep())
	return func() {
		rule.Remove()
		f.scheduleUndo(rule.Release)
	}
}

// replayMessages delivers a copy of a whole exchange again, in order, after it has ended.
func (f *faultInjector) replayMessages() func() {
	rule := f.ObserveMessages(MatchTo(f.drawNode().Address), (*Message).mayBeDuplicated)
	return rule.Release
}

// deposeLeader leaves a leader serving clients and other shards after its group has replaced it.
// The pause prevents it from detecting that its followers are silent.
func (f *faultInjector) deposeLeader() func() {
	node := f.drawNode()
	group := f.selectAddresses(func(a wire.Address) bool { return a.GetShard() == node.Address.GetShard() })
	cut := f.DropMessages(MatchBetween([]wire.Address{node.Address}, group))
	f.scheduleUndoAfter(time.Second, f.dropAnnouncements(node.Address).Remove)
	node.Pause()
	f.scheduleUndoAfter(time.Duration(600+f.random.IntN(400))*time.Millisecond, func() {
		node.Resume()
		f.scheduleUndo(cut.Remove)
	})
	return nil
}

// dropAnnouncements keeps the other shards from learning at once of a successor of leader.
func (f *faultInjector) dropAnnouncements(leader wire.Address) *Rule {
	return f.DropMessages(func(m *Message) bool {
		return !m.From.IsClient() && m.From != leader && m.From.GetShard() == leader.GetShard() && m.To.GetShard() != leader.GetShard()
	}, MatchName("shard-pong"))
}

// deposeCoordinator replaces a leader during a commit, and delays the messages between it and one
// participant until its successor may have recovered the attempt. The clocks of its followers jump, so
// that they elect that successor before it steps down.
func (f *faultInjector) deposeCoordinator() func() {
	return f.AddTrigger(func(m *Message) bool {
		coordinator, participant := m.From, m.To
		if MatchName("vote")(m) {
			coordinator, participant = participant, coordinator
		}
		delayed := f.DeferMessages(MatchBetween([]wire.Address{coordinator}, []wire.Address{participant}), MatchName("prepare", "vote"))
		delayed.Messages = append(delayed.Messages, m)
		peers := f.selectAddresses(func(a wire.Address) bool { return a.GetShard() == coordinator.GetShard() && a != coordinator })
		f.scheduleUndoAfter(f.drawDuration(30*time.Millisecond), func() {
			cut := f.DropMessages(MatchBetween([]wire.Address{coordinator}, peers))
			f.scheduleUndoAfter(200*time.Millisecond, f.dropAnnouncements(coordinator).Remove)
			for index, peer := range peers {
				f.scheduleUndoAfter(time.Duration(10+20*index)*time.Millisecond, func() { f.getNode(peer).JumpClock(time.Minute) })
			}
			f.scheduleUndoAfter(f.drawDuration(300*time.Millisecond), func() {
				delayed.Release()
				f.scheduleUndo(cut.Remove)
			})
		})
		return false
	}, MatchName(DrawOne(f.random, "prepare", "vote"))).Remove
}

func (f *faultInjector) dropMessageName() func() { return f.DropMessages(f.matchRandomStep()).Remove }

func (f *faultInjector) addNoise() func() {
	drawProbability := func() float64 { return f.random.Float64() * 0.2 * float64(f.random.IntN(2)) }
	f.Noise = Noise{
		Loss: drawProbability(), Duplication: drawProbability(), Delay: drawProbability(),
		Disconnection: drawProbability() / 4, MaxDelay: 4 * time.Second,
	}
	f.Logf("noise %+v", f.Noise)
	return func() { f.scheduleUndo(func() { f.Noise = Noise{} }) }
}

func (f *faultInjector) stallDisk() func() {
	node := f.drawNode()
	if f.now/time.Microsecond%2 == 0 {
		node.SetDiskFull(true)
	} else {
		node.SetDiskStalled(true)
	}
	return func() { node.SetDiskStalled(false) }
}

func (f *faultInjector) delaySyncs() func() {
	node := f.drawNode()
	node.SetSyncDelay(time.Second >> f.random.IntN(7))
	return func() { node.SetSyncDelay(0) }
}

func (f *faultInjector) loseData() func() {
	node := f.drawNode()
	f.replaceDisk(node)
	return node.Start
}

func (f *faultInjector) copyDisk(node *Node) {
	f.diskCopies[node] = append(f.diskCopies[node], node.CopyDisk())
}

// drawDisk is biased towards the latest of copies.
func (f *faultInjector) drawDisk(copies []Disk) Disk {
	return DrawOne(f.random, copies[len(copies)-1], DrawOne(f.random, copies...))
}

// replaceDisk gives node an empty or older disk, if the fault model allows it.
func (f *faultInjector) replaceDisk(node *Node) {
	copies := f.diskCopies[node]
	switch mode := f.random.IntN(6); {
	case !node.CanLoseData():
	case mode == 0 && f.random.IntN(2) == 0:
		node.WipeStore()
	case len(copies) == 0 || mode < 2:
		node.WipeDisk()
	case mode == 2:
		node.RestoreStore(f.drawDisk(copies))
	default:
		// A marker that was rolled back also matches later copies, against which a peer may have no evidence.
		if disk := f.drawDisk(copies); !node.isRollbackUndetected || node.canRestoreMachine(MachineImage{disk: disk}) {
			node.RestoreDisk(disk)
		}
	}
}

// loseDataDuringFailover builds the state that the rejoin protocol exists for, which independent
// faults seldom reach: one follower lags, the other loses what it acknowledged, and the leader
// stops before either has caught up.
func (f *faultInjector) loseDataDuringFailover() func() {
	shard := f.drawAnyNode().Address.GetShard()
	leader := f.FindLeader(shard)
	if leader == nil {
		return nil
	}
	follower := f.GetGroup(shard)[(leader.Address.GetReplica()+1+f.random.IntN(2))%keyspace.ReplicaCount]
	f.copyDisk(follower)
	matchAppends := MatchName("MsgApp", "state-transfer-chunk")
	lag := f.DropMessages(func(m *Message) bool { return m.From == leader.Address && m.To != follower.Address }, matchAppends)
	acknowledgements := f.DeferMessages(MatchFrom(follower.Address), func(*Message) bool { return f.random.IntN(8) == 0 })
	f.scheduleUndoAfter(time.Duration(f.random.IntN(200))*time.Millisecond, func() {
		acknowledgements.Remove()
		catchUp := f.DropMessages(MatchFrom(leader.Address), matchAppends)
		f.replaceDisk(follower)
		follower.Start()
		f.scheduleUndoAfter(time.Duration(f.random.IntN(80))*time.Millisecond, func() {
			acknowledgements.Release()
			f.stopNodes([]wire.Address{leader.Address, follower.Address}[:1+f.random.IntN(2)]...)
			lag.Remove()
			catchUp.Remove()
		})
	})
	return nil
}
