package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// backupSetPattern names the directory of each backup set but the first, which is the backup's own directory.
const backupSetPattern = "generation-%06d"

// backupSet is a full copy and a change log. The log usually continues the previous backup set's, and starts before
// the copy does, so that restore points continue meanwhile. Its methods verify their files once.
type backupSet struct {
	number    int
	directory string
	loadCopy  func() (*Manifest, error)
	loadLog   func() *changeLog
}

func newBackupSet(backupDirectory string, number int) *backupSet {
	g := &backupSet{number: number, directory: backupDirectory}
	if number > 0 {
		g.directory = filepath.Join(backupDirectory, fmt.Sprintf(backupSetPattern, number))
	}
	g.loadCopy, g.loadLog = sync.OnceValues(g.verifyCopy), sync.OnceValue(g.readLog)
	return g
}

// readLog renumbers the copies of the points in the backup's own directory, which may be a later backup set that
// the operator has named or kept alone. Its log then starts before its copy, and the first points need an absent one.
func (g *backupSet) readLog() *changeLog {
	log := readChangeLog(g.directory)
	if g.number > 0 {
		return log
	}
	manifest, err := readManifest(g.directory)
	for index := range log.points {
		point := &log.points[index]
		point.copyNumber = 0
		if err == nil && log.firstTimestamp < manifest.Timestamp && (point.Timestamp < manifest.Timestamp || point.Start.Before(manifest.CompletedAt)) {
			point.copyNumber = -1
		}
	}
	return log
}

// listAllBackupSets returns the backup sets of a backup in ascending order, also the remains of pruned ones.
func listAllBackupSets(directory string) ([]*backupSet, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("open backup: %w", err)
	}
	backupSets := []*backupSet{newBackupSet(directory, 0)}
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), backupSetPattern, &number); err == nil && number > 0 && entry.Name() == fmt.Sprintf(backupSetPattern, number) {
			backupSets = append(backupSets, newBackupSet(directory, number))
		}
	}
	return backupSets, nil
}

// listBackupSets omits the unused backup sets.
func listBackupSets(directory string) ([]*backupSet, error) {
	backupSets, err := listAllBackupSets(directory)
	return slices.DeleteFunc(backupSets, (*backupSet).isUnused), err
}

// isUnused reports whether g is pruned or has no file yet.
func (g *backupSet) isUnused() bool {
	durable, err := readHead(g.directory)
	return err == nil && (durable.IsPruned || durable.FeedName == "" && !g.hasManifest())
}

func (g *backupSet) hasManifest() bool {
	_, err := os.Stat(filepath.Join(g.directory, manifestName))
	return !errors.Is(err, fs.ErrNotExist)
}

// hasOwnPoint reports whether a restore point up to until needs no earlier backup set.
func (g *backupSet) hasOwnPoint(until time.Time) bool {
	return slices.ContainsFunc(g.loadLog().points, func(point loggedPoint) bool { return point.copyNumber == g.number && !point.End.After(until) })
}

func (g *backupSet) getBacklog(manifest *Manifest) frameFile {
	return frameFile{path: filepath.Join(g.directory, backlogName), byteCount: manifest.BacklogBytes}
}

func (g *backupSet) verifyCopy() (*Manifest, error) {
	manifest, err := readManifest(g.directory)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error {
		_, err := g.getBacklog(manifest).visitFrames(func(*frame) error { return nil })
		return err
	})
	for shard, summary := range manifest.Shards {
		group.Go(func() error { return verifyShardFile(getShardPath(g.directory, keyspace.ShardID(shard)), summary) })
	}
	return manifest, group.Wait()
}
