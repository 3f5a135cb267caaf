package simcluster

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// overrideInterval is the time for which an operator waits for a leader before each override.
const overrideInterval = 2 * time.Second

// lossInjector makes one shard lose the commits of two replicas, which is outside the fault model.
type lossInjector struct {
	faultInjector
	shard keyspace.ShardID
	// lagging misses commits of the other two. Of those, rejoining loses its disk or its restart marker, and absent stays away.
	lagging, rejoining, absent *Node
	oldDisk                    Disk
}

// RunAcceptedLoss gives a healthy shard a random loss of commits, and ends it with force-rejoin or with the replacement of
// two machines. It calls onResumed once the shard serves in a new recovery epoch. No later commit may be lost, although a further disk
// may be. At the end it heals the cluster, so the absent replica returns.
func (c *Cluster) RunAcceptedLoss(shard keyspace.ShardID, onResumed func()) {
	f := &lossInjector{faultInjector: faultInjector{Cluster: c, random: rand.New(rand.NewPCG(c.random.Uint64(), 0))}, shard: shard}
	group, order := c.GetGroup(shard), f.random.Perm(keyspace.ReplicaCount)
	f.lagging, f.rejoining, f.absent = group[order[0]], group[order[1]], group[order[2]]
	c.hasLoss = true
	f.commitWithoutLaggingReplica()
	previousRecoveryEpoch := c.GetRecoveryEpoch(shard)
	hasResumed := func() bool {
		leader := c.FindLeader(shard)
		return leader != nil && leader.Replica.GetRecoveryEpoch() > previousRecoveryEpoch
	}
	var endAbsence func()
	if f.random.IntN(3) == 0 {
		f.replaceTwoMachines(hasResumed)
	} else {
		endAbsence = f.overrideUntil(hasResumed)
	}
	if !c.RunUntil(10*overrideInterval, hasResumed) {
		c.Fail(fmt.Errorf("liveness: shard %d has no leader in a recovery epoch above %d after an accepted loss", shard, previousRecoveryEpoch))
	}
	c.hasLoss = !c.latestMap.IsEqualTo(c.config.SlotMap)
	onResumed()
	if c.RunFor(f.drawDelay(2 * time.Second)); endAbsence != nil {
		f.loseFurtherDisk(endAbsence)
	}
}

// commitWithoutLaggingReplica lets the two others commit, elect leaders and perhaps exclude it.
func (f *lossInjector) commitWithoutLaggingReplica() {
	f.oldDisk = f.rejoining.CopyDisk()
	f.lagging.Crash()
	for range f.random.IntN(4) {
		f.RunFor(f.drawDelay(2 * time.Second))
		restarted := DrawOne(f.random, f.rejoining, f.absent)
		restarted.Crash()
		restarted.Start()
	}
	f.RunFor(DrawOne(f.random, time.Second, f.config.Options.ExclusionTimeout+2*maxExclusionDelay))
	if f.random.IntN(2) == 0 {
		f.oldDisk = f.rejoining.CopyDisk()
	}
	f.RunFor(f.drawDelay(time.Second))
}

// replaceTwoMachines empties both disks. In half of the cases no command has accepted the loss, so the shard must wait for an override.
func (f *lossInjector) replaceTwoMachines(hasResumed func() bool) {
	isAccepted, loseDisk := f.random.IntN(2) == 0, (*Node).WipeDisk
	if isAccepted {
		loseDisk = (*Node).ReplaceAcceptingLoss
	}
	loseDisk(f.rejoining)
	loseDisk(f.absent)
	for _, number := range f.random.Perm(keyspace.ReplicaCount) {
		f.GetGroup(f.shard)[number].Start()
		f.RunFor(f.drawDelay(time.Second))
	}
	if isAccepted {
		return
	}
	forced := DrawOne(f.random, f.rejoining, f.absent)
	if f.RunUntil(overrideInterval, hasResumed); forced.GetStatus().RejoinPhase != rejoin.PhaseAwaitingOperator || forced.OverrideRejoin() != nil {
		f.Fail(fmt.Errorf("node %v has status %+v beside another empty disk, expected it to await and accept an override", forced.Address, forced.GetStatus()))
	}
}

// overrideUntil forces the replicas that wait for the absent one, and returns the function that ends its absence.
func (f *lossInjector) overrideUntil(hasResumed func() bool) (endAbsence func()) {
	endAbsence = f.silenceNode(f.absent)
	f.rejoining.LosePower()
	f.replaceDiskOrKeep(f.rejoining)
	f.rejoining.Start()
	f.lagging.Start()
	for count := 0; count < 10 && !f.RunUntil(overrideInterval+f.drawDelay(overrideInterval), hasResumed); count++ {
		// A replica that does not wait refuses.
		if f.rejoining.OverrideRejoin() != nil {
			_ = f.lagging.OverrideRejoin()
		}
	}
	return endAbsence
}

func (f *lossInjector) replaceDiskOrKeep(node *Node) {
	switch f.random.IntN(3) {
	case 0:
		node.WipeDisk()
	case 1:
		node.RestoreDisk(f.oldDisk)
	}
}

// loseFurtherDisk may let the absent replica meet only a peer that no longer knows of the new recovery epoch.
func (f *lossInjector) loseFurtherDisk(endAbsence func()) {
	if f.random.IntN(2) == 0 && f.RunUntil(overrideInterval, func() bool { return !f.lagging.hasLostData && !f.absent.hasLostData }) {
		f.lagging.Crash()
		f.rejoining.LosePower()
		if f.replaceDiskOrKeep(f.rejoining); GetFeatureSeed(f.config.Seed, "reinstallation")%4 == 0 {
			f.rejoining.ReinstallMachine()
		}
		f.rejoining.Start()
	}
	endAbsence()
	f.RunFor(f.drawDelay(8 * time.Second))
	f.HealFaults()
	// The absent replica may discard its disk while another is lost. A crash at that time would need another override.
	f.RunUntil(10*overrideInterval, func() bool {
		return !f.rejoining.hasLostData && !f.rejoining.mayDiscardDisk() || f.rejoining.CanLoseData()
	})
}
