package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// head is the durable state of a generation's change log. It tells a torn write at the end from damage.
type head struct {
	ClusterID string `json:"cluster_id"`
	FeedName  string `json:"feed_name"`
	// ByteCount is the durable length of the log, and Cursor the feed's position at that length. The cursor
	// is empty until a log that starts at its own full copy has a frame.
	ByteCount int64  `json:"byte_count"`
	Cursor    string `json:"cursor"`
	// LastPoint is the last restore point within ByteCount.
	LastPoint RestorePoint `json:"last_restore_point,omitzero"`
	// IsPruned is set before the files of the generation are deleted.
	IsPruned bool `json:"pruned,omitzero"`
	// Checksum is the xxHash64 of the compact JSON with an empty Checksum.
	Checksum string `json:"checksum"`
}

func (h head) computeChecksum() (string, error) {
	h.Checksum = ""
	content, err := json.Marshal(h)
	return fmt.Sprintf("%016x", xxhash.Sum64(content)), err
}

func writeHead(directory string, h head) (err error) {
	if h.Checksum, err = h.computeChecksum(); err != nil {
		return err
	}
	content, err := json.MarshalIndent(h, "", "  ")
	if err != nil {
		return err
	}
	return fileutil.WriteFile(filepath.Join(directory, headName), append(content, '\n'), fileMode)
}

// readHead returns the zero head unless directory has a continuous backup.
func readHead(directory string) (h head, _ error) {
	path := filepath.Join(directory, headName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if info, err := os.Stat(filepath.Join(directory, changeLogName)); err == nil && info.Size() > 0 {
			return h, fmt.Errorf("%w: %s is missing", ErrDamaged, path)
		}
		return h, nil
	} else if err != nil {
		return h, err
	}
	if err := json.Unmarshal(content, &h); err != nil {
		return h, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	if checksum, err := h.computeChecksum(); err != nil || checksum != h.Checksum {
		return h, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, path)
	}
	return h, nil
}
