package objectstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
)

// A bucket has no locks, so the holder of one rewrites an object periodically. List omits these objects.
const (
	lockNamePrefix = ".puckett-"
	leaseName      = lockNamePrefix + "writer"
	// A lease that is unchanged for leaseDuration, on the clock of the next writer, is free.
	leaseRenewalInterval, leaseDuration = time.Second, 5 * time.Second
	// pinDuration exceeds the clock skew of 15 minutes with which S3 accepts a request.
	pinRenewalInterval, pinDuration = time.Minute, 20 * time.Minute
	releaseTimeout                  = 3 * time.Second
)

// startRenewals calls renew at each interval. stop waits for the last call.
func startRenewals(interval time.Duration, renew func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var renewals sync.WaitGroup
	renewals.Go(func() {
		for retry.Sleep(ctx, interval) == nil {
			renew(ctx)
		}
	})
	return func() { cancel(); renewals.Wait() }
}

type lease struct {
	store        *bucketStore
	stopRenewals func()

	mutex   sync.Mutex
	version Version
	// content changes only after it is stored, so that Put recognizes an earlier attempt that had no response.
	content string
}

func (b *bucketStore) LockWriter(ctx context.Context) (WriterLock, error) {
	l := &lease{store: b, content: rand.Text()}
	var err error
	if l.version, err = b.waitForLeaseExpiry(ctx); err == nil {
		err = l.writeLease(ctx)
	}
	if errors.Is(err, ErrConflict) {
		return nil, fmt.Errorf("%s is locked: %w", b.GetPath(""), ErrLocked)
	} else if err != nil {
		return nil, err
	}
	if err := l.checkConditionalWrites(ctx); err != nil {
		return nil, errors.Join(err, b.Delete(ctx, leaseName))
	}
	// After a conflict, the next Put or Confirm reports the lost lease.
	l.stopRenewals = startRenewals(leaseRenewalInterval, func(ctx context.Context) { _ = l.Confirm(ctx) })
	return l, nil
}

// waitForLeaseExpiry returns the version of a free lease, or ErrConflict if the lease is renewed.
func (b *bucketStore) waitForLeaseExpiry(ctx context.Context) (Version, error) {
	var firstVersion Version
	for waited := time.Duration(0); ; waited += leaseRenewalInterval / 2 {
		switch _, version, err := ReadObject(ctx, b, leaseName); {
		case errors.Is(err, fs.ErrNotExist):
			return Absent, nil
		case err != nil || waited >= leaseDuration && version == firstVersion:
			return version, err
		case waited == 0:
			firstVersion = version
		case version != firstVersion:
			return Absent, ErrConflict
		}
		if err := retry.Sleep(ctx, leaseRenewalInterval/2); err != nil {
			return Absent, err
		}
	}
}

// checkConditionalWrites fails if the server ignores conditions, with which two writers could corrupt each other's objects.
func (l *lease) checkConditionalWrites(ctx context.Context) error {
	for _, expected := range []Version{Absent, "00000000000000000000000000000000"} {
		if _, err := l.store.Put(ctx, leaseName, []byte(l.content), expected); err == nil {
			return fmt.Errorf("the server of %s ignores If-Match or If-None-Match, expected one with conditional writes", l.store.GetPath(""))
		} else if !errors.Is(err, ErrConflict) {
			return err
		}
	}
	return nil
}

func (l *lease) writeLease(ctx context.Context) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	version, err := l.store.Put(ctx, leaseName, []byte(l.content), l.version)
	if err == nil {
		l.version, l.content = version, rand.Text()
	}
	return err
}

func (l *lease) Confirm(ctx context.Context) error {
	err := l.writeLease(ctx)
	if err == nil {
		l.store.rejectedLease.Store(nil)
	} else if errors.Is(err, ErrConflict) {
		l.store.rejectedLease.Store(l)
		return fmt.Errorf("this command has lost the lock of %s: %w", l.store.GetPath(""), ErrLocked)
	}
	return err
}

func (l *lease) Release() {
	l.stopRenewals()
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	if l.Confirm(ctx) == nil {
		_ = l.store.Delete(ctx, leaseName) // The lease expires anyway.
	}
}

func getPinPrefix(name string) string {
	return path.Join(path.Dir(name), lockNamePrefix+"reader-"+path.Base(name)+"-")
}

func (b *bucketStore) Pin(ctx context.Context, name string) (unpin func()) {
	pinName := getPinPrefix(name) + rand.Text()
	writePin := func(ctx context.Context) error {
		_, err := b.Put(ctx, pinName, nil, AnyVersion)
		return err
	}
	if writePin(ctx) != nil {
		return func() {}
	}
	stopRenewals := startRenewals(pinRenewalInterval, func(ctx context.Context) { _ = writePin(ctx) })
	return func() {
		stopRenewals()
		ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
		defer cancel()
		_ = b.Delete(ctx, pinName) // The pin expires anyway.
	}
}

// ExcludePins also deletes the expired pins.
func (b *bucketStore) ExcludePins(ctx context.Context, name string) (release func(), _ error) {
	// A directory bucket lists only prefixes that end with a slash.
	directory, _ := path.Split(name)
	objects, err := b.listObjects(ctx, directory)
	if err != nil {
		return nil, err
	}
	var expired []string
	for _, pin := range objects {
		if !strings.HasPrefix(pin.Key, b.prefix+getPinPrefix(name)) {
			continue
		}
		if time.Since(pin.LastModified) < pinDuration {
			return nil, ErrPinned
		}
		expired = append(expired, pin.Key[len(b.prefix):])
	}
	return func() {}, b.Delete(ctx, expired...)
}
