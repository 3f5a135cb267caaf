package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// sharedMemoryDirectory survives a process, but not a reboot. Every local user can create files
	// in it, but cannot rename or remove those of another.
	sharedMemoryDirectory = "/dev/shm"
	markerFileName        = "marker"
	// markerOriginFileName is the file beside a marker with the boot ID of the kernel that had the marker, its inode
	// number, and any VM generation.
	markerOriginFileName = "origin"
	// markerSize holds a length byte and any record of that length.
	markerSize = 256
)

// Marker is the restart marker of a replica, mapped into memory so that a store needs no system
// call. Without memory it keeps nothing, and every start needs a handshake.
type Marker struct {
	memory []byte
	// file has a shared lock, which tells MarkerLocation.RemoveIfUnused that the node runs.
	file *os.File
}

// MarkerLocation describes the private directory of a marker. Its name is prefix and a random
// suffix, so that another user cannot create it first. A file would not do, because another user
// may be able to create a hard link to it.
type MarkerLocation struct {
	parentDirectory, prefix string
	// inheritedPath is the result of Reader.GetEarlierMarkerPath.
	inheritedPath string
	userID        int
}

// LocateMarker returns the location for the instance with the given Instance.Name.
func (m *Machine) LocateMarker(instanceName string) MarkerLocation {
	// The prefix of one instance must not start with that of another.
	prefix := fmt.Sprintf("puckett-%v-%s-", m.ClusterID, strings.ReplaceAll(instanceName, "-", ""))
	return MarkerLocation{
		parentDirectory: sharedMemoryDirectory, prefix: prefix, userID: os.Geteuid(),
		inheritedPath: m.GetEarlierMarkerPath(filepath.Join(sharedMemoryDirectory, prefix)),
	}
}

// isPrivate reports whether path has fileType and belongs to the user, and no other has access to it.
func (l MarkerLocation) isPrivate(path string, fileType uint32) bool {
	var info unix.Stat_t
	return unix.Lstat(path, &info) == nil && int(info.Uid) == l.userID && uint32(info.Mode)&(unix.S_IFMT|0o077) == fileType //nolint:unconvert // Mode is a uint16 on Darwin.
}

// findInheritedMarker returns inheritedPath if that is a private file.
func (l MarkerLocation) findInheritedMarker() (paths []string) {
	if l.isPrivate(l.inheritedPath, unix.S_IFREG) {
		return []string{l.inheritedPath}
	}
	return nil
}

// findDirectories returns the private directories with the prefix.
func (l MarkerLocation) findDirectories() (paths []string, err error) {
	entries, err := os.ReadDir(l.parentDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("find restart marker: %w", err)
	}
	for _, entry := range entries {
		if path := filepath.Join(l.parentDirectory, entry.Name()); strings.HasPrefix(entry.Name(), l.prefix) && l.isPrivate(path, unix.S_IFDIR) {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

// HasMarker reports whether a marker exists, with which a start will compare its log.
func (l MarkerLocation) HasMarker() bool {
	paths, _ := l.findDirectories() // An unreadable marker is no evidence.
	return len(paths) == 1 || len(l.findInheritedMarker()) > 0
}

func removeMarkers(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// Remove deletes the marker of a stopped node, as a reboot does, if there is one.
func (l MarkerLocation) Remove() error {
	paths, err := l.findDirectories()
	return errors.Join(err, removeMarkers(append(paths, l.findInheritedMarker()...)))
}

// RemoveIfUnused is Remove for a node that may be running, whoever started it. It keeps the marker of one that does.
func (l MarkerLocation) RemoveIfUnused() error {
	paths, err := l.findDirectories()
	if err != nil {
		return err
	}
	for _, path := range paths {
		file, err := os.Open(filepath.Join(path, markerFileName))
		if err != nil {
			continue
		}
		defer file.Close()
		if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
			return nil
		}
	}
	return l.Remove()
}

// OpenMarker maps the marker, or a new one. If shared memory is full or absent, it continues
// without. It fails only if it would leave a marker that it cannot update, because a later start
// could then trust an outdated disk. vmGeneration is that of DiscardIfRestored.
func OpenMarker(location MarkerLocation, vmGeneration uint64, logger *slog.Logger) (*Marker, error) {
	paths, err := location.findDirectories()
	if err != nil {
		return nil, err
	}
	// Of several, none is known to be the latest.
	if len(paths) > 1 {
		if err := removeMarkers(paths); err != nil {
			return nil, fmt.Errorf("remove ambiguous restart markers: %w", err)
		}
	}
	if len(paths) != 1 {
		paths = make([]string, 1)
		paths[0], err = os.MkdirTemp(location.parentDirectory, location.prefix)
	}
	markerPath, inheritedPaths := filepath.Join(paths[0], markerFileName), location.findInheritedMarker()
	// Every start moves or removes an inherited marker, so one that exists is the latest.
	if err == nil && len(inheritedPaths) > 0 {
		err = os.Rename(inheritedPaths[0], markerPath)
	}
	opened := &Marker{}
	if err == nil {
		err = opened.mapFile(markerPath)
	}
	if err == nil {
		if err = opened.DiscardIfRestored(vmGeneration); err != nil {
			opened, err = &Marker{}, errors.Join(err, opened.Close())
		}
	}
	if err != nil {
		logger.Warn("running without a restart marker; every start needs a handshake", "error", err)
		if err := removeMarkers(append(inheritedPaths, paths...)); err != nil {
			return nil, fmt.Errorf("remove unusable restart marker: %w", err)
		}
	}
	return opened, nil
}

func (m *Marker) mapFile(path string) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.Close())
		}
	}()
	info, err := file.Stat()
	if err = errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_SH)); err != nil {
		return err
	}
	// A write, unlike a truncation, reserves the page, so that no later store can fault.
	if info.Size() < markerSize {
		if _, err := file.Write(make([]byte, markerSize)); err != nil {
			return err
		}
	}
	// A mapping holds the locks of its open file description, and can outlast the exit of the process.
	mappedFile, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer mappedFile.Close()
	m.file = file
	m.memory, err = unix.Mmap(int(mappedFile.Fd()), 0, markerSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

// DiscardIfRestored erases a marker that is a copy, or is from an earlier boot or another vmGeneration. It may have been restored together
// with the disk, and would then prove that an old disk is current. The marker of an earlier release has no origin, and is kept.
func (m *Marker) DiscardIfRestored(vmGeneration uint64) error {
	if m.memory == nil {
		return nil
	}
	var info unix.Stat_t
	if err := unix.Fstat(int(m.file.Fd()), &info); err != nil {
		return fmt.Errorf("stat %s: %w", m.file.Name(), err)
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without the file, only the other fields count.
	origin, path := fmt.Appendf(nil, "%s %d\n", bytes.TrimSpace(bootID), info.Ino), filepath.Join(filepath.Dir(m.file.Name()), markerOriginFileName)
	if vmGeneration != 0 {
		origin = fmt.Appendln(origin, vmGeneration)
	}
	recorded, err := os.ReadFile(path)
	if bytes.Equal(recorded, origin) {
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		m.Store(nil)
	}
	if err := os.WriteFile(path, origin, FileMode); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Another process has deleted the directory, so the origin is unknown, and no later start finds this marker.
	m.Store(nil)
	return nil
}

// LoadRecord returns a copy of the last stored record.
func (m *Marker) LoadRecord() []byte {
	if m.memory == nil {
		return nil
	}
	return bytes.Clone(m.memory[1:][:m.memory[0]])
}

// Store implements replica.Marker.
func (m *Marker) Store(data []byte) {
	if m.memory != nil {
		m.memory[0] = byte(copy(m.memory[1:], data))
	}
}

// Close unmaps the marker, which stays.
func (m *Marker) Close() error {
	if m.memory == nil {
		return nil
	}
	return errors.Join(unix.Munmap(m.memory), m.file.Close())
}
