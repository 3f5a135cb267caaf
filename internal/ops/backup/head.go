package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

const headName = "changes.json"

// head is the durable state of a backup set's change log. It tells a missing segment from the end of the log. It is the
// only object whose content changes, and always by a conditional write, which fences every earlier writer.
type head struct {
	ClusterID string `json:"cluster_id"`
	FeedName  string `json:"feed_name"`
	// RecoveryEpochs is feed.Catalog.RecoveryEpochs from before the creation of the feed.
	RecoveryEpochs map[keyspace.ShardID]format.RecoveryEpoch `json:"histories,omitempty"`
	// ByteCount is the durable length of the log, and Cursor the feed's position at that length. The cursor
	// is empty until a log that starts at its own full copy has a frame.
	ByteCount int64  `json:"byte_count"`
	Cursor    string `json:"cursor"`
	// LastPoint is the last restore point within ByteCount.
	LastPoint RestorePoint `json:"last_restore_point,omitzero"`
	// IsPruned is the form of prunedMarkName before format 5.
	IsPruned bool `json:"pruned,omitzero"`
	// Writers ascend by offset.
	Writers []logWriterRange `json:"writers,omitempty"`
	// IsClosed is set before the next backup set is created, so that no two writers can extend different logs.
	IsClosed bool `json:"closed,omitzero"`
	// HasSuccessor is set once the next backup set has a head, so that its loss does not look like the end of the backup.
	HasSuccessor bool   `json:"has_successor,omitzero"`
	Checksum     string `json:"checksum"`
}

func (h *head) getChecksumField() *string { return &h.Checksum }

// storedHead is a head and the version of its object.
type storedHead struct {
	head
	version objectstore.Version
	// isWritten is true if version comes from a write of this process, and not from a read.
	isWritten bool
}

// addWriter assigns the log from offset on to the writer with id.
func (h *head) addWriter(id string, offset int64) {
	earlier := slices.DeleteFunc(slices.Clone(h.Writers), func(writer logWriterRange) bool { return writer.Offset >= offset })
	h.Writers = slices.Concat(earlier, []logWriterRange{{ID: id, Offset: offset}})
}

func (h *head) getLastWriterID() string {
	if len(h.Writers) == 0 {
		return ""
	}
	return h.Writers[len(h.Writers)-1].ID
}

// checkedDocument is JSON with a field for the xxHash64 of its compact form in which that field is empty.
type checkedDocument interface{ getChecksumField() *string }

func updateChecksum(document checkedDocument) error {
	*document.getChecksumField() = ""
	content, err := json.Marshal(document)
	*document.getChecksumField() = fmt.Sprintf("%016x", xxhash.Sum64(content))
	return err
}

func encodeChecked(document checkedDocument) ([]byte, error) {
	if err := updateChecksum(document); err != nil {
		return nil, err
	}
	content, err := json.MarshalIndent(document, "", "  ")
	return append(content, '\n'), err
}

func decodeChecked(content []byte, document checkedDocument) error {
	if err := json.Unmarshal(content, document); err != nil {
		return err
	}
	stored := *document.getChecksumField()
	if err := updateChecksum(document); err != nil || stored != *document.getChecksumField() {
		return errors.New("the content does not match its checksum")
	}
	return nil
}

// writeHead replaces previous, which is zero for a new backup set.
func (g *backupSet) writeHead(ctx context.Context, next head, previous storedHead) (storedHead, error) {
	content, err := encodeChecked(&next)
	if err != nil {
		return storedHead{}, err
	}
	writeObject := g.writeObject
	if previous.isWritten {
		writeObject = g.putObject
	}
	version, err := writeObject(ctx, g.getObjectName(headName), content, previous.version)
	if errors.Is(err, objectstore.ErrConflict) {
		err = fmt.Errorf("%w: %w", errFileChanged, err)
	}
	return storedHead{head: next, version: version, isWritten: true}, err
}

// readHead returns the zero head unless g is part of a continuous backup.
func (g *backupSet) readHead(ctx context.Context) (stored storedHead, _ error) {
	name := g.getObjectName(headName)
	content, version, err := g.readObject(ctx, name)
	if errors.Is(err, fs.ErrNotExist) && !g.isExpected {
		if needsHead, err := g.needsHead(ctx); !needsHead {
			return stored, err
		}
		// A follower may have created the head and the other objects meanwhile.
		content, version, err = g.readObject(ctx, name)
	}
	if stored.version = version; err != nil {
		return stored, err
	}
	err = decodeChecked(content, &stored.head)
	return stored, wrapDamage(g.getPath(name), err)
}

// needsHead reports whether g has an object that only a continuous backup writes, which it does after the head.
func (g *backupSet) needsHead(ctx context.Context) (bool, error) {
	entries, err := g.listDirectory(ctx, g.directory)
	hasManifest, isOneOfSeveral := false, g.number > 0 || g.descriptor.SetNumber > 0
	for _, entry := range entries {
		if isLogName(entry.Name) {
			return true, nil
		}
		_, isSet := parseSetDirectory(entry.Name)
		hasManifest, isOneOfSeveral = hasManifest || entry.Name == manifestName, isOneOfSeveral || isSet
	}
	if !hasManifest || isOneOfSeveral {
		return hasManifest, err
	}
	manifest, err := g.readManifest(ctx)
	if errors.Is(err, ErrDamaged) {
		return false, nil // A reader of the copy reports it.
	}
	return err == nil && manifest.IsContinuous, err
}

var feedNamePattern = regexp.MustCompile(`^backup-[a-z2-7]{8}$`)

// getFeedName returns the name of the feed of a backup that began in format 5.
func (d *descriptor) getFeedName() string { return formatFeedName(d.BackupID) }

func formatFeedName(id string) string { return fmt.Sprintf("backup-%.8s", id) }

// recoverHead returns the names with which a backup continues after its last head was damaged. damagedName is
// the feed name that this head still has. The cluster ID is empty if no intact object has it.
func (a *archive) recoverHead(backupSets []*backupSet, damagedName string) head {
	recovered := head{FeedName: damagedName}
	if !feedNamePattern.MatchString(damagedName) {
		recovered.FeedName = a.descriptor.getFeedName()
	}
	for _, g := range slices.Backward(backupSets) {
		if durable, err := g.loadHead(); err == nil && durable.FeedName != "" {
			return head{ClusterID: durable.ClusterID, FeedName: durable.FeedName}
		}
		if manifest, err := g.loadManifest(); err == nil {
			recovered.ClusterID = manifest.ClusterID.String()
		} else if g.checkDescriptor() == nil {
			recovered.ClusterID = a.descriptor.ClusterID.String()
		}
	}
	return recovered
}
