package node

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

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

const (
	// sharedMemoryDirectory survives a process, but not a reboot. Every local user can create files
	// in it, but cannot rename or remove those of another.
	sharedMemoryDirectory = "/dev/shm"
	markerFileName        = "marker"
	// markerSize holds a length byte and any record of that length.
	markerSize = 256
)

// marker is the restart marker of a replica, mapped into memory so that a store needs no system
// call. Without memory it keeps nothing, and every start needs a handshake.
type marker struct {
	memory []byte
	// file has a shared lock, which tells RemoveUnusedMarker that the node runs.
	file *os.File
}

// markerLocation describes the private directory of a marker. Its name is prefix and a random
// suffix, so that another user cannot create it first. A file would not do, because another user
// may be able to create a hard link to it.
type markerLocation struct {
	parentDirectory, prefix string
	userID                  int
}

func getMarkerLocation(cluster *clusterfile.Config, self wire.Address) markerLocation {
	// The prefix of one instance must not start with that of another.
	name := strings.ReplaceAll(cluster.Nodes[self].GetName(), "-", "")
	return markerLocation{parentDirectory: sharedMemoryDirectory, prefix: fmt.Sprintf("puckett-%v-%s-", cluster.ClusterID, name), userID: os.Geteuid()}
}

// isPrivate reports whether path has fileType and belongs to the user, and no other has access to it.
func (l markerLocation) isPrivate(path string, fileType uint32) bool {
	var info unix.Stat_t
	return unix.Lstat(path, &info) == nil && int(info.Uid) == l.userID && uint32(info.Mode)&(unix.S_IFMT|0o077) == fileType //nolint:unconvert // Mode is a uint16 on Darwin.
}

// findFormat1Marker returns the path of the private marker that a node of format 1 left, if there is one.
func (l markerLocation) findFormat1Marker() (paths []string) {
	if path := filepath.Join(l.parentDirectory, strings.TrimSuffix(l.prefix, "-")); l.isPrivate(path, unix.S_IFREG) {
		return []string{path}
	}
	return nil
}

// findDirectories returns the private directories with the prefix.
func (l markerLocation) findDirectories() (paths []string, err error) {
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

func removeMarkers(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// RemoveMarker deletes the restart marker of a stopped node, as a reboot does, if there is one.
func RemoveMarker(cluster *clusterfile.Config, self wire.Address) error {
	location := getMarkerLocation(cluster, self)
	paths, err := location.findDirectories()
	return errors.Join(err, removeMarkers(append(paths, location.findFormat1Marker()...)))
}

// RemoveUnusedMarker is RemoveMarker for a node that may be running, whoever started it. It keeps the marker of one that does.
func RemoveUnusedMarker(cluster *clusterfile.Config, self wire.Address) error {
	paths, err := getMarkerLocation(cluster, self).findDirectories()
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
	return RemoveMarker(cluster, self)
}

// openMarker maps the marker, or a new one. If shared memory is full or absent, it continues
// without. It fails only if it would leave a marker that it cannot update, because a later start
// could then trust an outdated disk.
func openMarker(location markerLocation, logger *slog.Logger) (*marker, error) {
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
	markerPath, format1Paths := filepath.Join(paths[0], markerFileName), location.findFormat1Marker()
	// Every start moves or removes a marker of format 1, so one that exists is the latest.
	if err == nil && len(format1Paths) > 0 {
		err = os.Rename(format1Paths[0], markerPath)
	}
	opened := &marker{}
	if err == nil {
		err = opened.mapFile(markerPath)
	}
	if err == nil {
		if err = opened.discardIfRestored(); err != nil {
			opened, err = &marker{}, errors.Join(err, opened.close())
		}
	}
	if err != nil {
		logger.Warn("running without a restart marker; every start needs a handshake", "error", err)
		if err := removeMarkers(append(format1Paths, paths...)); err != nil {
			return nil, fmt.Errorf("remove unusable restart marker: %w", err)
		}
	}
	return opened, nil
}

func (m *marker) mapFile(path string) (err error) {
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

// loadRecord returns a copy of the last stored record.
func (m *marker) loadRecord() []byte {
	if m.memory == nil {
		return nil
	}
	return bytes.Clone(m.memory[1:][:m.memory[0]])
}

// Store implements replica.Marker.
func (m *marker) Store(data []byte) {
	if m.memory != nil {
		m.memory[0] = byte(copy(m.memory[1:], data))
	}
}

func (m *marker) close() error {
	if m.memory == nil {
		return nil
	}
	return errors.Join(unix.Munmap(m.memory), m.file.Close())
}
