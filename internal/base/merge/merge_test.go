package merge_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/internal/base/merge"
)

func getKey(key *string) string { return *key }

func TestVisitSortedEqualsSorting(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var sources []merge.Source[string]
		var expected, actual []string
		for _, keys := range rapid.SliceOf(rapid.SliceOf(rapid.StringN(0, 2, -1))).Draw(r, "keys") {
			slices.Sort(keys)
			expected = append(expected, keys...)
			pageLength := rapid.IntRange(1, 4).Draw(r, "page length")
			sources = append(sources, func() (page []string, _ error) {
				length := min(pageLength, len(keys))
				page, keys = keys[:length], keys[length:]
				return page, nil
			})
		}
		slices.Sort(expected)
		err := merge.VisitSorted(sources, getKey, func(key *string) error {
			actual = append(actual, *key)
			return nil
		})
		if err != nil || !slices.Equal(actual, expected) {
			r.Fatalf("visited %q with error %v, expected %q", actual, err, expected)
		}
	})
}

func TestVisitSortedStopsAtSourceError(t *testing.T) {
	expected, callCount, visitCount := errors.New("read failed"), 0, 0
	failing := func() ([]string, error) {
		if callCount++; callCount > 1 {
			return nil, expected
		}
		return []string{"a"}, nil
	}
	endless := func() ([]string, error) { return []string{"b"}, nil }
	err := merge.VisitSorted([]merge.Source[string]{failing, endless}, getKey, func(*string) error {
		visitCount++
		return nil
	})
	if !errors.Is(err, expected) || visitCount != 1 {
		t.Fatalf("error %v after %d visits, expected %v after 1", err, visitCount, expected)
	}
}
