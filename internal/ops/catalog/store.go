package catalog

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/retry"
)

var (
	// ErrConflict means that the stored document is no longer the one that a change started from. The change had no effect.
	ErrConflict = errors.New("the catalog has changed since it was read")
	// ErrNotFound means that a store has no document yet.
	ErrNotFound = errors.New("the catalog is empty")
)

// Store holds the document of one cluster. Its methods are linearizable and safe for concurrent use.
type Store interface {
	// Load returns the current document, which the caller may modify.
	Load(ctx context.Context) (*Document, error)
	// CompareAndSwap stores next if the current document has next.Version, and raises that revision in the store and in next.
	// It refuses a change that fails ValidateChange. After an error other than ErrConflict, the change may still take effect.
	CompareAndSwap(ctx context.Context, next *Document) error
}

// prepareSwap returns the document to store in place of current.
func prepareSwap(current, next *Document) (*Document, error) {
	if current.Version != next.Version && !mutation.IsActive("catalog-skips-version-check") {
		return nil, ErrConflict
	}
	if err := ValidateChange(current, next); err != nil {
		return nil, fmt.Errorf("invalid change of the catalog: %w", err)
	}
	stored := next.Clone()
	stored.Version.Revision++
	return stored, nil
}

// Update applies change to the current document, and stores and returns the result. It starts again after ErrConflict.
func Update(ctx context.Context, store Store, change func(*Document) error) (next *Document, _ error) {
	const conflictInterval = 20 * time.Millisecond
	err := retry.RunUntilSuccess(ctx, conflictInterval, func() error {
		current, err := store.Load(ctx)
		if err != nil {
			return retry.MarkPermanent(err)
		}
		next = current.Clone()
		if err = change(next); err == nil && !reflect.DeepEqual(current, next) {
			err = store.CompareAndSwap(ctx, next)
		}
		if err != nil && !errors.Is(err, ErrConflict) {
			return retry.MarkPermanent(err)
		}
		return err
	})
	return next, err
}

// MemoryStore is a Store for simulations.
type MemoryStore struct {
	mutex   sync.Mutex
	current *Document
}

// NewMemoryStore returns a store with a copy of initial.
func NewMemoryStore(initial *Document) *MemoryStore { return &MemoryStore{current: initial.Clone()} }

// Load implements Store.
func (s *MemoryStore) Load(context.Context) (*Document, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current.Clone(), nil
}

// CompareAndSwap implements Store.
func (s *MemoryStore) CompareAndSwap(_ context.Context, next *Document) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored, err := prepareSwap(s.current, next)
	if err == nil {
		s.current, next.Version = stored, stored.Version
	}
	return err
}
