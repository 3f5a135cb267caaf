package operator

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

var (
	firstSeed          = flag.Uint64("seed", 1, "first seed")
	seedCount          = flag.Uint64("seeds", 1, "number of seeds, each of which runs with and without agents")
	stepCount          = flag.Int("steps", 7, "steps of each run")
	waitTimeout        = flag.Duration("wait-timeout", 3*time.Minute, "limit of each command, and of each wait for a condition")
	artifactsDirectory = flag.String("artifacts-directory", "", "absolute path that receives the logs and cluster files of a failed run")
)

type disturbance string

const (
	noDisturbance disturbance = "no disturbance"
	interruption  disturbance = "an interruption"
	overlap       disturbance = "an overlapping command"
	duplicate     disturbance = "the same command in another copy"
	lostCopy      disturbance = "the loss of its cluster file, or a crash of all agents"
	powerLoss     disturbance = "a power loss of all hosts"
	fullDisk      disturbance = "a full disk"
	reboot        disturbance = "a reboot"
	lostHost      disturbance = "a lost host"
)

// stepKind is an operation and what happens during it.
type stepKind struct {
	operation   operationKind
	disturbance disturbance
}

var (
	// initialSteps begin each run, in a random order, so that a short run has them too.
	initialSteps = []stepKind{
		{reshardKind, fullDisk}, {reshardKind, lostHost}, {reshardKind, overlap}, {resizeKind, interruption}, {backupKind, reboot}, {tokenKind, noDisturbance},
	}
	// The following lists repeat their more probable elements.
	operationKinds = []operationKind{
		reshardKind, reshardKind, reshardKind, migrateKind, resizeKind, resizeKind, resizeKind, restartKind, downKind, backupKind, tokenKind, settingKind,
		outdatedKind,
	}
	overlappingKinds = []operationKind{reshardKind, reshardKind, migrateKind, resizeKind, resizeKind, cancelMovesKind, cancelGoalKind, restartKind, settingKind}
	disturbances     = []disturbance{noDisturbance, interruption, interruption, overlap, overlap, duplicate, lostCopy, fullDisk, fullDisk, reboot, powerLoss, lostHost, lostHost}
)

func TestRandomCommands(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for name, hasAgents := range map[string]bool{"with_agents": true, "without_agents": false} {
			t.Run(fmt.Sprintf("seed_%d_%s", seed, name), func(t *testing.T) {
				runInNamespaces(t, func(rootDirectory string) {
					f := newFixture(t, rootDirectory, hasAgents)
					defer f.reportFailure()
					f.startCluster(seed)
					f.runSteps(seed)
				})
			})
		}
	}
}

func (f *fixture) runSteps(seed uint64) {
	order := rand.New(rand.NewPCG(seed, 0)).Perm(len(initialSteps))
	for index := range *stepCount {
		// A step's choices do not depend on the number of draws in earlier ones.
		f.random = rand.New(rand.NewPCG(seed, uint64(index+1)))
		kind := stepKind{selectRandom(f, operationKinds), selectRandom(f, disturbances)}
		if index < len(order) {
			kind = initialSteps[order[index]]
		}
		f.printEvent("=== seed %d, step %d: %s with %s, after %d purchases and %d relayed frames",
			seed, index+1, kind.operation, kind.disturbance, f.ledger.getConfirmedCount(), f.countRelayedSegments())
		f.runStep(kind)
		confirmedCount := f.ledger.getConfirmedCount()
		f.waitUntil(func() error { return f.ledger.checkProgress(confirmedCount) })
		f.checkFollowerRuns()
		f.verifyTokens()
		f.verifyOutdatedCopies()
		if requireNoError(f.T, f.runOnMachines((*machine).checkNoCrash)); f.Failed() {
			return
		}
	}
	f.waitUntil(f.ledger.requestStop)
	f.verifyCluster(f.currentCopy, f.ledger.getConfirmedCount())
	f.verifyBackups()
}

// step is the state of one operation.
type step struct {
	*operation
	// directories are the copies that have run a command, and the first is that of the operation.
	directories []string
	command     *process
	// overlapping is nil unless a second operation has run. Neither then needs to have its effect.
	overlapping *operation
	hasLostCopy bool
	lostMachine *machine
}

// runStep disturbs one operation, repeats or cancels it, and restores full redundancy.
func (f *fixture) runStep(kind stepKind) {
	if f.random.IntN(4) == 0 {
		f.updateCopy(selectRandom(f, f.copies))
	}
	s := &step{directories: []string{selectRandom(f, f.copies)}, operation: f.drawOperation(kind.operation)}
	s.command = s.start(s.directories[0])
	// An outdated copy may be refused. The disturbance then applies to a command with the current one.
	if s.command.hasExitedWithin(f.drawDelay()) && s.command.err != nil && s.directories[0] != f.currentCopy {
		f.followUps.Wait()
		s.directories = []string{f.currentCopy, s.directories[0]}
		s.command = s.start(f.currentCopy)
		time.Sleep(f.drawDelay())
	}
	f.disturbStep(s, kind.disturbance)
	f.followUps.Wait()
	// An interrupted command is interrupted again.
	for kind.disturbance == interruption && s.command.err != nil && f.random.IntN(2) == 0 {
		s.command = s.start(s.directories[0])
		f.interruptCommand(s.command, f.drawDelay())
		f.followUps.Wait()
	}
	for _, op := range []*operation{s.operation, s.overlapping} {
		if op != nil && op.undo != nil {
			op.undo()
		}
	}
	isComplete := f.resolveStep(s)
	f.startAllHosts()
	f.waitForRedundancy()
	if isComplete && s.verify != nil {
		requireNoError(f.T, s.verify())
	}
}

// drawDelay returns 20 ms to 1.3 s. Each doubling is equally probable.
func (f *fixture) drawDelay() time.Duration {
	return time.Duration((1 + f.random.Float64()) * float64(20*time.Millisecond<<f.random.IntN(6)))
}

// disturbStep returns once the commands of s have exited and any fault but a lost host has ended.
func (f *fixture) disturbStep(s *step, kind disturbance) {
	target, faultDuration := f.drawMachine(), time.Second+4*f.drawDelay()
	if s.zone != noZone {
		target = selectRandom(f, f.listZoneMachines(s.zone))
	}
	switch kind {
	case noDisturbance:
	case interruption:
		f.interruptCommand(s.command, 0)
	case overlap:
		directory := selectRandom(f, f.copies)
		s.directories, s.overlapping = append(s.directories, directory), f.drawOperation(selectRandom(f, overlappingKinds))
		f.interruptCommand(s.overlapping.start(directory), commandTimeout)
	case duplicate:
		directory := selectRandom(f, f.copies)
		s.directories, s.overlapping = append(s.directories, directory), &operation{changesLayout: s.changesLayout}
		f.interruptCommand(s.start(directory), commandTimeout)
	case lostCopy:
		s.command.stop(syscall.SIGKILL)
		if s.hasLostCopy = s.changesLayout && !f.hasAgents; f.hasAgents {
			requireNoError(f.T, f.runOnMachines(func(m *machine) error {
				m.agent.stop(syscall.SIGKILL)
				return f.startAgent(m)
			}))
		}
	case powerLoss:
		f.printEvent("all machines lose power")
		machines := f.listMachines(func(*machine) bool { return true })
		requireNoError(f.T, runConcurrently(machines, (*machine).turnOff))
		requireNoError(f.T, runConcurrently(machines, f.restartMachine))
	case fullDisk:
		f.repeatUntilSuccess(target.fillDisk)
		f.printEvent("the disk of %s is full for %v", target.address, faultDuration)
		time.Sleep(faultDuration)
		requireNoError(f.T, errors.Join(target.freeDisk(), f.restartMachine(target)))
	case reboot:
		f.printEvent("machine %s is off for %v", target.address, faultDuration)
		requireNoError(f.T, target.turnOff())
		time.Sleep(faultDuration)
		requireNoError(f.T, f.restartMachine(target))
	case lostHost:
		s.lostMachine, target.isLost = target, true
		f.destroyMachine(target)
		f.interruptCommand(s.command, faultDuration)
	}
	f.interruptCommand(s.command, commandTimeout)
}

// commandTimeout is how long the operator lets a command run after a disturbance, which can have made it wait for the operator.
const commandTimeout = 8 * time.Second

// interruptCommand sends SIGINT or SIGKILL to a command that has not exited after timeout.
func (f *fixture) interruptCommand(command *process, timeout time.Duration) {
	if signal := selectRandom(f, []syscall.Signal{syscall.SIGINT, syscall.SIGKILL}); !command.hasExitedWithin(timeout) {
		f.printEvent("signal %q for %q", signal, command.command.Args[1:])
		command.stop(signal)
	}
}

// restartMachine does what the service manager of m does. A refused `up` is repeated by startAllHosts.
func (f *fixture) restartMachine(m *machine) error {
	if m.turnOn(); f.hasAgents && m.zone != noZone {
		return f.startAgent(m)
	} else if !f.hasAgents && f.startNodes(m) != nil {
		f.printEvent("`up` has failed on %s", m.address)
	}
	return nil
}

// resolveStep ends the operations of s, and replaces a lost host. It reports whether the operation must have had its effect.
func (f *fixture) resolveStep(s *step) (isComplete bool) {
	isCancelled := s.command.err != nil && f.random.IntN(2) == 0
	if s.hasLostCopy {
		f.recoverCopy(s.directories[0])
		return false
	}
	// Without agents, the manual replaces a host only after a cancellation, but a resharding may permit it earlier.
	if s.lostMachine != nil && !f.hasAgents && s.changesLayout && s.zone == noZone && !isCancelled && f.tryReplacement(s.directories[0], s.lostMachine) {
		s.lostMachine = nil
	}
	hasConflict := s.overlapping != nil && (s.changesLayout || s.overlapping.changesLayout)
	if hasConflict || s.changesLayout && (isCancelled || s.lostMachine != nil && !f.hasAgents) {
		f.cancelOperations(s.directories...)
		if s.lostMachine != nil {
			f.replaceMachine(s.lostMachine)
		}
		return false
	}
	if s.lostMachine != nil {
		f.replaceMachine(s.lostMachine)
	}
	if s.command.err != nil && !s.mayFail {
		f.repeatUntilSuccess(func() error { return f.repeatOperation(s) })
	}
	if s.changesLayout {
		f.currentCopy = s.directories[0]
	}
	if s.complete != nil {
		s.complete()
	}
	return true
}

var finishedResizePattern = regexp.MustCompile(`is (already|not) in the cluster`)

// repeatOperation runs the command of s again. After a failure it changes to the current copy if the command's own is refused as outdated.
func (f *fixture) repeatOperation(s *step) error {
	s.command = s.start(s.directories[0])
	err := s.command.waitForExit()
	if f.followUps.Wait(); err == nil {
		return nil
	}
	// Without agents, a signal can come between the last change of the file and the exit. The step still verifies the effect.
	if !f.hasAgents && finishedResizePattern.MatchString(s.command.output) {
		return nil
	}
	if !s.changesLayout || strings.Contains(s.command.output, "outdated") {
		s.directories[0] = f.currentCopy
	}
	if !s.changesLayout {
		f.startAllHosts()
	}
	return err
}
