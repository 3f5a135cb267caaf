package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// errFileChanged means that another program, such as a cleanup job, has deleted, replaced or modified an object of the backup.
var errFileChanged = errors.New("a file of the last restore point has changed")

// remoteCheckInterval separates the checks of object storage, whose listings are too slow to precede each restore point.
const remoteCheckInterval = 10 * time.Second

// objectVersions maps the names of immutable objects to the versions that were written or verified.
type objectVersions struct {
	mutex    sync.Mutex
	versions map[string]objectstore.Version
}

func (o *objectVersions) addObject(name string, version objectstore.Version) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.versions == nil {
		o.versions = map[string]objectstore.Version{}
	}
	o.versions[name] = version
}

func (o *objectVersions) hasObject(name string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, isPresent := o.versions[name]
	return isPresent
}

func (o *objectVersions) removeObjects(names []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, name := range names {
		delete(o.versions, name)
	}
}

// removeSetsBefore keeps the backup's own descriptor.
func (o *objectVersions) removeSetsBefore(number int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.versions, func(name string, _ objectstore.Version) bool {
		setNumber, _ := parseSetDirectory(path.Dir(name))
		return name != descriptorName && setNumber < number
	})
}

func (o *objectVersions) cloneVersions() map[string]objectstore.Version {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.versions)
}

// listVersions returns the versions of the objects in the backup sets with the numbers that are keys of setNumbers.
func (a *archive) listVersions(ctx context.Context, setNumbers map[int]bool) (map[string]objectstore.Version, error) {
	versions := map[string]objectstore.Version{}
	for number := range setNumbers {
		entries, err := a.listDirectory(ctx, getSetDirectory(number))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			versions[path.Join(getSetDirectory(number), entry.Name)] = entry.Version
		}
	}
	return versions, nil
}

// checkRequiredObjects fails with errFileChanged unless all objects that the next restore point needs are as the
// follower wrote or verified them. It compares metadata only.
func (f *follower) checkRequiredObjects(ctx context.Context) error {
	expected, setNumbers := f.required.cloneVersions(), map[int]bool{}
	for name := range expected {
		number, _ := parseSetDirectory(path.Dir(name))
		setNumbers[number] = true
	}
	actual, err := f.listVersions(ctx, setNumbers)
	if err != nil {
		return fmt.Errorf("%w: %w", errFileChanged, err)
	}
	// The follower deletes an object only after it has ceased to require it.
	for name := range f.required.cloneVersions() {
		switch version, wasRequired := expected[name]; {
		case !wasRequired || version == actual[name]:
		case actual[name] == objectstore.Absent:
			return fmt.Errorf("%w: %s is missing", errFileChanged, f.getPath(name))
		default:
			return fmt.Errorf("%w: %s was replaced or modified", errFileChanged, f.getPath(name))
		}
	}
	return nil
}

func (f *follower) checkObjectsPeriodically(ctx context.Context) (err error) {
	for err == nil {
		if err = retry.Sleep(ctx, remoteCheckInterval); err == nil {
			err = f.checkRequiredObjects(ctx)
		}
	}
	return err
}

// runDeferredVerification fails with errFileChanged if an object that the next restore point needs is damaged. checkRequiredObjects
// cannot detect a change that precedes the resumption.
func (f *follower) runDeferredVerification(ctx context.Context) error {
	if !f.isVerificationDue {
		return nil
	}
	err := f.inspectBackupSets(ctx, func(backupSets []*backupSet) error {
		_, defect, err := f.findLastCopy(omitUnused(backupSets))
		if defect != nil {
			return fmt.Errorf("%w: %w", errFileChanged, defect)
		}
		return err
	})
	f.isVerificationDue = err != nil
	return err
}

// reopenBackup verifies the backup as a start does, and so continues its log or begins a new full copy.
func (f *follower) reopenBackup(ctx context.Context, cause error) error {
	if err := f.confirmLock(ctx); err != nil {
		return err
	}
	if f.OnFileChange != nil {
		f.OnFileChange(cause)
	}
	// A changed object still exists, so only its content shows the damage.
	f.DefersVerification, f.isVerificationDue = false, false
	if err := f.openLastBackupSet(ctx); err != nil {
		return err
	}
	f.reportRestorePoint()
	return nil
}
