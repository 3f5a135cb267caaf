package transact

import (
	"errors"
	"reflect"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

func TestTokenOfAnotherClusterHasOnlyStaleReads(t *testing.T) {
	read, staleRead := lock.ReadStamp{Key: "key"}, lock.ReadStamp{Key: "key"}
	read.Token.Term, staleRead.Token.Term = 1, 1|format.ForeignTermFlag
	reads := &ReadSet{owner: lock.Owner{Priority: 1, Nonce: 2}, wasUnknown: true, stamps: []lock.ReadStamp{read}, highestClock: 9, contendedShard: 47, contentionScore: 8}
	expected := &ReadSet{owner: reads.owner, wasUnknown: true, stamps: []lock.ReadStamp{staleRead}}
	token := reads.Encode(0xc2)
	if actual, err := DecodeReadSet(token, 0xc1, 3); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
	for length := 1; length < len(token); length++ {
		if _, err := DecodeReadSet(token[:length], 0xc1, 3); !errors.Is(err, kv.ErrInvalid) {
			t.Errorf("the first %d of %d bytes have the error %v, expected ErrInvalid", length, len(token), err)
		}
	}
}
