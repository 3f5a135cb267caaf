package migrate

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/wal"
)

// The files of a data directory before format 5. Each has one line.
const (
	// hostFileName has Manifest.Host, from format 2.
	hostFileName = "host"
	// generationFileName has Manifest.ReceivedGeneration.
	generationFileName = "generation"
	// numberFileName has the historyEntry.Number of the last join, in format 4.
	numberFileName = "directory-number"
	// stopTokenFileName has a random text from a clean stop until the next join, in format 4. The machine has the same text.
	stopTokenFileName = "stop-token"
)

// Reader implements datadir.Reader. It converts the files of an earlier format in memory.
type Reader struct{}

// readLine returns the content of a file without its line ending, or "" if it is unreadable.
func readLine(path string) string {
	content, _ := os.ReadFile(path)
	return strings.TrimSpace(string(content))
}

// readNumber returns the number in a file, or 0.
func readNumber(path string) int {
	number, _ := strconv.Atoi(readLine(path))
	return number
}

// ReadManifest implements datadir.Reader.
func (Reader) ReadManifest(directory string) (datadir.Manifest, error) {
	manifest, err := datadir.ReadManifest(directory)
	if err != nil {
		return manifest, err
	}
	if host := readLine(filepath.Join(directory, hostFileName)); host != "" {
		manifest.Host = host
	}
	if generation := readNumber(filepath.Join(directory, generationFileName)); generation > 0 {
		manifest.ReceivedGeneration = replica.Generation(generation)
	}
	hasStore := datadir.HasEntry(directory, datadir.StoreDirectoryName)
	switch version, err := readLogFormat(directory); {
	case manifest.FormatVersion > datadir.BaseFormat: // The directory keeps its format even if an earlier log is restored.
	case err == nil && version < datadir.BaseFormat:
		manifest.FormatVersion = version
		if version == format.Version1 && hasStore && !manifest.IsUsed() {
			manifest.Host = datadir.UnknownHost
		}
	case errors.Is(err, fs.ErrNotExist) && hasStore && manifest.FormatVersion < datadir.BaseFormat:
		manifest.FormatVersion = format.Version1
	default:
		manifest.FormatVersion = max(manifest.FormatVersion, datadir.BaseFormat)
	}
	return manifest, nil
}

// readLogFormat returns at most datadir.BaseFormat. Each format up to that extended the log's identity after a comma.
func readLogFormat(directory string) (format.Version, error) {
	identity, _, err := wal.ReadIdentity(filepath.Join(directory, datadir.LogDirectoryName))
	return format.Version(1 + strings.Count(identity, ",")), err
}

// GetEarlierMarkerPath implements datadir.Reader. The marker of format 1 was a file with a fixed name.
func (Reader) GetEarlierMarkerPath(prefix string) string { return strings.TrimSuffix(prefix, "-") }
