package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

// failedReadCount is the number of failed reads, each followed by a successful read of another object, after which an object is
// damaged. One does not suffice, because an outage can end just after it. A bucket repeats each read for about 5 s.
const failedReadCount = 2

// readStoredObject is the only function that tells damage from an outage. An object is damaged if it is listed and stays
// unreadable while another can be read, as after a media error or a transition to an archive tier. That error comes with the listed version.
func (a *archive) readStoredObject(ctx context.Context, name string) ([]byte, objectstore.Version, error) {
	for readCount := 1; ; readCount++ {
		content, version, err := objectstore.ReadObject(ctx, a.store, name)
		if err == nil || ctx.Err() != nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, objectstore.ErrThrottled) {
			return content, version, err
		}
		version, isListed := a.findListedVersion(ctx, name)
		if !isListed || !a.canReadOtherObject(ctx, name) {
			return nil, objectstore.Absent, err
		}
		if readCount == failedReadCount {
			// The cause is not wrapped, so that no caller takes it for an outage.
			return nil, version, fmt.Errorf("%w: %s stays unreadable while other objects can be read: %s", ErrDamaged, a.getPath(name), err.Error())
		}
		if err := retry.Sleep(ctx, outageRetryDelay); err != nil {
			return nil, objectstore.Absent, err
		}
	}
}

// findListedVersion also returns false if the listing fails.
func (a *archive) findListedVersion(ctx context.Context, name string) (_ objectstore.Version, isListed bool) {
	directory := path.Dir(name)
	if directory == "." {
		directory = ""
	}
	entries, err := a.store.List(ctx, directory)
	index := slices.IndexFunc(entries, func(entry objectstore.Entry) bool { return entry.Name == path.Base(name) })
	if err != nil || index < 0 {
		return objectstore.Absent, false
	}
	return entries[index].Version, true
}

// canReadOtherObject tries the small objects of the last backup set, which are the newest, and then those of the first.
func (a *archive) canReadOtherObject(ctx context.Context, excludedName string) bool {
	entries, err := a.store.List(ctx, "")
	if err != nil {
		return false
	}
	lastNumber := slices.Max(append(parseSetNumbers(entries), 0))
	for _, number := range slices.Compact([]int{lastNumber, 0}) {
		for _, base := range []string{headName, descriptorName, manifestName} {
			if name := path.Join(getSetDirectory(number), base); name != excludedName {
				if _, _, err := objectstore.ReadObject(ctx, a.store, name); err == nil {
					return true
				}
			}
		}
	}
	return false
}
