package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// job is a background goroutine of a DiskStore.
type job struct {
	cancel       context.CancelFunc
	done         chan struct{}
	hasSucceeded atomic.Bool
}

// startJob runs work in the background. Its error is fatal unless the job was canceled.
func (s *DiskStore) startJob(action string, work func(ctx context.Context) error) *job {
	ctx, cancel := context.WithCancel(s.ctx)
	started := &job{cancel: cancel, done: make(chan struct{})}
	s.jobs.Go(func() {
		defer close(started.done)
		defer cancel()
		switch err := work(ctx); {
		case err == nil:
			started.hasSucceeded.Store(true)
			s.config.Wake()
		// Close cancels s.ctx before ctx, and the pacer of a compaction returns the error of s.ctx.
		case ctx.Err() == nil && s.ctx.Err() == nil:
			s.config.OnFatal(s.describeError(action, err))
		}
	})
	return started
}

// startOptionalJob is startJob for work without which the store stays correct. It also counts as succeeded after damage.
// Periodic work calls tolerateDamage in each round instead, because the damage may be transient.
func (s *DiskStore) startOptionalJob(action string, work func(ctx context.Context) error) *job {
	return s.startJob(action, func(ctx context.Context) error { return s.tolerateDamage(action, work(ctx)) })
}

// tolerateDamage returns err, unless it has passed it to Config.OnDamage.
func (s *DiskStore) tolerateDamage(action string, err error) error {
	if err == nil || s.config.OnDamage == nil {
		return err
	}
	described := s.describeError(action, err)
	if !errors.Is(described, ErrCorrupt) {
		return err
	}
	s.config.OnDamage(described)
	return nil
}

// waitForSuccess waits until the job or ctx ends, and reports whether the job has succeeded.
func (j *job) waitForSuccess(ctx context.Context) bool {
	select {
	case <-j.done:
	case <-ctx.Done():
	}
	return j.hasSucceeded.Load()
}

// stopJob cancels the job and waits for it to end.
func (j *job) stopJob() {
	j.cancel()
	<-j.done
}

// requireSuccess returns only if err is nil. A failed read must never look like an absent row.
func (s *DiskStore) requireSuccess(action string, err error) {
	if err != nil {
		err = s.describeError(action, err)
		s.config.OnFatal(err)
		panic(err)
	}
}

// describeError names the store and the action, and adds ErrCorrupt if it applies.
func (s *DiskStore) describeError(action string, err error) error {
	if !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrManifestFailure) && (pebble.IsCorruptionError(err) || s.isMissingDatabaseFile(err)) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return fmt.Errorf("storage in %s: %s: %w", s.config.Directory, action, err)
}

// isMissingDatabaseFile is false for a missing staged table or other temporary file, which no checkpoint needs.
func (s *DiskStore) isMissingDatabaseFile(err error) bool {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && errors.Is(pathError, fs.ErrNotExist) && filepath.Dir(pathError.Path) == s.getDatabaseDirectory()
}
