package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
)

// restoreMachine gives node an old disk, and no record of a later write.
func restoreMachine(node *simcluster.Node, disk simcluster.Disk) {
	node.ReinstallMachine()
	node.RestoreDisk(disk)
}

// rollBackTwoMachines leaves all nodes stopped. The witness lacks the last commit, but knows of later writes than its peers now have.
func (g *group) rollBackTwoMachines() (first, second, witness *simcluster.Node) {
	first, second, witness = g.nodes[0], g.nodes[1], g.nodes[2]
	disks := [...]simcluster.Disk{first.CopyDisk(), second.CopyDisk()}
	for range 3 {
		g.commitKeys(1)
		g.expectConvergence()
	}
	witness.Crash()
	g.commitKeys(1)
	g.RunFor(time.Second)
	restoreMachine(first, disks[0])
	restoreMachine(second, disks[1])
	return first, second, witness
}

func TestWitnessRevealsTwoRolledBackMachines(t *testing.T) {
	for index := range 6 {
		delayedIndex, isWitnessRebooted := index%3, index >= 3
		t.Run(fmt.Sprint("slow node ", delayedIndex, ", rebooted witness ", isWitnessRebooted), func(t *testing.T) {
			g := startGroup(t, simcluster.Config{})
			first, second, witness := g.rollBackTwoMachines()
			if isWitnessRebooted {
				witness.LosePower()
			}
			g.DelayMessages(300*time.Millisecond, matchTo(g.nodes[delayedIndex]))
			g.startNodes()
			g.RunFor(3 * time.Second)
			g.expectOperatorWait(first, second)
			g.expectOverrideResumes(first)
		})
	}
}

func TestWitnessRevealsACopyFromACatchUp(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	emptied, restored, witness := g.nodes[0], g.nodes[1], g.nodes[2]
	g.commitKeys(1)
	g.startCatchUp(restored)
	g.RunFor(time.Second)
	disk := restored.CopyDisk()
	for range 3 {
		g.expectConvergence()
		g.commitKeys(1)
	}
	witness.Crash()
	g.commitKeys(1)
	g.RunFor(time.Second)
	emptied.WipeDisk()
	restoreMachine(restored, disk)
	g.expectOperatorWait(emptied, restored)
}

var previousFormatConfig = simcluster.Config{StartsOnPreviousBuild: true, InitialFormat: format.Version6}

func TestWitnessRevealsTwoRolledBackMachinesBeforeTheFinalization(t *testing.T) {
	g := startGroup(t, previousFormatConfig)
	first, second, _ := g.rollBackTwoMachines()
	g.expectOperatorWait(first, second)
}

// interruptWitness leaves the witness stopped, after it has adopted the incarnations of two rolled-back machines.
func (g *group) interruptWitness() (first, second, witness *simcluster.Node) {
	first, second, witness = g.rollBackTwoMachines()
	g.DropMessages(matchFrom(witness), simcluster.MatchName("handshake-reply"))
	g.startNodes()
	g.RunFor(3 * time.Second)
	witness.Crash()
	return first, second, witness
}

func TestWitnessKeepsItsEvidenceThroughARestartBeforeTheFinalization(t *testing.T) {
	g := startGroup(t, previousFormatConfig)
	first, second, _ := g.interruptWitness()
	g.HealFaults()
	g.expectOperatorWait(first, second)
}

func TestKnownIssuePreviousReleaseErasesTheEvidence(t *testing.T) {
	g := startGroup(t, previousFormatConfig)
	g.AllowForks(0)
	first, _, witness := g.interruptWitness()
	witness.RewriteStateRecord(replica.EncodeStateAsPreviousRelease)
	g.HealFaults()
	g.RunFor(3 * time.Second)
	var violation error
	if phase := first.GetStatus().RejoinPhase; phase != rejoin.PhaseAwaitingOperator {
		violation = fmt.Errorf("a rolled-back node is in phase %v, expected it to await an operator", phase)
	}
	knownbug.ExpectFailure(t, "Two rolled-back machines can pass a replica of the previous release", violation)
}

// The witness learns the incarnation of one from the other, and restarts before it hears from the first.
func TestWitnessKeepsItsEvidenceThroughARestart(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	first, second, witness := g.rollBackTwoMachines()
	g.DropMessages(matchFrom(first), matchTo(witness))
	g.DropMessages(matchFrom(witness))
	g.startNodes()
	g.RunFor(3 * time.Second)
	witness.Crash()
	g.expectOperatorWait(first, second)
}

func TestWitnessRevealsARolledBackSourceOfACatchUp(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	source, emptied, lagging := g.nodes[0], g.nodes[1], g.nodes[2]
	unusedDisk := newGroup(t, simcluster.Config{}).nodes[1].CopyDisk()
	disk := source.CopyDisk()
	g.commitKeys(1)
	g.expectConvergence()
	g.DropMessages(matchTo(lagging), matchAppend)
	g.commitKeys(1)
	// The emptied node learns the source's progress only from its handshake reply.
	g.DropMessages(matchTo(emptied), func(message *simcluster.Message) bool {
		return !simcluster.MatchName("handshake-request", "handshake-reply", "handshake-notice")(message)
	})
	emptied.ReinstallMachine()
	emptied.RestoreDisk(unusedDisk)
	g.startAndAwaitHandshake(emptied)
	restoreMachine(source, disk)
	g.expectOperatorWait(source, emptied)
}

// The first reply of a rebooted node predates the writes of its new incarnation, of which the witness knows.
func TestLaterWritesOfARebootedReplicaAreNoLoss(t *testing.T) {
	g := startGroup(t, simcluster.Config{})
	rebooted, emptied, witness := g.nodes[0], g.nodes[1], g.nodes[2]
	g.commitKeys(1)
	g.expectConvergence()
	rebooted.LosePower()
	emptied.WipeDisk()
	slowReplies := g.DropMessages(matchFrom(witness), matchTo(emptied))
	rebooted.Start()
	emptied.Start()
	g.commitKeys(3)
	g.DropMessages(matchFrom(rebooted), matchTo(emptied))
	slowReplies.Remove()
	g.RunFor(time.Second)
	if phase := emptied.GetStatus().RejoinPhase; !phase.RunsRaft() {
		t.Errorf("the emptied node is in phase %v, expected a complete handshake", phase)
	}
}
