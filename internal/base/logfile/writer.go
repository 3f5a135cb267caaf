package logfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// MaxBytes is the size above which a file is rotated.
	MaxBytes = 8 << 20
	// backupCount is the number of earlier files, PATH.1 being the latest.
	backupCount = 3
)

// rotatingWriter appends to a file through a descriptor whose number never changes. With that of standard
// error, a panic of the Go runtime goes to the current file.
type rotatingWriter struct {
	path       string
	descriptor *os.File
	byteCount  int64
	// isRegular is false for a device or a pipe, which is never rotated.
	isRegular bool
}

// redirect makes descriptor refer to the end of the file at path, which it creates if necessary.
func redirect(descriptor *os.File, path string) (*rotatingWriter, error) {
	w := &rotatingWriter{path: path, descriptor: descriptor}
	return w, w.reopenFile()
}

func (w *rotatingWriter) reopenFile() error {
	file, err := os.OpenFile(w.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("open log file: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	w.byteCount, w.isRegular = info.Size(), info.Mode().IsRegular()
	return unix.Dup2(int(file.Fd()), int(w.descriptor.Fd()))
}

// Write keeps record in one file. While the rotation fails, as without a free descriptor, the current file grows.
func (w *rotatingWriter) Write(record []byte) (int, error) {
	if w.isRegular && w.byteCount+int64(len(record)) > MaxBytes && w.renameFiles() == nil {
		_ = w.reopenFile() // The next call tries again.
	}
	byteCount, err := w.descriptor.Write(record)
	w.byteCount += int64(byteCount)
	return byteCount, err
}

// renameFiles does nothing if the file is absent, so that repeated calls discard no backup.
func (w *rotatingWriter) renameFiles() error {
	if _, err := os.Lstat(w.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for number := backupCount; number > 1; number-- {
		if err := os.Rename(w.getBackupPath(number-1), w.getBackupPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.Rename(w.path, w.getBackupPath(1))
}

func (w *rotatingWriter) getBackupPath(number int) string {
	return fmt.Sprintf("%s.%d", w.path, number)
}
