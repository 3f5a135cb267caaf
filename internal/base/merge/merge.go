// Package merge combines sources that are sorted by key into one sorted sequence.
package merge

import (
	"cmp"
	"slices"
	"strings"
)

// Source returns its next page of elements in ascending key order, or an empty page at its end. A
// page need only be valid until the next call.
type Source[T any] func() ([]T, error)

// cursor is the unvisited suffix of a source's current page.
type cursor[T any] struct {
	source Source[T]
	index  int
	page   []T
}

// VisitSorted calls visit for the elements of all sources in ascending order of getKey, and stops at
// the first error. It holds one page of each source.
func VisitSorted[T any](sources []Source[T], getKey func(*T) string, visit func(*T) error) error {
	return VisitSortedSources(sources, getKey, func(_ int, element *T) error { return visit(element) })
}

// VisitSortedSources is VisitSorted with the index of each element's source. Equal keys are in the order of that index.
func VisitSortedSources[T any](sources []Source[T], getKey func(*T) string, visit func(sourceIndex int, element *T) error) error {
	// ordered holds the cursors that have elements, by descending key and index.
	var ordered []*cursor[T]
	insertCursor := func(c *cursor[T]) (err error) {
		if len(c.page) == 0 {
			if c.page, err = c.source(); err != nil || len(c.page) == 0 {
				return err
			}
		}
		index, _ := slices.BinarySearchFunc(ordered, getKey(&c.page[0]), func(other *cursor[T], key string) int {
			return cmp.Or(strings.Compare(key, getKey(&other.page[0])), c.index-other.index)
		})
		ordered = slices.Insert(ordered, index, c)
		return nil
	}
	for index, source := range sources {
		if err := insertCursor(&cursor[T]{source: source, index: index}); err != nil {
			return err
		}
	}
	for len(ordered) > 0 {
		lowest := ordered[len(ordered)-1]
		if err := visit(lowest.index, &lowest.page[0]); err != nil {
			return err
		}
		ordered, lowest.page = ordered[:len(ordered)-1], lowest.page[1:]
		if err := insertCursor(lowest); err != nil {
			return err
		}
	}
	return nil
}
