// Package migrate converts the files that formats 1 to 4 kept in and beside a data directory. The encodings within the log
// and the store need no conversion. See journal/evidence-for-a-start.md.
//
// Until the last step, the files of the earlier format stay, and take precedence. So a crash repeats the
// migration, and the earlier release can return until the log's identity has changed.
package migrate

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/wal"
)

// Config describes the migration of one locked directory.
type Config struct {
	Machine   *datadir.Machine
	Instance  *datadir.Instance
	Directory *datadir.Directory
	// Inspection is that of Directory, and has not refused it.
	Inspection *datadir.Inspection
	// IsPartialCopy is true for the destination of a move, whose log and store are migrated once they are complete.
	IsPartialCopy bool
	FS            vfs.FS
	// VerifyShardCount fails unless the log and the store of format 1, which does not record it, have the configured shard count.
	VerifyShardCount func(context.Context) error
}

// migration is one step. It can be repeated.
type migration struct {
	// targetVersion is the first format that does not need the step.
	targetVersion format.Version
	usesLog       bool
	apply         func(*Config, context.Context) error
}

// migrations is in the order of execution.
var migrations = []migration{
	{targetVersion: format.Version2, usesLog: true, apply: func(c *Config, ctx context.Context) error { return c.VerifyShardCount(ctx) }},
	{targetVersion: format.Version5, apply: (*Config).saveMachineRecord},
	{targetVersion: format.Version5, usesLog: true, apply: (*Config).replaceIdentity},
	{targetVersion: format.Version5, apply: (*Config).removeEarlierFiles},
}

// PrepareDirectory marks the directory as used on the instance's host, and brings it to at least datadir.BaseFormat.
func PrepareDirectory(ctx context.Context, c Config) error {
	if err := c.applyMigrations(ctx, migrations); err != nil {
		return err
	}
	return c.Directory.UpdateManifest(func(manifest *datadir.Manifest) {
		manifest.FormatVersion = max(manifest.FormatVersion, datadir.BaseFormat)
	})
}

// applyMigrations writes the manifest that Reader has converted, and then applies those of steps that the directory needs.
func (c *Config) applyMigrations(ctx context.Context, steps []migration) error {
	converted := c.Inspection.Manifest
	converted.Host = c.Instance.Host
	if err := c.Directory.UpdateManifest(func(manifest *datadir.Manifest) { *manifest = converted }); err != nil {
		return err
	}
	version := converted.FormatVersion
	// An earlier log that was restored in a directory of a later format needs the same steps.
	if logVersion, err := readLogFormat(c.Directory.GetPath()); err == nil {
		version = min(version, logVersion)
	}
	// A lost disk or a crash can leave these beside a directory of the current format.
	if len(c.listEarlierFiles()) > 0 {
		version = min(version, format.Version4)
	}
	for _, step := range steps {
		if version >= step.targetVersion || step.usesLog && c.IsPartialCopy {
			continue
		}
		if err := step.apply(c, ctx); err != nil {
			return err
		}
	}
	return nil
}

// saveMachineRecord writes what Reader has converted. In a read-only cluster directory, each start converts it again.
func (c *Config) saveMachineRecord(context.Context) error {
	record := c.Inspection.MachineRecord
	if record.Writes == (datadir.WriteRecord{}) && len(record.Locations) == 0 && len(record.DestinationPaths) == 0 {
		return nil
	}
	if err := datadir.WriteMachineRecord(c.Machine.GetRecordPath(c.Instance.Name), record); !datadir.IsReadOnlyError(err) {
		return err
	}
	return nil
}

// replaceIdentity makes earlier releases refuse the log. The store follows with its next checkpoint.
func (c *Config) replaceIdentity(context.Context) error {
	directory, expected := c.Directory.GetPath(datadir.LogDirectoryName), c.Machine.FormatIdentity(c.Instance.Address)
	// The start creates an absent log, and quarantines a corrupt one.
	identity, _, err := wal.ReadIdentity(directory)
	if identity == expected || errors.Is(err, fs.ErrNotExist) || errors.Is(err, wal.ErrCorrupt) {
		return nil
	}
	return wal.ReplaceIdentity(c.FS, directory, expected)
}

// listEarlierFiles returns the paths of the files that the manifest and the machine record replace. The
// directory history is first, because the others count for nothing without it.
func (c *Config) listEarlierFiles() (paths []string) {
	prefix := getRecordPrefix(c.Machine, c.Instance)
	for _, path := range []string{
		prefix + historySuffix, prefix + lastWriteSuffix, prefix + stopTokenFileName, prefix + tokenLogSuffix, prefix + destinationsSuffix,
		c.Directory.GetPath(hostFileName), c.Directory.GetPath(generationFileName), c.Directory.GetPath(numberFileName), c.Directory.GetPath(stopTokenFileName),
	} {
		if _, err := os.Lstat(path); err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// removeEarlierFiles is durable before the next join, whose record they would otherwise override.
func (c *Config) removeEarlierFiles(context.Context) error {
	for _, path := range c.listEarlierFiles() {
		err := os.Remove(path)
		if err == nil {
			err = fileutil.SyncDirectory(filepath.Dir(path))
		}
		if datadir.IsReadOnlyError(err) {
			// The records stay in force, so the directory keeps the number and the token that they are compared with.
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
