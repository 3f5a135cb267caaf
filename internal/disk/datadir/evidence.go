package datadir

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

// Role is the part that a starting instance has in its shard. It selects the evidence that counts.
type Role uint8

// The roles.
const (
	// RoleReplica runs the replica on the files that it finds.
	RoleReplica Role = iota
	// RoleDestination receives the files of a move, so its directory may have a part of them.
	RoleDestination
	// RoleSuccessor follows the retirement of an earlier generation, whose files it never needs.
	RoleSuccessor
)

// Inspection is the evidence about one directory, and the details with which Classify explains a refusal.
type Inspection struct {
	rejoin.Evidence
	Manifest      Manifest
	MachineRecord MachineRecord

	machine *Machine
	// instance has the inspected directory.
	instance Instance
	// foreignErr explains Directory.IsForeign.
	foreignErr error
	// unmountedErr explains Directory.IsUnmounted, unless the instance's own record does.
	unmountedErr error
	// otherPath is the Instance.DataPath of Directory.Other.
	otherPath string
}

// CollectEvidence inspects the data directory of instance and the rest of the machine. It leaves
// rejoin.Evidence.Marker absent. It changes nothing, and the nodes may be running.
func (m *Machine) CollectEvidence(instance *Instance, role Role) (*Inspection, error) {
	i, err := m.compareWithRecord(*instance)
	if err != nil {
		return nil, err
	}
	if i.foreignErr, err = m.findForeignCause(instance, i.Manifest, role); err != nil {
		return nil, err
	}
	i.Directory.IsForeign = i.foreignErr != nil
	if role == RoleDestination {
		i.LastWrite = rejoin.LogWrite{}
	}
	if !i.Directory.IsForeign && i.Record == (rejoin.RecordEvidence{}) && i.LastWrite.IncarnationNumber > 0 {
		if err := m.CheckUnrecordedDirectory(m, instance); err != nil {
			return nil, err
		}
	}
	if !i.Manifest.IsUsed() {
		i.findOtherData(role)
		latest := i.MachineRecord.GetLatestLocation()
		i.Directory.IsUnmounted = role != RoleDestination && latest.Path == instance.DataPath && findMountPoint(latest.MountPoint) != latest.MountPoint
		// Only 'cluster init' and a restore create generation 0, on the disk that the operator has chosen.
		if !i.Directory.IsUnmounted && instance.Generation > 0 {
			i.unmountedErr = m.CheckParentIsMounted(instance.DataPath)
			i.Directory.IsUnmounted = i.unmountedErr != nil
		}
	}
	return i, nil
}

// compareWithRecord collects the evidence of the machine record, and that of the directory of its last join.
func (m *Machine) compareWithRecord(instance Instance) (i *Inspection, err error) {
	i = &Inspection{machine: m, instance: instance}
	if i.Manifest, err = m.ReadManifest(instance.Directory); err != nil {
		return nil, err
	}
	// The record is read before the log, because a running node extends both.
	if i.MachineRecord, err = m.ReadMachineRecord(m, &instance, instance.Directory); err != nil {
		return nil, err
	}
	if i.Manifest.Quarantine == (Quarantine{}) {
		i.LastWrite = FindLastWrite(instance.Address, instance.Directory)
	}
	latest := i.MachineRecord.GetLatestLocation()
	i.Record, i.Directory.Location = i.MachineRecord.getEvidence(), m.compareLocation(instance.Directory, latest)
	if i.Directory.Location == rejoin.LocationOther && i.hasOtherReplica(latest.Path) {
		i.Directory.Other, i.otherPath = i.compareWithOriginal(latest), latest.Path
	}
	return i, nil
}

// compareWithOriginal relates the log to that at latest, the location of the last join.
func (i *Inspection) compareWithOriginal(latest Location) rejoin.OtherDirectory {
	directory := i.machine.ResolvePath(latest.Path)
	own, original := i.LastWrite.Frame, FindLastWrite(i.instance.Address, directory).Frame
	switch {
	// A running node writes further frames when it stops, and the frames of two logs cannot be compared.
	case IsLocked(directory), original.Number > 0 && (original.LogID != own.LogID || original.Number > own.Number):
		return rejoin.OtherLater
	case original == own && i.machine.compareLocation(directory, latest) != rejoin.LocationOther:
		return rejoin.OtherEqual
	}
	return rejoin.OtherAbsent
}

// findOtherData is for an unused directory, which yields to any with files of the instance. A cluster file that another host
// has written can lack the data_directory of an instance. Without a record, the default directories are the only candidates.
func (i *Inspection) findOtherData(role Role) {
	var paths []string
	entries, _ := os.ReadDir(i.machine.ResolvePath(i.machine.DataPath)) // An absent directory has no entries.
	for _, entry := range entries {
		if nodeID, _, _ := strings.Cut(entry.Name(), "-g"); nodeID != i.instance.Address.String() {
			continue
		}
		path := filepath.Join(i.machine.DataPath, entry.Name())
		if slices.Contains(i.machine.RemovedPaths, path) {
			continue // Its log is that of another Raft group.
		}
		// The other roles may start beside the files of an earlier generation.
		if role == RoleReplica || i.machine.FindManifest(i.machine.ResolvePath(path)).ReceivedGeneration == i.instance.Generation {
			paths = append(paths, path)
		}
	}
	for _, location := range i.MachineRecord.Locations {
		paths = append(paths, location.Path)
	}
	for _, path := range slices.Backward(paths) {
		if i.hasOtherReplica(path) {
			i.Directory.Other, i.otherPath = rejoin.OtherLater, path
			return
		}
	}
}

// hasOtherReplica reports whether path is another directory, on which the replica has run on its host and could run again.
func (i *Inspection) hasOtherReplica(path string) bool {
	m, directory := i.machine, i.machine.ResolvePath(path)
	isOwnLog, _ := m.HasLogOf(i.instance.Address, directory) // An unreadable log is no evidence.
	return isOwnLog && !isSameDirectory(directory, i.instance.Directory) && m.FindManifest(directory).Host == i.instance.Host && m.CanRunReplica(directory)
}

// Classify returns the result of rejoin.ClassifyDisk, and for a refusal an error that tells the operator what to do.
func (i *Inspection) Classify() (rejoin.DiskState, error) {
	state := rejoin.ClassifyDisk(i.Evidence)
	if !state.IsRefused() {
		return state, nil
	}
	return state, i.explainRefusal(state)
}

func (i *Inspection) explainRefusal(state rejoin.DiskState) error {
	directory, address, latest := i.instance.Directory, i.instance.Address, i.MachineRecord.GetLatestLocation()
	recordPath := cmp.Or(i.MachineRecord.SourcePath, i.machine.GetRecordPath(i.instance.Name))
	copyAdvice := "mount or restore the original, and use it or copy it again; if it is lost, move the copy away, so that the node copies the data from its peers; " +
		"if the copy is current, or no peer has the data, delete " + recordPath + " to continue on it"
	switch state {
	case rejoin.DiskForeign:
		return i.foreignErr
	case rejoin.DiskMisplaced:
		return i.explainOtherDirectory()
	case rejoin.DiskUnmounted:
		if i.unmountedErr != nil {
			return i.unmountedErr
		}
		return fmt.Errorf("%s has no data, and node %v last used it on the file system at %s, which is not mounted; mount that disk or an empty replacement, or delete %s",
			directory, address, latest.MountPoint, recordPath)
	case rejoin.DiskSuperseded:
		return fmt.Errorf("%s is an outdated copy: node %v has since run on later files, in %s on the file system at %s; %s",
			directory, address, latest.RealPath, latest.MountPoint, copyAdvice)
	default:
		return fmt.Errorf("%s may be an outdated copy: node %v last ran in %s on the file system at %s, and has not stopped cleanly on the copied files; %s",
			directory, address, latest.RealPath, latest.MountPoint, copyAdvice)
	}
}

// explainOtherDirectory recommends the other directory only if a start would accept its files.
func (i *Inspection) explainOtherDirectory() error {
	relocated := i.instance
	relocated.Directory, relocated.DataPath = i.machine.ResolvePath(i.otherPath), i.otherPath
	other, err := i.machine.compareWithRecord(relocated)
	if err == nil {
		_, err = other.Classify()
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%s gives node %v the data directory %s, but its data is in %s; set 'data_directory: %s' on that node, "+
		"or move that directory, or delete it so that the node copies the data from its peers",
		i.machine.ClusterFilePath, i.instance.Address, i.instance.Directory, relocated.Directory, i.otherPath)
}
