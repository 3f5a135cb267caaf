package transact

import (
	"fmt"
	"maps"
	"slices"

	"github.com/puckett-rail/puckett/kv"
)

// A put of a key in the read set is an update, to which earlier holds still return their units. That is right only if the
// function has seen the stored row. So a key that the attempt has replaced stays out of the read set.

// storedRowUse is what the rows that a function reads after its writes of a key would show of the stored row. The highest one applies.
type storedRowUse uint8

const (
	usesStoredRow storedRowUse = iota
	usesStoredBounds
	usesNothing
	// usesStoredVersion makes a put an update even without a read.
	usesStoredVersion
)

func getStoredRowUse(operation *kv.Operation) storedRowUse {
	switch {
	case operation.Kind == kv.OperationCheckVersion:
		return usesStoredVersion
	case operation.Kind.IsHoldKind():
		return usesStoredRow
	case operation.IsBlind() && new(kv.Row).Apply(operation, kv.UndecidedTimestamp) == kv.FailureNone:
		return usesNothing
	case operation.Kind == kv.OperationPutCounter && !operation.IsBlind():
		return usesStoredBounds
	default:
		return usesStoredRow
	}
}

// selectStoredKeys returns those of keys whose stored row a Fetch needs.
func (a *Attempt) selectStoredKeys(keys []string) (storedKeys []string, _ error) {
	if len(a.record.Operations) == 0 {
		return keys, nil
	}
	uses := make(map[string]storedRowUse, len(keys))
	for _, key := range keys {
		if !a.hasRead(key) {
			uses[key] = usesStoredRow
		}
	}
	for index := range a.record.Operations {
		operation := &a.record.Operations[index]
		if use, isRequested := uses[operation.Key]; isRequested {
			uses[operation.Key] = max(use, getStoredRowUse(operation))
		}
	}
	for _, key := range keys {
		if use := uses[key]; use == usesStoredBounds {
			return nil, fmt.Errorf("%w: key %q is first read after a put_counter that keeps a bound; read it before that write to update "+
				"the counter, or give both bounds to replace it", kv.ErrInvalid, key)
		} else if use != usesNothing {
			storedKeys = append(storedKeys, key)
		}
	}
	return storedKeys, nil
}

// copyEntries returns the attempt's reads and an absent row for each other one of keys, with the index of each key.
func (a *Attempt) copyEntries(keys []string) (entries []kv.Entry, indexes map[string]int) {
	entries, indexes = slices.Clone(a.record.Reads), a.readIndexes
	for _, key := range keys {
		if _, found := indexes[key]; found {
			continue
		}
		if len(entries) == len(a.record.Reads) {
			indexes = maps.Clone(indexes)
		}
		indexes[key], entries = len(entries), append(entries, kv.Entry{Key: key})
	}
	return entries, indexes
}
