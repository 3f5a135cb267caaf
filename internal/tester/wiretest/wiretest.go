// Package wiretest builds messages by reflection, so that one test covers every method and every field.
package wiretest

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Fields maps field names to values.
type Fields map[string]any

// NewBody returns a body of method. Each of its fields, at any depth, whose name is in fields has that value.
func NewBody(method wire.Method, fields Fields) wire.Body {
	body := method.NewBody()
	setFields(reflect.ValueOf(body).Elem(), fields)
	return body
}

func setFields(target reflect.Value, fields Fields) {
	for field, value := range target.Fields() {
		if argument, found := fields[field.Name]; found {
			value.Set(reflect.ValueOf(argument).Convert(field.Type))
		} else if value.Kind() == reflect.Struct {
			setFields(value, fields)
		}
	}
}

// ListOperations returns valid operations that use every kind and every stored field.
func ListOperations() []kv.Operation {
	update, reversal := kv.PutCounter("update", 1, 0, 2), kv.Add("reversal", 1)
	update.IsUpdate, reversal.Version.Timestamp = true, 9
	operations := []kv.Operation{
		kv.Put("a", []byte("v")), kv.PutCounter("b", -3, math.MinInt64, -1), kv.Add("c", math.MinInt64),
		kv.AddOrCreate("d", 1, 0, math.MaxInt64), kv.Delete("e"), kv.CheckExists("f"), kv.CheckAbsent("g"),
		kv.CheckVersion("h", kv.Version{Timestamp: 4, DeltaCount: 5}), kv.SetBounds("i", -1, 1), kv.SetMin("j", 2), kv.SetMax("k", 2),
		kv.SetCounter("l", 3), update, reversal,
	}
	for _, hold := range []kv.Operation{
		kv.Hold(time.Hour), kv.ExtendHold("m", time.Minute), kv.ConfirmHold("n"), kv.ReleaseHold("o"), {Kind: kv.OperationExpireHold, Key: "p"},
	} {
		hold.Value = []byte("state")
		operations = append(operations, hold)
	}
	bytesUpdate, bitReversal, putReversal := kv.Put("q", []byte("v")), kv.ReleaseBits("r", 64, math.MaxUint64, []int{7, 2}), kv.Delete("s")
	bytesUpdate.IsUpdate, bitReversal.Version.Timestamp, putReversal.Version.Timestamp = true, 9, 9
	return append(operations, bytesUpdate, bitReversal, putReversal, kv.PutHeld("t", []byte("v")),
		kv.ClaimBits([]string{"{u}1", "{u}2"}, 16, 6, 4, 8), kv.ClaimUnits("v", 8, 1, []int{300}), kv.ReleaseBits("w", 32, 3, []int{0}),
		kv.AddFirst([]string{"{x}1", "{x}2"}, -2), kv.Add("y", -1).WithResultMin(50), kv.AddOrCreate("z", 1, 0, 9).WithResultMax(4))
}

// fixedSamples are the values of the types whose fields depend on each other, or have a narrow range.
var fixedSamples = []any{
	wire.LockExclusive, wire.FeedFailureExpired, ListOperations(),
	kv.Row{Kind: kv.RowCounter, Counter: -1, Min: -2, Max: 3, Version: kv.Version{Timestamp: 4, DeltaCount: 5}, CreationTimestamp: 2},
	kv.Outcome{
		Status: kv.StatusRejected, IsDuplicate: true, IsInteractive: true, IsRerun: true, Refusal: kv.RefusalInDoubt, Fingerprint: 4, Timestamp: 3,
		RequestHash: math.MaxUint64, AttemptCount: 2, Failure: kv.Failure{Reason: kv.FailureBelowMinimum, OperationIndex: 1, Key: "k"},
		Selections: []kv.Selection{{OperationIndex: 1, Key: "coach", Units: []int{5, 6, 2}}, {OperationIndex: 2, Key: "fare"}},
		Hold:       &kv.HoldStatus{State: kv.HoldConfirmed, EndTimestamp: 6},
	},
	format.Feed{
		Feed:        kv.Feed{Name: "f", Prefixes: []string{"p", "q"}, PartitionCount: 2, MaxBytes: 3},
		HasOutcomes: true, IsExpired: true, RecordingStart: 4, Start: 5, Acknowledged: format.FeedCheckpoint{Timestamp: 6, TransactionID: "id"}, AcknowledgeTime: 7,
	},
	lock.Owner{Priority: -1, Nonce: 2}, keyspace.NewSlotSet(5, 6, 4095), new(NewSampleMap()),
}

// NewSampleMap returns a map of 3 shards after a change of the shard count and a migration.
func NewSampleMap() keyspace.Map {
	grown, growthErr := keyspace.NewInitialMap(2).WithShardCount(3)
	migrated, err := grown.WithMigration(7, keyspace.NewSlotSet(5, 6, 4095), 2)
	if err = cmp.Or(growthErr, err); err != nil {
		panic(err)
	}
	return migrated
}

// FillSample gives each exported field of *pointer, at any depth, a value that is not zero. Strings and 64-bit integers are distinct.
func FillSample(pointer any) {
	var filler sampleFiller
	filler.fillValue(reflect.ValueOf(pointer).Elem())
}

type sampleFiller struct{ lastNumber int64 }

func (f *sampleFiller) fillValue(value reflect.Value) {
	for _, sample := range fixedSamples {
		if reflect.TypeOf(sample) == value.Type() {
			value.Set(reflect.ValueOf(sample))
			return
		}
	}
	f.lastNumber++
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString(fmt.Sprint("text", f.lastNumber))
	case kind == reflect.Int:
		value.SetInt(1 + f.lastNumber%2)
	case value.Type() == reflect.TypeFor[time.Duration]():
		value.SetInt(f.lastNumber * int64(time.Second))
	case value.CanInt():
		value.SetInt(f.lastNumber)
	case value.CanUint():
		value.SetUint(uint64(f.lastNumber))
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		f.fillValue(value.Elem())
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		f.fillValue(value.Index(0))
		f.fillValue(value.Index(1))
	case kind == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				f.fillValue(fieldValue)
			}
		}
	}
}

// NewSampleRequest returns a request of method in which every encoded field is set.
func NewSampleRequest(method wire.Method) wire.Request {
	request := wire.Request{ID: 7, Timeout: time.Second, MinTimestamp: 9, Body: method.NewBody()}
	if method != wire.MethodProbe && method != wire.MethodBounds && method != wire.MethodMap {
		FillSample(&request.Owner)
	}
	if FillSample(request.Body); request.NeedsEpoch() {
		request.Epoch = 300
	}
	return request
}

// NewSampleResponse returns a response in which every field is set, also those that method and code do not encode.
func NewSampleResponse(method wire.Method, code wire.Code) (response wire.Response) {
	FillSample(&response)
	if response.Method, response.Code = method, code; code == wire.CodeRefused {
		response.Outcome.RetryAfter = time.Second
	}
	return response
}
