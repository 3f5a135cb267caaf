package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// markUpdates sets IsUpdate in each put and put_counter whose transaction has read the row or checked its version.
func (t *transaction) markUpdates() {
	hasPut, hasObservation := false, t.hasReads()
	for index := range t.operations {
		kind := t.operations[index].Kind
		hasPut, hasObservation = hasPut || kind == kv.OperationPut || kind == kv.OperationPutCounter, hasObservation || kind == kv.OperationCheckVersion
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
		case kv.OperationPut:
			operation.IsUpdate = isObserved[operation.Key] && !mutation.IsActive("update-replaces-bit-row")
		default:
		}
	}
}
