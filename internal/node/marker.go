package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// markerDirectory is in memory: it survives a process, but not a reboot.
	markerDirectory = "/dev/shm"
	// markerSize holds a length byte and any record of that length.
	markerSize = 256
)

// marker is the restart marker of a replica, mapped into memory so that a store needs no system
// call. On a system without markerDirectory it keeps nothing, and every start needs both peers.
type marker struct{ memory []byte }

func getMarkerPath(clusterID string, self wire.Address) string {
	return filepath.Join(markerDirectory, fmt.Sprintf("puckett-%s-%v", clusterID, self))
}

// RemoveMarker deletes the restart marker of a stopped node, as a reboot does, if there is one.
func RemoveMarker(clusterID string, self wire.Address) error {
	if err := os.Remove(getMarkerPath(clusterID, self)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// openMarker fails if the marker cannot be written: a later start could otherwise find an outdated
// one, and trust an outdated disk.
func openMarker(clusterID string, self wire.Address) (*marker, error) {
	file, err := os.OpenFile(getMarkerPath(clusterID, self), os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		return &marker{}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("open restart marker: %w", err)
	}
	defer file.Close()
	memory, err := mapMarker(file)
	if err != nil {
		return nil, fmt.Errorf("map restart marker %s: %w", file.Name(), err)
	}
	return &marker{memory: memory}, nil
}

func mapMarker(file *os.File) ([]byte, error) {
	var info unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &info); err != nil {
		return nil, err
	}
	if int(info.Uid) != os.Geteuid() {
		return nil, fmt.Errorf("it belongs to user %d, expected user %d", info.Uid, os.Geteuid())
	}
	// A write, unlike a truncation, reserves the page, so that no later store can fault.
	if info.Size < markerSize {
		if _, err := file.Write(make([]byte, markerSize)); err != nil {
			return nil, err
		}
	}
	return unix.Mmap(int(file.Fd()), 0, markerSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// load returns a copy of the last stored record.
func (m *marker) load() []byte {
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
