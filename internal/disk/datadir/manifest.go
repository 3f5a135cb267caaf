package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
)

// ManifestFileName is the file of a data directory with its Manifest, as JSON.
const ManifestFileName = "manifest.json"

// BaseFormat is the first format with a manifest. Every earlier directory is migrated to it at once,
// and a node uses a later format only after the cluster has activated that.
const BaseFormat = format.Version5

// UnknownHost is the Manifest.Host of a directory that was used by a release that recorded none.
const UnknownHost = "?"

// Manifest describes a data directory. The owner is not part of it, because that must stay with
// the log and the store: see Machine.FormatIdentity.
type Manifest struct {
	// FormatVersion is the highest format that the files may have. A build refuses one above format.CurrentVersion.
	FormatVersion format.Version `json:"format_version"`
	// Host is that on which a node last used the directory. It is empty in an unused copy from the installation.
	Host string `json:"host,omitempty"`
	// ReceivedGeneration is that of the last destination that completed a move to the directory.
	ReceivedGeneration replica.Generation `json:"received_generation,omitempty"`
	// Quarantine is the zero value unless a quarantine moves the files singly.
	Quarantine Quarantine `json:"quarantine,omitzero"`
}

// IsUsed reports whether a node has run on the directory.
func (m Manifest) IsUsed() bool { return m.Host != "" }

// ReadManifest returns the zero value if directory has no manifest, or a damaged one. The start then checks
// the directory like an unused one, and writes a new manifest.
func ReadManifest(directory string) (manifest Manifest, _ error) {
	content, err := os.ReadFile(filepath.Join(directory, ManifestFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, err
	}
	// A flipped bit can leave valid JSON with another host or format.
	if index := bytes.LastIndex(content, []byte(checksumPrefix)); index >= 0 && !bytes.Equal(content, appendChecksum(content[:index:index])) {
		return Manifest{}, nil
	}
	// If a later format has changed the type of a field, this still decodes FormatVersion.
	_ = json.Unmarshal(content, &manifest)
	return manifest, nil
}

// WriteManifest atomically and durably replaces the manifest of directory, which no node may be using.
func WriteManifest(directory string, manifest Manifest) error {
	content, err := json.Marshal(manifest)
	if err != nil {
		return fmt.Errorf("encode manifest %+v: %w", manifest, err)
	}
	return fileutil.WriteFile(filepath.Join(directory, ManifestFileName), appendChecksum(bytes.TrimSuffix(content, []byte("}"))), FileMode)
}

// checksumPrefix begins the last field of a manifest, which covers the bytes before it, so that any format can verify it.
const checksumPrefix = `,"checksum":`

func appendChecksum(fields []byte) []byte {
	return fmt.Appendf(fields, "%s\"%016x\"}\n", checksumPrefix, xxhash.Sum64(fields))
}

// UpdateManifest durably applies update to the manifest. It needs no free space if that changes nothing.
func (d *Directory) UpdateManifest(update func(*Manifest)) error {
	d.manifestMutex.Lock()
	defer d.manifestMutex.Unlock()
	previous, err := ReadManifest(d.GetPath())
	if err != nil {
		return err
	}
	next := previous
	if update(&next); next == previous {
		return nil
	}
	return WriteManifest(d.GetPath(), next)
}
