package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const (
	pollInterval  = 100 * time.Millisecond
	retryInterval = 500 * time.Millisecond
	copyCount     = 3
)

// copyInstructionPattern matches the line in which a command names the hosts that need its cluster file and an `up`.
var copyInstructionPattern = regexp.MustCompile(`Copy .* run 'puckett cluster up (\S+)' on: (.*)`)

// fixture is a cluster and its operator. Paths are relative to the working directory, which is the root of the run.
type fixture struct {
	*testing.T
	executable string
	hasAgents  bool
	startTime  time.Time
	// random is that of the current step.
	random *rand.Rand
	ledger *ledger

	// copies are the operator's cluster directories. currentCopy is the one that has made the last change.
	copies      []string
	currentCopy string
	// status is that after the last step.
	status *clusterStatus
	// followUps are the copies and starts that commands have asked for.
	followUps sync.WaitGroup

	machineMutex sync.Mutex
	// machines has those that are not destroyed, by address.
	machines     map[string]*machine
	machineCount int

	backups
	tokens
}

func newFixture(t *testing.T, rootDirectory string, hasAgents bool) *fixture {
	t.Chdir(rootDirectory)
	return &fixture{T: t, executable: clustertest.GetExecutable(t), hasAgents: hasAgents, startTime: time.Now(), machines: map[string]*machine{}}
}

// startCluster follows the manual, and then starts the load and the continuous backup.
func (f *fixture) startCluster(seed uint64) {
	t := f.T
	f.prepareBackups()
	var addresses []string
	// An even seed begins with two hosts in each zone.
	for index := range keyspace.ReplicaCount * int(2-seed%2) {
		m := f.addMachine()
		m.zone, addresses = index%keyspace.ReplicaCount, append(addresses, m.address)
	}
	for index := range copyCount {
		f.copies = append(f.copies, fmt.Sprint("copy-", index))
	}
	f.currentCopy = f.copies[0]
	requireNoError(t, f.runCommand("cluster", "init", f.currentCopy, "--shards", "2", "--hosts", strings.Join(addresses, ","),
		"--tune", "exclusion_timeout=2s,segment_bytes=1048576,memory_bytes=33554432"))
	requireNoError(t, f.runOnMachines(func(m *machine) error {
		err := errors.Join(os.CopyFS(m.getDirectory(), os.DirFS(f.currentCopy)), os.Remove(filepath.Join(m.getDirectory(), "credentials", "ca-key.pem")))
		return errors.Join(err, f.runHostCommand(m, "up"))
	}))
	requireNoError(t, os.RemoveAll(filepath.Join(f.currentCopy, clusterfile.DefaultDataDirectory)))
	if f.hasAgents {
		requireNoError(t, f.runOnMachines(f.startAgent))
		f.repeatCommand("cluster", "adopt", f.currentCopy)
		f.repeatCommand("cluster", "set", f.currentCopy, "replace_after=3s")
		// Only the nodes that an agent has started use relays.
		f.repeatCommand("cluster", "restart", f.currentCopy)
	}
	for _, directory := range append(slices.Clone(f.copies[1:]), "client") {
		requireNoError(t, os.CopyFS(directory, os.DirFS(f.currentCopy)))
	}
	f.waitForRedundancy()
	var err error
	f.ledger, err = startLedger(t.Context(), "client", seed)
	requireNoError(t, err)
	f.startContinuousBackup()
}

// printEvent writes to the standard output, because a process can end after the test.
func (f *fixture) printEvent(format string, arguments ...any) {
	fmt.Fprintf(os.Stdout, "%s %6.1f %s\n", time.Now().Format("15:04:05.000"), time.Since(f.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// reportFailure prints the status and the ends of all logs, and saves all files but the rows and builds.
func (f *fixture) reportFailure() {
	if !f.Failed() {
		return
	}
	status := startProcess(f.Context(), f.executable, []string{"cluster", "status", f.currentCopy}, func(line string) { f.printEvent("%s", line) })
	status.hasExitedWithin(*waitTimeout)
	if *artifactsDirectory == "" {
		paths, _ := filepath.Glob("disk-*/*/logs/*.log") // A bad pattern matches nothing.
		for _, path := range paths {
			f.printEvent("%s ends with:\n%s", path, cluster.ReadLogTail(path))
		}
		return
	}
	destination := filepath.Join(*artifactsDirectory, f.Name())
	requireNoError(f.T, filepath.WalkDir(".", func(path string, entry os.DirEntry, err error) error {
		switch {
		case err != nil:
			return nil //nolint:nilerr // The processes still delete files.
		case entry.IsDir() && slices.Contains([]string{"bin", "log", "store", backupDirectory}, entry.Name()):
			return filepath.SkipDir
		case entry.Type().IsRegular() && entry.Name() != "filler":
			return copyFile(".", destination, path)
		}
		return nil
	}))
}

func (f *fixture) addMachine() *machine {
	f.machineMutex.Lock()
	defer f.machineMutex.Unlock()
	f.machineCount++
	m := &machine{address: fmt.Sprintf(hostAddressFormat, f.machineCount), diskDirectory: fmt.Sprint("disk-", f.machineCount), zone: noZone}
	requireNoError(f.T, mountDisk(m.diskDirectory))
	f.machines[m.address] = m
	return m
}

// destroyMachine turns m off for good.
func (f *fixture) destroyMachine(m *machine) {
	f.printEvent("machine %s is destroyed", m.address)
	f.machineMutex.Lock()
	delete(f.machines, m.address)
	f.machineMutex.Unlock()
	requireNoError(f.T, errors.Join(m.turnOff(), m.checkNoCrash()))
	requireNoError(f.T, unix.Unmount(m.diskDirectory, unix.MNT_DETACH))
}

// listMachines returns those that isSelected, in the order of their addresses' text.
func (f *fixture) listMachines(isSelected func(*machine) bool) (machines []*machine) {
	f.machineMutex.Lock()
	defer f.machineMutex.Unlock()
	for _, address := range slices.Sorted(maps.Keys(f.machines)) {
		if isSelected(f.machines[address]) {
			machines = append(machines, f.machines[address])
		}
	}
	return machines
}

func (f *fixture) listZoneMachines(zone int) []*machine {
	return f.listMachines(func(m *machine) bool { return m.zone == zone })
}

// runOnMachines calls action concurrently for the machines that the cluster has accepted.
func (f *fixture) runOnMachines(action func(*machine) error) error {
	return runConcurrently(f.listMachines(func(m *machine) bool { return m.zone != noZone }), action)
}

func runConcurrently(machines []*machine, action func(*machine) error) error {
	var group errgroup.Group
	for _, m := range machines {
		group.Go(func() error { return action(m) })
	}
	return group.Wait()
}

// startCommand prints the command and its output, and follows its instructions to copy the cluster file.
func (f *fixture) startCommand(arguments ...string) *process {
	ctx, cancel := context.WithTimeout(f.Context(), *waitTimeout)
	p := f.startService(ctx, arguments...)
	go func() {
		if <-p.exited; errors.Is(ctx.Err(), context.DeadlineExceeded) {
			f.Errorf("a command has not exited within %v: %v", *waitTimeout, p.err)
		}
		cancel()
	}()
	return p
}

// startService is startCommand for a process that runs until the end of ctx.
func (f *fixture) startService(ctx context.Context, arguments ...string) *process {
	const maxTitleLength = 100
	title := fmt.Sprintf("%.*s", maxTitleLength, strings.Join(arguments, " "))
	f.printEvent("$ puckett %s", title)
	return startProcess(ctx, f.executable, arguments, func(line string) {
		if !strings.HasPrefix(line, "API and dashboard:") && !strings.HasPrefix(line, "For client commands:") {
			f.printEvent("    [%.32s] %s", strings.TrimPrefix(title, "cluster "), line)
		}
		match := copyInstructionPattern.FindStringSubmatch(line)
		// A host's own `up` must not pass on its file, which can lack the operator's later changes.
		if match == nil || !slices.Contains(f.copies, match[1]) {
			return
		}
		for _, m := range f.listMachines(func(m *machine) bool { return slices.Contains(strings.Split(match[2], ", "), m.address) }) {
			f.followUps.Go(func() {
				// A fault can prevent this. The command then waits, and its repetition prints the instruction again.
				if err := f.installClusterFile(match[1], m); err != nil {
					f.printEvent("machine %s has not followed the instruction: %.200v", m.address, err)
				}
			})
		}
	})
}

func (f *fixture) runCommand(arguments ...string) error {
	return f.startCommand(arguments...).waitForExit()
}

// repeatCommand runs a command until it succeeds, and returns its output.
func (f *fixture) repeatCommand(arguments ...string) (output string) {
	f.Helper()
	f.repeatUntilSuccess(func() error {
		p := f.startCommand(arguments...)
		err := p.waitForExit()
		f.followUps.Wait()
		output = p.output
		return err
	})
	return output
}

func (f *fixture) repeatUntilSuccess(action func() error) {
	f.Helper()
	f.retryWithInterval(retryInterval, action)
}

func (f *fixture) waitUntil(check func() error) {
	f.Helper()
	f.retryWithInterval(pollInterval, check)
}

func (f *fixture) retryWithInterval(interval time.Duration, action func() error) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), *waitTimeout)
	defer cancel()
	requireNoError(f.T, retry.RunUntilSuccess(ctx, interval, action))
}

func (f *fixture) startHostCommand(m *machine, subcommand string, flags ...string) (*process, error) {
	return m.startCommand(func() *process {
		return f.startCommand(append([]string{"cluster", subcommand, m.getDirectory(), "--host", m.address}, flags...)...)
	})
}

func (f *fixture) runHostCommand(m *machine, subcommand string, flags ...string) error {
	p, err := f.startHostCommand(m, subcommand, flags...)
	if err != nil {
		return err
	}
	return p.waitForExit()
}

var dataDirectoryPattern = regexp.MustCompile(`gives node (\S+) the data directory .* set 'data_directory: (\S+)' on that node`)

// startNodes runs `up`, after whose timeout the nodes keep running. A copy that has learned of a replacement while
// that host was down lacks its data directories. The manual's remedy is to set those that the error names.
func (f *fixture) startNodes(m *machine) error {
	runUp := func() error { return f.runHostCommand(m, "up", "--timeout", "15s") }
	refusal := runUp()
	matches := dataDirectoryPattern.FindAllStringSubmatch(fmt.Sprint(refusal), -1)
	config, err := clusterfile.Load(m.getDirectory())
	if len(matches) == 0 || err != nil {
		return refusal
	}
	settings := make([]clusterfile.InstanceSettings, len(config.Nodes))
	for _, match := range matches {
		// Another command's file can have replaced the refused one.
		if node, err := config.ParseNodeID(match[1]); err == nil && strings.Contains(match[0], config.Nodes[node].DataDirectory+",") {
			settings[node].DataPath = match[2]
		}
	}
	if config, err = config.MergeSettings(settings); err == nil {
		err = config.Save()
	}
	if err != nil {
		return errors.Join(refusal, err)
	}
	return runUp()
}

func (f *fixture) installClusterFile(directory string, m *machine) error {
	if err := copyClusterFile(directory, m.getDirectory()); err != nil {
		return err
	}
	return f.startNodes(m)
}

// startAgent starts the agent of m unless it runs. Its nodes use relays, for which the cluster would be too small.
func (f *fixture) startAgent(m *machine) (err error) {
	if m.agent != nil && !m.agent.hasExited() {
		return nil
	}
	arguments := []string{"agent", m.getDirectory(), "--host", m.address, "--log-file", m.getAgentLogPath(), "--test-option", "relay_count=1"}
	if m.invitation != "" {
		arguments = append(arguments, "--join", m.invitation)
	}
	m.agent, err = m.startCommand(func() *process { return f.startService(f.Context(), arguments...) })
	return err
}

// updateCopy gives directory the files of the current copy. Its tokens stay.
func (f *fixture) updateCopy(directory string) {
	if directory == f.currentCopy {
		return
	}
	f.printEvent("%s receives the files of %s", directory, f.currentCopy)
	for _, path := range []string{clusterfile.FileName, "catalog.json"} {
		requireNoError(f.T, copyFile(f.currentCopy, directory, path))
	}
}
