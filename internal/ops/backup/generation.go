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

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// generationPattern names the directory of each generation but the first, which is the backup's own directory.
const generationPattern = "generation-%06d"

// generation is a full copy and a change log. The log usually continues the previous generation's, and starts before
// the copy does, so that restore points continue meanwhile. Its methods verify their files once.
type generation struct {
	number    int
	directory string
	loadCopy  func() (*Manifest, error)
	loadLog   func() *changeLog
}

func newGeneration(backupDirectory string, number int) *generation {
	g := &generation{number: number, directory: backupDirectory}
	if number > 0 {
		g.directory = filepath.Join(backupDirectory, fmt.Sprintf(generationPattern, number))
	}
	g.loadCopy, g.loadLog = sync.OnceValues(g.verifyCopy), sync.OnceValue(func() *changeLog { return readChangeLog(g.directory) })
	return g
}

// listAllGenerations returns the generations of a backup in ascending order, also the remains of pruned ones.
func listAllGenerations(directory string) ([]*generation, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("open backup: %w", err)
	}
	generations := []*generation{newGeneration(directory, 0)}
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), generationPattern, &number); err == nil && number > 0 && entry.Name() == fmt.Sprintf(generationPattern, number) {
			generations = append(generations, newGeneration(directory, number))
		}
	}
	return generations, nil
}

// listGenerations omits the generations that are pruned or have no file yet.
func listGenerations(directory string) ([]*generation, error) {
	generations, err := listAllGenerations(directory)
	return slices.DeleteFunc(generations, func(g *generation) bool {
		durable, err := readHead(g.directory)
		return err == nil && (durable.IsPruned || durable.FeedName == "" && !g.hasManifest())
	}), err
}

func (g *generation) hasManifest() bool {
	_, err := os.Stat(filepath.Join(g.directory, manifestName))
	return !errors.Is(err, fs.ErrNotExist)
}

// hasOwnPoint reports whether a restore point up to until needs no earlier generation.
func (g *generation) hasOwnPoint(until time.Time) bool {
	return slices.ContainsFunc(g.loadLog().points, func(point loggedPoint) bool { return point.copyNumber == g.number && !point.End.After(until) })
}

func (g *generation) getBacklog(manifest *Manifest) frameFile {
	return frameFile{path: filepath.Join(g.directory, backlogName), byteCount: manifest.BacklogBytes}
}

func (g *generation) verifyCopy() (*Manifest, error) {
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

// pruneGenerations deletes the generations before the last one that can restore a point up to keepTime from its own full copy.
func pruneGenerations(directory string, keepTime time.Time) error {
	generations, err := listAllGenerations(directory)
	for index, kept := range slices.Backward(generations) {
		if manifest, err := readManifest(kept.directory); err != nil || manifest.CompletedAt.After(keepTime) {
			continue
		}
		if _, err := kept.loadCopy(); err != nil || !kept.hasOwnPoint(keepTime) {
			continue
		}
		for _, g := range generations[:index] {
			if err := g.deleteFiles(); err != nil {
				return fmt.Errorf("prune the backup: %w", err)
			}
		}
		break
	}
	return err
}

// deleteFiles marks the generation first, and removes the mark last, so that a crash leaves nothing that looks like damage.
func (g *generation) deleteFiles() error {
	if err := writeHead(g.directory, head{IsPruned: true}); err != nil {
		return err
	}
	names, err := fs.Glob(os.DirFS(g.directory), "shard-*.rows.zst")
	for _, name := range append(names, manifestName, backlogName, changeLogName) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(g.directory, name)))
	}
	if err = errors.Join(err, fileutil.SyncDirectory(g.directory)); err != nil {
		return err
	}
	if g.number == 0 {
		return os.Remove(filepath.Join(g.directory, headName))
	}
	return os.RemoveAll(g.directory)
}
