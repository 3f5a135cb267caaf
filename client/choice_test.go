package client_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestTransactReadsItsOwnClaimUnlessThatChoosesAKey(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path).WithOptions(client.CallOptions{Timeout: time.Minute})
	coaches := []string{"coach/{1}/0", "coach/{1}/1"}
	clienttest.Commit(t, c, kv.Put(coaches[0], []byte{1, 0, 0}), kv.Put(coaches[1], []byte{0}))
	var row kv.Row
	readAfter := func(transactionID string, claim kv.Operation) (kv.Outcome, error) {
		return c.Transact(t.Context(), transactionID, func(txn *client.Txn) (err error) {
			txn.Write(claim)
			row, err = txn.Get(coaches[0])
			return err
		})
	}
	outcome, err := readAfter("one-key", kv.ClaimBits(coaches[:1], 8, 1, 1, 0))
	if expected := []kv.Selection{{Key: coaches[0], Units: []int{1}}}; err != nil || !reflect.DeepEqual(outcome.Selections, expected) || !slices.Equal(row.Value, []byte{1, 1, 0}) {
		t.Errorf("read %v with outcome %+v and error %v, expected [1 1 0] and %+v", row.Value, outcome, err, expected)
	}
	for transactionID, claim := range map[string]kv.Operation{"two-keys": kv.ClaimBits(coaches, 8, 1, 1, 0), "zero-width": kv.ClaimBits(coaches[:1], 0, 1, 1, 0)} {
		if outcome, err := readAfter(transactionID, claim); !errors.Is(err, kv.ErrInvalid) {
			t.Errorf("%s: outcome %+v and error %v, expected ErrInvalid", transactionID, outcome, err)
		}
	}
}
