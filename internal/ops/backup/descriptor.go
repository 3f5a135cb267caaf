package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// descriptorName is the only object with content that is never encrypted. Each backup set has one, so that it can be read alone.
const descriptorName = "backup.json"

// descriptor identifies a backup and its key.
type descriptor struct {
	FormatVersion int            `json:"format_version"`
	BackupID      string         `json:"backup_id"`
	ClusterID     clusterfile.ID `json:"cluster_id"`
	SetNumber     int            `json:"generation"`
	// Encryption and KeyID are empty if the backup is not encrypted.
	Encryption string `json:"encryption,omitempty"`
	KeyID      string `json:"key_id,omitempty"`
	Checksum   string `json:"checksum"`
}

func (d *descriptor) getChecksumField() *string { return &d.Checksum }

// readDescriptor omits the checksum.
func (a *archive) readDescriptor(ctx context.Context, directory string) (d descriptor, version objectstore.Version, _ error) {
	name := path.Join(directory, descriptorName)
	content, version, err := a.readObject(ctx, name)
	if err != nil {
		return d, version, err
	}
	err = decodeChecked(content, &d)
	if d.Checksum = ""; d.FormatVersion > formatVersion {
		return d, version, fmt.Errorf("%s has format_version %d, expected at most %d", a.getPath(name), d.FormatVersion, formatVersion)
	}
	return d, version, wrapDamage(a.getPath(name), err)
}

// loadDescriptor fails unless the backup has the key of the location. It accepts an absent descriptor.
func (a *archive) loadDescriptor(ctx context.Context) (err error) {
	if a.descriptor, _, err = a.readDescriptor(ctx, ""); errors.Is(err, ErrDamaged) {
		err = a.recoverDescriptor(ctx, err)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case a.descriptor.Encryption == "" && a.Key != nil:
		return fmt.Errorf("%s is not encrypted, expected no --encryption-key-file", a.Path)
	case a.descriptor.Encryption != "" && a.Key == nil:
		return fmt.Errorf("%s is encrypted, expected its key in --encryption-key-file", a.Path)
	case a.Key != nil && a.descriptor.KeyID != a.Key.computeID(a.descriptor.BackupID):
		return fmt.Errorf("wrong encryption key: %s was encrypted with another key than that in %s", a.Path, a.Key.path)
	}
	return nil
}

// recoverDescriptor derives the backup's descriptor from that of the last backup set with an intact one. Without any it returns damage.
func (a *archive) recoverDescriptor(ctx context.Context, damage error) error {
	entries, err := a.listDirectory(ctx, "")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, number := range slices.Backward(parseSetNumbers(entries)) {
		switch stored, _, err := a.readDescriptor(ctx, getSetDirectory(number)); {
		case err == nil && stored.SetNumber == number:
			stored.SetNumber = 0
			a.descriptor, a.descriptorDamage = stored, damage
			return nil
		case err != nil && !errors.Is(err, ErrDamaged):
			return err
		}
	}
	return damage
}

func newArchive(ctx context.Context, location Location) (*archive, error) {
	store, err := objectstore.Open(location.Path)
	if err != nil {
		return nil, err
	}
	if location.wrapStore != nil {
		store = location.wrapStore(store)
	}
	a := &archive{Location: location, store: store}
	return a, a.loadDescriptor(ctx)
}

// openForReading prevents the pruning of the backup until unpin is called.
func openForReading(ctx context.Context, location Location) (_ *archive, unpin func(), _ error) {
	a, err := newArchive(ctx, location)
	if err != nil {
		return nil, nil, err
	}
	if a.descriptor.BackupID != "" {
		return a, a.store.Pin(ctx, descriptorName), nil
	}
	switch entries, err := a.listDirectory(ctx, ""); {
	case err != nil:
		return nil, nil, fmt.Errorf("open backup: %w", err)
	case len(entries) == 0:
		return nil, nil, fmt.Errorf("%w: %s is empty", ErrDamaged, a.Path)
	case a.Key != nil:
		return nil, nil, fmt.Errorf("%w, or the backup is not encrypted", missingError{a.getPath(descriptorName)})
	}
	return a, func() {}, nil
}

// openForWriting acquires the lock, which the caller must release. It writes no object.
func openForWriting(ctx context.Context, location Location, clusterID clusterfile.ID) (*archive, error) {
	// These checks precede the lock, so that a wrong command cannot take it from a paused writer.
	a, err := newArchive(ctx, location)
	if err == nil {
		err = a.checkWriter(clusterID)
	}
	if err != nil {
		return nil, err
	}
	if a.lock, err = a.store.LockWriter(ctx); errors.Is(err, objectstore.ErrLocked) {
		return nil, fmt.Errorf("%w; expected no other command on it, such as another 'backup --follow'", err)
	} else if err != nil {
		return nil, err
	}
	if err = cmp.Or(a.loadDescriptor(ctx), a.checkWriter(clusterID)); err == nil && a.descriptor.BackupID == "" {
		err = a.generateDescriptor(ctx, clusterID)
	}
	if err != nil {
		a.lock.Release()
		return nil, err
	}
	return a, nil
}

func (a *archive) checkWriter(clusterID clusterfile.ID) error {
	if _, isSet := parseSetDirectory(filepath.Base(a.Path)); isSet || a.descriptor.SetNumber > 0 {
		return fmt.Errorf("%s is a generation of a continuous backup, or has the name of one; use another location", a.Path)
	}
	if a.descriptor.BackupID != "" && a.descriptor.ClusterID != clusterID {
		return a.newForeignClusterError(a.descriptor.ClusterID.String(), clusterID)
	}
	return nil
}

func (a *archive) newForeignClusterError(actual string, expected clusterfile.ID) error {
	return fmt.Errorf("%s is a backup of cluster %s, not of cluster %s; use a new location", a.Path, actual, expected)
}

func (a *archive) generateDescriptor(ctx context.Context, clusterID clusterfile.ID) error {
	a.descriptor = descriptor{FormatVersion: formatVersion, BackupID: strings.ToLower(rand.Text()), ClusterID: clusterID}
	if a.Key == nil {
		return nil
	}
	a.descriptor.Encryption, a.descriptor.KeyID = encryptionName, a.Key.computeID(a.descriptor.BackupID)
	return a.checkIsEmpty(ctx, "an empty location or an encrypted backup")
}

// checkIsEmpty ignores what a crash leaves before a backup has a head or a row.
func (a *archive) checkIsEmpty(ctx context.Context, expected string) error {
	entries, err := a.listDirectory(ctx, "")
	return cmp.Or(a.checkEntriesAreUnused(entries, expected), err)
}

func (a *archive) checkEntriesAreUnused(entries []objectstore.Entry, expected string) error {
	entries = slices.DeleteFunc(entries, func(entry objectstore.Entry) bool {
		return strings.HasPrefix(entry.Name, descriptorName) || strings.HasPrefix(entry.Name, headName+partialSuffix)
	})
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty: it contains %q, expected %s", a.Path, entries[0].Name, expected)
	}
	return nil
}

func (a *archive) getSetDescriptor(number int) descriptor {
	d := a.descriptor
	d.SetNumber += number
	return d
}

// saveDescriptor leaves an intact descriptor unchanged, because readers have pinned it.
func (a *archive) saveDescriptor(ctx context.Context, number int) (objectstore.Version, error) {
	expected := a.getSetDescriptor(number)
	stored, version, err := a.readDescriptor(ctx, getSetDirectory(number))
	if err == nil && stored == expected || err != nil && !errors.Is(err, ErrDamaged) {
		return version, err
	}
	content, err := encodeChecked(&expected)
	if err != nil {
		return objectstore.Absent, err
	}
	return a.writeObject(ctx, path.Join(getSetDirectory(number), descriptorName), content, version)
}
