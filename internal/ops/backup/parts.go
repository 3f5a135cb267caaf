package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"path"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// Part is one object of a shard's rows, the feed backlog or Manifest.ChangeParts. It has whole pages or frames, and can be verified and decoded alone.
type Part struct {
	Name string `json:"name"`
	// ByteCount and SHA256 describe the content before its encryption.
	ByteCount int64  `json:"byte_count"`
	SHA256    string `json:"sha256"`
	// Version is that of the stored object. It does not survive a copy of the backup.
	Version objectstore.Version `json:"version,omitempty"`
	// A part of a shard has the rows at the cut with Timestamp, up to before EndKey. That is empty in the last one.
	Timestamp uint64 `json:"timestamp,omitzero"`
	EndKey    []byte `json:"end_key,omitempty"`

	// isLarge marks the single file of a format before 5. The backlog of those formats has no SHA256.
	isLarge bool
}

const (
	maxPartBytes = 8 << 20
	// These begin the names of the parts that have frames.
	backlogPartPrefix, changePartPrefix = "feeds", "cut-changes"
)

// getPartBytes returns the size above which a part ends. The parts of all shards are in memory at once.
func getPartBytes(shardCount int) int {
	const totalBytes, minBytes = 192 << 20, 256 << 10
	return min(max(totalBytes/shardCount, minBytes), maxPartBytes)
}

// generateWriterID returns a name component that no other process or attempt uses. Later ones sort higher.
func generateWriterID() string { return fmt.Sprintf("%016x", time.Now().UnixNano()) }

func (m *Manifest) getShardParts(shard keyspace.ShardID) []Part {
	summary := m.Shards[shard]
	if m.FormatVersion >= 5 {
		return summary.Parts
	}
	return []Part{{Name: fmt.Sprintf("shard-%04d.rows.zst", shard), ByteCount: summary.ByteCount, SHA256: summary.SHA256, isLarge: true}}
}

func (m *Manifest) getBacklogParts() []Part {
	if m.FormatVersion >= 5 || m.BacklogBytes == 0 {
		return m.BacklogParts
	}
	return []Part{{Name: "feeds.log", ByteCount: m.BacklogBytes, isLarge: true}}
}

func countPartBytes(parts []Part) (byteCount int64) {
	for _, part := range parts {
		byteCount += part.ByteCount
	}
	return byteCount
}

// writePart stores content under a name that no other object has had.
func (g *backupSet) writePart(ctx context.Context, name string, content []byte) (part Part, err error) {
	digest := sha256.Sum256(content)
	part = Part{Name: name, ByteCount: int64(len(content)), SHA256: hex.EncodeToString(digest[:])}
	part.Version, err = g.writeObject(ctx, g.getObjectName(name), content, objectstore.AnyVersion)
	return part, err
}

// listParts returns the parts of the shards, the backlog and the changes.
func (m *Manifest) listParts() []Part {
	parts := slices.Concat(m.BacklogParts, m.ChangeParts)
	for _, shard := range m.Shards {
		parts = append(parts, shard.Parts...)
	}
	return parts
}

// openPart returns a reader that fails instead of ending if the content differs from part.
func (g *backupSet) openPart(ctx context.Context, part Part) (io.ReadCloser, error) {
	name := path.Join(g.directory, part.Name)
	checked := &partReader{path: g.getPath(name), expected: part, digest: sha256.New()}
	var err error
	if part.isLarge {
		checked.ReadCloser, err = g.openLargeObject(ctx, name)
		return checked, err
	}
	content, _, err := g.readObject(ctx, name)
	if err != nil {
		return nil, err
	}
	checked.addBytes(content)
	return newMemoryReader(content), checked.checkContent()
}

// openParts returns the concatenation of parts.
func (g *backupSet) openParts(ctx context.Context, parts []Part) io.ReadCloser {
	const concurrency = 2
	return newObjectSequence(ctx, parts, concurrency, g.openPart)
}

func (g *backupSet) verifyPart(ctx context.Context, part Part) error {
	reader, err := g.openPart(ctx, part)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(io.Discard, reader)
	return err
}

type partReader struct {
	io.ReadCloser
	path      string
	expected  Part
	digest    hash.Hash
	byteCount int64
}

func (r *partReader) addBytes(content []byte) {
	r.digest.Write(content)
	r.byteCount += int64(len(content))
}

func (r *partReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if r.addBytes(buffer[:byteCount]); errors.Is(err, io.EOF) {
		if err := r.checkContent(); err != nil {
			return byteCount, err
		}
	}
	return byteCount, err
}

func (r *partReader) checkContent() error {
	switch {
	case r.byteCount != r.expected.ByteCount:
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, r.path, r.byteCount, r.expected.ByteCount)
	case r.expected.SHA256 != "" && hex.EncodeToString(r.digest.Sum(nil)) != r.expected.SHA256:
		return fmt.Errorf("%w: %s does not match its SHA-256 in the manifest", ErrDamaged, r.path)
	}
	return nil
}
