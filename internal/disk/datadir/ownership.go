package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
)

// findForeignCause returns why the data directory of instance, which has manifest, is not its own, or nil.
func (m *Machine) findForeignCause(instance *Instance, manifest Manifest, role Role) (cause, readErr error) {
	expected := m.FormatIdentity(instance.Address)
	identity, _, err := wal.ReadIdentity(filepath.Join(instance.Directory, LogDirectoryName))
	isAbsent := errors.Is(err, fs.ErrNotExist)
	switch {
	case manifest.FormatVersion > format.CurrentVersion:
		return fmt.Errorf("data directory %s has format %d, but this build supports at most format %d; run the later build that has used it",
			instance.Directory, manifest.FormatVersion, format.CurrentVersion), nil
	case isAbsent, errors.Is(err, wal.ErrCorrupt): // The start quarantines corrupt files, and creates missing ones.
	case err != nil:
		return nil, err
	case !strings.HasPrefix(expected+",", identity+","):
		owner, _, _ := strings.Cut(identity, " in format")
		return fmt.Errorf("data directory %s belongs to %s, but %s describes %s",
			instance.Directory, owner, m.ClusterFilePath, strings.TrimSuffix(expected, identitySuffix)), nil
	}
	switch {
	case role == RoleDestination:
		return nil, nil // It never serves on the files that it finds.
	case manifest.Host == UnknownHost:
		return m.checkMachineIsNotAnotherHost(instance), nil
	case manifest.IsUsed():
		return nil, nil
	case isAbsent:
		return cmp.Or(m.checkMachineIsNotAnotherHost(instance), checkNoForeignFiles(instance)), nil
	}
	return cmp.Or(m.checkHostsAreNotSwapped(instance), m.checkMachineIsNotAnotherHost(instance)), nil
}

// checkNoForeignFiles is for an unused directory without a log. It fails if that has no store either, but
// a subdirectory that a move or a quarantine would delete.
func checkNoForeignFiles(instance *Instance) error {
	if storage.HasDatabase(filepath.Join(instance.Directory, StoreDirectoryName)) {
		return nil
	}
	for _, name := range []string{LogDirectoryName, StoreDirectoryName, CorruptDirectoryName} {
		path := filepath.Join(instance.Directory, name)
		if entries, _ := os.ReadDir(path); len(entries) > 0 { // An absent directory has no entries.
			return fmt.Errorf("%s has files that are not those of node %v, which may delete them; move them, or set another data_directory", path, instance.Address)
		}
	}
	return nil
}

// checkHostsAreNotSwapped guards the first use of a copy from the installation.
//
// An installation copies the directories of all nodes to every host. If two hosts of each zone are
// later swapped in the cluster file, all three replicas of a shard start on unused copies, and serve
// as if the shard had never been written. The evidence is a directory on this machine that was used
// on another host than the file now gives it.
func (m *Machine) checkHostsAreNotSwapped(own *Instance) error {
	if own.Generation > 0 {
		return nil // The node of an added shard has created its directory itself.
	}
	for _, other := range m.Instances {
		if other.Host == own.Host {
			continue
		}
		// All that is known of UnknownHost is that it was this machine.
		if host := m.FindManifest(other.Directory).Host; host == "" || host == other.Host || host == UnknownHost && m.IsLocalHost(other.Host) {
			continue
		}
		return fmt.Errorf("data directory %s has never been used, and %s was used on this machine, but %s assigns node %v to %s and node %v to %s; "+
			"if hosts are swapped in that file, correct it, and if node %v has moved here, delete its directory so that it copies the data from its peers",
			own.Directory, other.Directory, m.ClusterFilePath, own.Address, own.Host, other.Address, other.Host, own.Address)
	}
	return nil
}

// checkMachineIsNotAnotherHost guards the first use of a directory on the host of own. It fails if this machine has the data
// of another host, as it does after machines have exchanged addresses or disks. Hosts may share a cluster directory
// if one machine has the addresses of both, or if the replicas of a shard do, as on the volume of several containers.
func (m *Machine) checkMachineIsNotAnotherHost(own *Instance) error {
	// lastEmptyIndex is the highest log index of a new or restored shard that has committed nothing.
	const lastEmptyIndex = 1
	isUsedHere := func(address wire.Address) bool { return m.FindManifest(m.Instances[address].Directory).IsUsed() }
	for _, other := range m.Instances {
		switch {
		case other.Host == own.Host, m.FindManifest(other.Directory).Host != other.Host:
		case (isUsedHere(own.Address) || slices.ContainsFunc(other.Address.ListPeers(), isUsedHere)) && !m.hasOnlyOutdatedPeerCopies(&other):
		case m.IsLocalHost(own.Host) && m.IsLocalHost(other.Host):
		case wal.HasIndexAbove(filepath.Join(other.Directory, LogDirectoryName), lastEmptyIndex):
			return fmt.Errorf("node %v of host %s has never used %s, and %s has the data of host %s; if hosts are swapped, correct the addresses, "+
				"the disks or --host, and if this machine is no longer %[5]s, move the data directories of both hosts away",
				own.Address, own.Host, own.Directory, other.Directory, other.Host)
		}
	}
	return nil
}

// hasOnlyOutdatedPeerCopies reports whether the used directories of the peers of instance, of which there is at least one,
// have UnknownHost and lack an entry that instance has committed. The peers then run elsewhere. The release
// that recorded no host left such copies on every machine, because its restore ran nodes on the directories.
func (m *Machine) hasOnlyOutdatedPeerCopies(instance *Instance) bool {
	_, record := wal.FindLastFrame(filepath.Join(instance.Directory, LogDirectoryName))
	state, err := replica.DescribeState(record)
	if err != nil || state.GetCommitIndex() == 0 {
		return false
	}
	hasCopy := false
	for _, peer := range instance.Address.ListPeers() {
		directory := m.Instances[peer].Directory
		if !m.FindManifest(directory).IsUsed() {
			continue
		}
		// The manifest is read again, because a peer on a shared volume may start meanwhile. It records its host before it changes its log.
		if wal.HasIndexAbove(filepath.Join(directory, LogDirectoryName), state.GetCommitIndex()-1) || m.FindManifest(directory).Host != UnknownHost {
			return false
		}
		hasCopy = true
	}
	return hasCopy
}
