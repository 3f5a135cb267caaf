package backup

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// head is the durable state of a backup set's change log. It tells a torn write at the end from damage.
type head struct {
	ClusterID string `json:"cluster_id"`
	FeedName  string `json:"feed_name"`
	// RecoveryEpochs is feed.Catalog.Histories from before the creation of the feed.
	RecoveryEpochs map[keyspace.ShardID]format.RecoveryEpoch `json:"histories,omitempty"`
	// ByteCount is the durable length of the log, and Cursor the feed's position at that length. The cursor
	// is empty until a log that starts at its own full copy has a frame.
	ByteCount int64  `json:"byte_count"`
	Cursor    string `json:"cursor"`
	// LastPoint is the last restore point within ByteCount.
	LastPoint RestorePoint `json:"last_restore_point,omitzero"`
	// IsPruned is set before the files of the backup set are deleted.
	IsPruned bool `json:"pruned,omitzero"`
	// Checksum is the xxHash64 of the compact JSON with an empty Checksum.
	Checksum string `json:"checksum"`
}

func (h head) computeChecksum() (string, error) {
	h.Checksum = ""
	content, err := json.Marshal(h)
	return fmt.Sprintf("%016x", xxhash.Sum64(content)), err
}

func (h head) encode() (_ []byte, err error) {
	if h.Checksum, err = h.computeChecksum(); err != nil {
		return nil, err
	}
	content, err := json.MarshalIndent(h, "", "  ")
	return append(content, '\n'), err
}

func writeHead(directory string, h head) error {
	content, err := h.encode()
	if err != nil {
		return err
	}
	return fileutil.WriteFile(filepath.Join(directory, headName), content, fileMode)
}

// markPruned overwrites the head in place, which needs no free block. Spaces cover the rest of the earlier content.
func markPruned(directory string) (err error) {
	content, err := head{IsPruned: true}.encode()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(directory, headName), os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Sync(), file.Close()) }()
	info, err := file.Stat()
	if err == nil {
		_, err = fmt.Fprintf(file, "%s%s", content, strings.Repeat(" ", max(int(info.Size())-len(content), 0)))
	}
	return err
}

var feedNamePattern = regexp.MustCompile(`^backup-[a-z2-7]{8}$`)

func generateFeedName() string { return "backup-" + strings.ToLower(rand.Text()[:8]) }

// recoverHead returns the names with which a backup continues after its last head was damaged. damagedName is
// the feed name that this head still has. The cluster ID is empty if no intact file has it.
func recoverHead(backupSets []*backupSet, damagedName string) head {
	recovered := head{FeedName: damagedName}
	if !feedNamePattern.MatchString(damagedName) {
		recovered.FeedName = generateFeedName()
	}
	for _, g := range slices.Backward(backupSets) {
		if durable, err := readHead(g.directory); err == nil && durable.FeedName != "" {
			return head{ClusterID: durable.ClusterID, FeedName: durable.FeedName}
		}
		if manifest, err := readManifest(g.directory); err == nil {
			recovered.ClusterID = manifest.ClusterID.String()
		}
	}
	return recovered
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
