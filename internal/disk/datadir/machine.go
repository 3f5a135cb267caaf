package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/wal"
)

// Instance is one directory and process of a replica, as the cluster file describes it.
type Instance struct {
	Address    wire.Address
	Generation replica.Generation
	// Name is that of the instance's files, and differs for each generation.
	Name, Host string
	// Directory is absolute, and DataPath is its text in the cluster file.
	Directory, DataPath string
}

// Reader reads the records of a Machine. Other directories than a node's own may never be migrated, and a
// check must change nothing, so package migrate implements it for every released format.
type Reader interface {
	// ReadManifest returns a manifest whose FormatVersion is the lowest that the files of directory may have.
	ReadManifest(directory string) (Manifest, error)
	// ReadMachineRecord returns the record of instance, for a comparison with the files in directory.
	ReadMachineRecord(machine *Machine, instance *Instance, directory string) (MachineRecord, error)
	// CheckUnrecordedDirectory fails if a release that kept no record may have left the directory of instance for another one.
	CheckUnrecordedDirectory(machine *Machine, instance *Instance) error
	// GetEarlierMarkerPath returns the file in which an earlier release kept the marker whose directory begins with prefix.
	GetEarlierMarkerPath(prefix string) string
}

// Machine is a cluster file together with the files that this machine has of its instances.
type Machine struct {
	Reader
	ClusterID  string
	ShardCount int
	// ClusterFilePath is absolute. The machine records are beside it.
	ClusterFilePath string
	// DataPath is the parent of the default data directories.
	DataPath string
	// Instances has the current instance of each address.
	Instances []Instance
	// RemovedPaths has the Instance.DataPath of each node of a deleted group. A later group can have the same addresses.
	RemovedPaths []string
	// ResolvePath returns the absolute form of a path of the cluster file.
	ResolvePath func(path string) string
	// IsLocalHost reports whether host is an address of this machine.
	IsLocalHost func(host string) bool
	// CanRunReplica is false for a directory that a move has sealed, or has not filled yet.
	CanRunReplica func(directory string) bool
}

func (m *Machine) getClusterDirectory() string { return filepath.Dir(m.ClusterFilePath) }

// GetDefaultDirectory returns the data directory of the instance with the given Instance.Name, unless it has its own.
func (m *Machine) GetDefaultDirectory(instanceName string) string {
	return m.ResolvePath(filepath.Join(m.DataPath, instanceName))
}

// FindManifest is ReadManifest for the directory of another instance. An unreadable one is no evidence.
func (m *Machine) FindManifest(directory string) Manifest {
	manifest, _ := m.ReadManifest(directory)
	return manifest
}

// identitySuffix makes every release without a manifest refuse the files, which it would otherwise quarantine as corrupt.
// Each of those releases wrote the identity up to one of its commas. Later formats leave it unchanged.
const identitySuffix = " in format 2, extended by format 3, and by format 4, and by format 5"

// FormatOwner returns the part of FormatIdentity that every release has written.
func (m *Machine) FormatOwner(address wire.Address) string {
	return fmt.Sprintf("node %v of cluster %v", address, m.ClusterID)
}

// FormatIdentity returns the owner that the log and the store record. It has all that decides which rows they hold.
func (m *Machine) FormatIdentity(address wire.Address) string {
	return fmt.Sprintf("%s, with shard_count %d%s", m.FormatOwner(address), m.ShardCount, identitySuffix)
}

// HasLogOf reports whether the log in directory belongs to address. The error is that of an absent or unreadable header.
func (m *Machine) HasLogOf(address wire.Address, directory string) (bool, error) {
	identity, _, err := wal.ReadIdentity(filepath.Join(directory, LogDirectoryName))
	owner, _, _ := strings.Cut(identity, ",")
	return owner == m.FormatOwner(address), err
}

// InitializeDirectory creates the data directory of a replica of a new shard. A directory that
// a node creates for itself indicates lost data instead, which it must copy from a peer.
func (m *Machine) InitializeDirectory(address wire.Address, version format.Version) error {
	directory := m.Instances[address].Directory
	if err := os.MkdirAll(directory, DirectoryMode); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	if err := wal.Initialize(filepath.Join(directory, LogDirectoryName), m.FormatIdentity(address)); err != nil {
		return fmt.Errorf("initialize data directory %s: %w", directory, err)
	}
	// An attempt without a log may have left a manifest.
	manifest := m.FindManifest(directory)
	manifest.FormatVersion = max(manifest.FormatVersion, version)
	if err := WriteManifest(directory, manifest); err != nil {
		return err
	}
	return fileutil.SyncDirectory(filepath.Dir(directory))
}

// DescribeWrite returns the write of replica address that ends with frame and the state record state.
func DescribeWrite(address wire.Address, frame wal.FrameID, state []byte) rejoin.LogWrite {
	info, _ := replica.DescribeState(state) // replica.New reports a corrupt state.
	return rejoin.LogWrite{Term: info.GetTerm(), IncarnationNumber: info.GetIncarnationNumber(address.GetReplica()), Frame: rejoin.Frame(frame)}
}

// FindLastWrite returns the last write of the log in directory, or the zero value. Another process may have the log open.
func FindLastWrite(address wire.Address, directory string) rejoin.LogWrite {
	frame, state := wal.FindLastFrame(filepath.Join(directory, LogDirectoryName))
	return DescribeWrite(address, frame, state)
}
