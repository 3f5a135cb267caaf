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
type marker struct{ memory []byte }

// markerLocation describes the private directory of a marker. Its name is prefix and a random
// suffix, so that another user cannot create it first. A file would not do, because another user
// may be able to create a hard link to it.
type markerLocation struct {
	parentDirectory, prefix string
	userID                  int
}

func getMarkerLocation(clusterID string, self wire.Address) markerLocation {
	return markerLocation{parentDirectory: sharedMemoryDirectory, prefix: fmt.Sprintf("puckett-%s-%v-", clusterID, self), userID: os.Geteuid()}
}

// findDirectories returns the directories with the prefix that belong to the user and to which no
// other has access.
func (l markerLocation) findDirectories() (paths []string, err error) {
	entries, err := os.ReadDir(l.parentDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("find restart marker: %w", err)
	}
	for _, entry := range entries {
		var info unix.Stat_t
		if path := filepath.Join(l.parentDirectory, entry.Name()); strings.HasPrefix(entry.Name(), l.prefix) && unix.Lstat(path, &info) == nil &&
			int(info.Uid) == l.userID && info.Mode&(unix.S_IFMT|0o077) == unix.S_IFDIR {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

func removeMarkerDirectories(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// RemoveMarker deletes the restart marker of a stopped node, as a reboot does, if there is one.
func RemoveMarker(clusterID string, self wire.Address) error {
	paths, err := getMarkerLocation(clusterID, self).findDirectories()
	return errors.Join(err, removeMarkerDirectories(paths))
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
		if err := removeMarkerDirectories(paths); err != nil {
			return nil, fmt.Errorf("remove ambiguous restart markers: %w", err)
		}
	}
	if len(paths) != 1 {
		paths = make([]string, 1)
		paths[0], err = os.MkdirTemp(location.parentDirectory, location.prefix)
	}
	var memory []byte
	if err == nil {
		memory, err = mapMarker(filepath.Join(paths[0], markerFileName))
	}
	if err != nil {
		logger.Warn("running without a restart marker; every start needs a handshake", "error", err)
		if err := removeMarkerDirectories(paths); err != nil {
			return nil, fmt.Errorf("remove unusable restart marker: %w", err)
		}
	}
	return &marker{memory: memory}, nil
}

func mapMarker(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// A write, unlike a truncation, reserves the page, so that no later store can fault.
	if info.Size() < markerSize {
		if _, err := file.Write(make([]byte, markerSize)); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(file.Fd()), 0, markerSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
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
	return unix.Munmap(m.memory)
}
