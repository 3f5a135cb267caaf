package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// backupSetPattern names the directory of each backup set but the first, which is the backup's own directory.
const backupSetPattern = "generation-%06d"

func getSetDirectory(number int) string {
	if number == 0 {
		return ""
	}
	return fmt.Sprintf(backupSetPattern, number)
}

func parseSetDirectory(name string) (number int, isSet bool) {
	_, err := fmt.Sscanf(name, backupSetPattern, &number)
	return number, err == nil && number > 0 && name == getSetDirectory(number)
}

// parseSetNumbers returns the numbers of the backup sets among entries, in ascending order.
func parseSetNumbers(entries []objectstore.Entry) (numbers []int) {
	for _, entry := range entries {
		if number, isSet := parseSetDirectory(entry.Name); isSet {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// backupSet is a full copy and a change log. The log usually continues the previous backup set's, and starts before
// the copy does, so that restore points continue meanwhile.
type backupSet struct {
	*archive
	number    int
	directory string
	// isExpected reports whether the previous backup set is in use and names this one as its successor.
	isExpected bool
	// These exist in the backup sets of inspectBackupSets, and must first be called during it. Each reads its objects once.
	loadHead               func() (storedHead, error)
	loadManifest, loadCopy func() (*Manifest, error)
	loadLog                func() *changeLog
	hasPrunedMark          func() bool
	// checkDescriptor fails unless the backup set can be opened alone.
	checkDescriptor func() error
}

func (a *archive) newBackupSet(number int) *backupSet {
	return &backupSet{archive: a, number: number, directory: getSetDirectory(number)}
}

func (g *backupSet) getObjectName(name string) string { return path.Join(g.directory, name) }

// inspectBackupSets calls inspect with the backup sets in ascending order, also the unused ones. It fails if a request
// fails meanwhile, whatever inspect returns, so that no outage can pass for damage or for the end of the backup.
func (a *archive) inspectBackupSets(ctx context.Context, inspect func([]*backupSet) error) error {
	entries, err := a.listDirectory(ctx, "")
	if err != nil {
		return fmt.Errorf("open backup: %w", err)
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	backupSets := []*backupSet{a.newBackupSet(0)}
	for _, number := range parseSetNumbers(entries) {
		backupSets = append(backupSets, a.newBackupSet(number))
	}
	for index := 0; index < len(backupSets); index++ {
		g := backupSets[index]
		g.addLoaders(ctx, func(err error) error {
			if errors.Is(err, objectstore.ErrUnavailable) {
				abort(err)
			}
			return err
		})
		// A backup set that is opened alone has no successor.
		if durable, err := g.loadHead(); err != nil || !durable.HasSuccessor || a.descriptor.SetNumber > 0 || g.isUnused() {
			continue
		}
		// The successor is missing, or was created after the listing.
		if index+1 == len(backupSets) || backupSets[index+1].number != g.number+1 {
			backupSets = slices.Insert(backupSets, index+1, a.newBackupSet(g.number+1))
		}
		backupSets[index+1].isExpected = true
	}
	err = inspect(backupSets)
	return cmp.Or(context.Cause(ctx), err)
}

// addLoaders passes the error of each loader through recordError.
func (g *backupSet) addLoaders(ctx context.Context, recordError func(error) error) {
	g.loadHead = sync.OnceValues(func() (storedHead, error) {
		durable, err := g.readHead(ctx)
		return durable, recordError(err)
	})
	g.loadManifest = sync.OnceValues(func() (*Manifest, error) {
		// The manifest is read after the head, whose restore points may need it.
		_, _ = g.loadHead()
		manifest, err := g.readManifest(ctx)
		return manifest, recordError(err)
	})
	g.loadCopy = sync.OnceValues(func() (*Manifest, error) {
		manifest, err := g.verifyCopy(ctx)
		return manifest, recordError(err)
	})
	g.loadLog = sync.OnceValue(func() *changeLog {
		log, err := g.readChangeLog(ctx)
		_ = recordError(err) // The log has it as damage.
		g.renumberCopies(log)
		return log
	})
	g.hasPrunedMark = sync.OnceValue(func() bool {
		_, _, err := g.readObject(ctx, g.getObjectName(prunedMarkName))
		return recordError(err) == nil
	})
	g.checkDescriptor = func() error {
		stored, _, err := g.readDescriptor(ctx, g.directory)
		if err == nil && stored != g.getSetDescriptor(g.number) {
			err = fmt.Errorf("%w: %s belongs to another backup or generation", ErrDamaged, g.getPath(g.getObjectName(descriptorName)))
		}
		return recordError(err)
	}
}

// renumberCopies changes the points in the backup's own directory, which may be a later backup set that the operator
// has named or kept alone. Its log then starts before its copy, and the first points need an absent one.
func (g *backupSet) renumberCopies(log *changeLog) {
	if g.number > 0 {
		return
	}
	manifest, err := g.loadManifest()
	for index := range log.points {
		point := &log.points[index]
		point.copyNumber = 0
		if err == nil && log.firstTimestamp < manifest.getFirstTimestamp() && (point.Timestamp < manifest.Timestamp || point.Start.Before(manifest.CompletedAt)) {
			point.copyNumber = -1
		}
	}
}

func omitUnused(backupSets []*backupSet) []*backupSet {
	return slices.DeleteFunc(slices.Clone(backupSets), (*backupSet).isUnused)
}

// isUnused reports whether g is pruned, or has neither a head nor a copy yet.
func (g *backupSet) isUnused() bool {
	if !g.isExpected && g.hasPrunedMark() {
		return true
	}
	durable, err := g.loadHead()
	return err == nil && (durable.IsPruned || durable.FeedName == "" && !g.hasManifest())
}

func (g *backupSet) hasManifest() bool {
	_, err := g.loadManifest()
	return !errors.Is(err, fs.ErrNotExist)
}

// needsLog reports whether g has a full copy that cannot be restored alone.
func (g *backupSet) needsLog() bool {
	manifest, err := g.loadManifest()
	return err == nil && manifest.NeedsLog()
}

// hasOwnPoint reports whether a restore point up to until needs no earlier backup set.
func (g *backupSet) hasOwnPoint(until time.Time) bool {
	return slices.ContainsFunc(g.loadLog().points, func(point loggedPoint) bool { return point.copyNumber == g.number && !point.End.After(until) })
}

func (g *backupSet) verifyCopy(ctx context.Context) (*Manifest, error) {
	const minConcurrency = 16
	manifest, err := g.loadManifest()
	if err != nil {
		return nil, err
	}
	verifyPart := g.verifyPart
	if g.skipsVerification {
		if verifyPart, err = g.newPresenceCheck(ctx); err != nil {
			return nil, err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(runtime.GOMAXPROCS(0), minConcurrency))
	group.Go(func() error { return g.visitBacklog(ctx, manifest, func(*frame) error { return nil }) })
	for _, part := range manifest.ChangeParts {
		group.Go(func() error { return verifyPart(ctx, part) })
	}
	for shard := range keyspace.ShardID(len(manifest.Shards)) {
		for _, part := range manifest.getShardParts(shard) {
			group.Go(func() error { return verifyPart(ctx, part) })
		}
	}
	return manifest, group.Wait()
}

// newPresenceCheck returns a function that fails for a part which is not in the current listing.
func (g *backupSet) newPresenceCheck(ctx context.Context) (func(context.Context, Part) error, error) {
	versions, err := g.listVersions(ctx, map[int]bool{g.number: true})
	return func(_ context.Context, part Part) error {
		if _, isListed := versions[g.getObjectName(part.Name)]; !isListed {
			return missingError{g.getPath(g.getObjectName(part.Name))}
		}
		return nil
	}, err
}
