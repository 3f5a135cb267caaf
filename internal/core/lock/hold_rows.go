package lock

import (
	"strings"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// activeHoldPrefixBytes is what an entry keeps of an omitted active hold. It includes the deadline, which lookups read.
const activeHoldPrefixBytes = 32

// readsHoldValue reports whether the step needs the whole value of an active hold: an extension rewrites it, and a hold lookup returns it.
func (s *Step) readsHoldValue() bool {
	return s.Kind == kv.OperationExtendHold || s.Kind == kv.OperationCheckAbsent && strings.HasPrefix(s.Key, keyspace.ActiveHoldPrefix)
}

// ChargeHoldRows counts the values of the hold rows of a loaded request, until its release. It returns their size, and
// false if the request must be refused as overloaded.
func (t *Table) ChargeHoldRows(r *Request) (byteCount int, isAccepted bool) {
	if !r.hasHoldStep {
		return 0, true
	}
	for index := range r.claims {
		if entry := r.claims[index].entry; keyspace.GetKeyClass(entry.Key) == keyspace.HoldKey {
			byteCount += len(entry.row.Value)
		}
	}
	return byteCount, t.holdBudget.SetCharge(&r.holdBytes, byteCount)
}
