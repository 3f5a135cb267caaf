package transact

import (
	"reflect"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
)

// The token is in the encoding of format 1, without a cluster ID: a fetch of "key" with contention on shard 47, in term 1.
func TestFormat1TokenHasOnlyStaleReads(t *testing.T) {
	token := []byte("\x01\x00\x00\x00\x00\x00\x00\x00\x02\x00\x01\x09\x08\x2f\x01\x2f\x01\x03key\x01\x05\x00")
	staleRead := lock.ReadStamp{Key: "key", Token: lock.ReadSetToken{Term: 1 | format.ForeignTermFlag, Timestamp: 5}}
	expected := &ReadSet{owner: lock.Owner{Priority: 1, Nonce: 2}, wasUnknown: true, stamps: []lock.ReadStamp{staleRead}}
	if actual, err := DecodeReadSet(token, 0xc1, 3); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}
