package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// transaction builds a request together with its description in the record.
type transaction struct {
	*verify.Transaction
	// operations starts with the put of the order row.
	operations []*api.Operation
	// reversal has the operations that a feed appends to a release.
	reversal []*api.Operation
	token    []byte
}

// newTransaction returns a transaction that stores its order row. With isTagged, that is on the shard of its ID.
func (r *recorder) newTransaction(isTagged bool) *transaction {
	id := uuid.Must(uuid.NewV7()).String()
	name := id
	if isTagged {
		name = "{" + id + "}"
	}
	put := &api.Put{Key: fmt.Sprint(r.prefix, orderPrefix, id[len(id)-orderSuffixLength:], "/", name), Content: &api.Put_Value{Value: id}}
	return &transaction{
		Transaction: &verify.Transaction{ID: id, OrderKey: put.Key, Deltas: map[string]int64{}},
		operations:  []*api.Operation{{Kind: &api.Operation_Put{Put: put}}},
	}
}

func newAddition(key string, delta int64) *api.Operation {
	return &api.Operation{Kind: &api.Operation_Add{Add: &api.Add{Key: key, Delta: &delta}}}
}

// addDelta ignores a key that the transaction already changes.
func (t *transaction) addDelta(key string, delta int64) {
	if t.Deltas[key] == 0 {
		t.Deltas[key], t.operations = delta, append(t.operations, newAddition(key, delta))
	}
}

// replaceCounter stores the value of row plus delta. That equals an addition only if row is still current.
func (t *transaction) replaceCounter(row *api.Row, delta int64) {
	put := &api.PutCounter{Key: row.GetKey(), Value: row.GetCounter().GetValue() + delta}
	t.Deltas[put.Key], t.operations = delta, append(t.operations, &api.Operation{Kind: &api.Operation_PutCounter{PutCounter: put}})
}

func (t *transaction) addCheck(check *api.Check) {
	t.operations = append(t.operations, &api.Operation{Kind: &api.Operation_Check{Check: check}})
}

func (t *transaction) createUniqueRow(key string) {
	t.UniqueKey = key
	t.addCheck(&api.Check{Key: key, Condition: &api.Check_Absent{Absent: true}})
	t.replaceCounter(&api.Row{Key: key}, 1)
}

func (t *transaction) addHold(timeout time.Duration) {
	t.HoldTimeout = timeout
	t.operations = append(t.operations, &api.Operation{Kind: &api.Operation_Hold{Hold: &api.Hold{Timeout: durationpb.New(timeout)}}})
}

func (t *transaction) extendHold(hold *transaction, timeout time.Duration) {
	t.ExtendedHoldID, t.ExtendedTimeout = hold.ID, timeout
	extension := &api.HoldExtension{TransactionId: hold.ID, Timeout: durationpb.New(timeout)}
	t.operations = append(t.operations, &api.Operation{Kind: &api.Operation_ExtendHold{ExtendHold: extension}})
}

func (t *transaction) confirmHold(hold *transaction) {
	t.EndedHoldID, t.EndState = hold.ID, verify.HoldConfirmed
	t.operations = append(t.operations, &api.Operation{Kind: &api.Operation_ConfirmHold{ConfirmHold: &api.HoldEnd{TransactionId: hold.ID}}})
}

func (t *transaction) releaseHold(hold *transaction) {
	t.EndedHoldID, t.EndState, t.Deltas = hold.ID, verify.HoldReleased, hold.GetReversal()
	t.operations = append(t.operations, &api.Operation{Kind: &api.Operation_ReleaseHold{ReleaseHold: &api.HoldEnd{TransactionId: hold.ID}}})
	for key, delta := range t.Deltas {
		t.reversal = append(t.reversal, newAddition(key, delta))
	}
}

// buildRequest also returns the digest of the operations that a feed must deliver for the request, except for its choices.
func (t *transaction) buildRequest() (request *api.CommitRequest, digest uint64) {
	digest = computeDigest(slices.DeleteFunc(slices.Concat(t.operations, t.reversal), isChoice))
	return &api.CommitRequest{TransactionId: t.ID, Operations: t.operations, Token: t.token}, digest
}

// computeDigest ignores the order of operations, because that of a reversal is unspecified.
func computeDigest(operations []*api.Operation) (digest uint64) {
	for _, operation := range operations {
		encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(operation) // It fails only for invalid UTF-8.
		digest += xxhash.Sum64(encoded)
	}
	return digest
}
