package format

import (
	"reflect"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// A restore passes the rows of a backup to these decoders.
func FuzzDecodeHoldRows(f *testing.F) {
	deadline := time.UnixMicro(1)
	f.Add(AppendActiveHold(nil, &ActiveHold{Deadline: deadline, Timeout: time.Second, Reversal: []kv.Operation{kv.Add("seats", 2)}}))
	f.Add(AppendHoldStatus(nil, &kv.HoldStatus{State: kv.HoldConfirmed}))
	f.Add(AppendHoldStatus(nil, &kv.HoldStatus{State: kv.HoldExpired, Deadline: deadline, ExpiryTime: deadline, FailedReversals: []kv.FailedReversal{{Key: "seats", Delta: 2}}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if hold, err := DecodeActiveHold(value); err == nil {
			if again, err := DecodeActiveHold(AppendActiveHold(nil, &hold)); err != nil || !reflect.DeepEqual(hold, again) {
				t.Errorf("%x decodes to %+v, and its encoding to %+v with error %v", value, hold, again, err)
			}
		}
		if status, err := DecodeHoldRow(keyspace.EndedHoldPrefix, &kv.Row{Value: value}); err == nil {
			if again, err := DecodeHoldRow(keyspace.EndedHoldPrefix, &kv.Row{Value: AppendHoldStatus(nil, status)}); err != nil || !reflect.DeepEqual(status, again) {
				t.Errorf("%x decodes to %+v, and its encoding to %+v with error %v", value, status, again, err)
			}
		}
	})
}
