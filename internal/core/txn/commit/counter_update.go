package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// markCounterUpdates sets IsUpdate in each put_counter whose transaction has read the row or checked its version.
func (t *transaction) markCounterUpdates() {
	hasPut, hasObservation := false, t.hasReads()
	for index := range t.operations {
		kind := t.operations[index].Kind
		hasPut, hasObservation = hasPut || kind == kv.OperationPutCounter, hasObservation || kind == kv.OperationCheckVersion
	}
	if !hasPut || !hasObservation {
		return
	}
	isObserved := map[string]bool{}
	for index := range t.reads {
		isObserved[t.reads[index].Key] = true
	}
	for index := range t.operations {
		switch operation := &t.operations[index]; operation.Kind {
		case kv.OperationCheckVersion:
			isObserved[operation.Key] = true
		case kv.OperationPutCounter:
			operation.IsUpdate = isObserved[operation.Key] && !mutation.IsActive("update-replaces-counter")
		default:
		}
	}
}
