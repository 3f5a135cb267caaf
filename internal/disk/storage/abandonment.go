package storage

import (
	"context"
	"fmt"
)

// abandonDatabase reports a failure after which Pebble must not continue, and blocks its goroutine permanently.
//
// It is unknown whether the manifest has the last edit. If this returned, Pebble would delete the tables of that
// edit, and a panic would end the process on an arbitrary goroutine. The files stay as after a crash.
func (s *DiskStore) abandonDatabase(cause error) {
	err := fmt.Errorf("%w: %w", ErrManifestFailure, cause)
	s.markAbandoned(err)
	s.config.OnFatal(s.describeError("update manifest", err))
	select {}
}

// runUnlessAbandoned returns the error of action, or that of abandonDatabase, after which action may never return.
func (s *DiskStore) runUnlessAbandoned(action func() error) error {
	result := make(chan error, 1)
	go func() { result <- action() }()
	select {
	case err := <-result:
		return err
	case <-s.abandoned.Done():
		return context.Cause(s.abandoned)
	}
}
