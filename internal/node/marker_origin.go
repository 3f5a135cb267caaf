package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// markerOriginFileName is the file beside a marker with the boot ID of the kernel that had the marker, and its inode number.
const markerOriginFileName = "origin"

// discardIfRestored erases a marker that is a copy, or is from an earlier boot. It may have been restored together with the
// disk, and would then prove that an old disk is current. The marker of an earlier release has no origin, and is kept.
func (m *marker) discardIfRestored() error {
	var info unix.Stat_t
	if err := unix.Fstat(int(m.file.Fd()), &info); err != nil {
		return fmt.Errorf("stat %s: %w", m.file.Name(), err)
	}
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without the file, only the inode number counts.
	origin, path := fmt.Appendf(nil, "%s %d\n", bytes.TrimSpace(bootID), info.Ino), filepath.Join(filepath.Dir(m.file.Name()), markerOriginFileName)
	recorded, err := os.ReadFile(path)
	if bytes.Equal(recorded, origin) {
		return nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		m.Store(nil)
	}
	return os.WriteFile(path, origin, 0o600)
}
