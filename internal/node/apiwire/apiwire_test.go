package apiwire_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

const unbounded = 1<<63 - 1

// operationCases use every field of every operation.
var operationCases = map[string]kv.Operation{
	`{"put":{"key":"k","value":"é"}}`:                                                    kv.Put("k", []byte("é")),
	`{"put":{"key":"k","binary_value":"/w=="}}`:                                          kv.Put("k", []byte{0xff}),
	`{"put":{"key":"k","value":"` + strings.Repeat("x", 20000) + `"}}`:                   kv.Put("k", []byte(strings.Repeat("x", 20000))),
	`{"put_counter":{"key":"k","value":-1,"min":-2,"max":0}}`:                            kv.PutCounter("k", -1, -2, 0),
	`{"put_counter":{"key":"k","keep_min":true}}`:                                        {Kind: kv.OperationPutCounter, Key: "k", KeepsMin: true, Max: unbounded},
	`{"put_counter":{"key":"k","value":3,"keep_min":true,"keep_max":true}}`:              kv.SetCounter("k", 3),
	`{"set_bounds":{"key":"k","min":0}}`:                                                 kv.SetMin("k", 0),
	`{"set_bounds":{"key":"k","max":7}}`:                                                 kv.SetMax("k", 7),
	`{"add":{"key":"k","delta":0}}`:                                                      kv.Add("k", 0),
	`{"add":{"key":"k","delta":-5,"create":true}}`:                                       kv.AddOrCreate("k", -5, 0, unbounded),
	`{"add":{"key":"k","delta":1,"create":true,"min":-3,"max":4}}`:                       kv.AddOrCreate("k", 1, -3, 4),
	`{"add":{"key":"k","delta":1,"result_min":0}}`:                                       kv.Add("k", 1).WithResultMin(0),
	`{"add":{"key":"k","delta":1,"result_min":-2,"result_max":0}}`:                       kv.Add("k", 1).WithResultMin(-2).WithResultMax(0),
	`{"put":{"key":"k","value":"v","held":true}}`:                                        kv.PutHeld("k", []byte("v")),
	`{"add_first":{"keys":["{t}a","{t}b"],"delta":-2}}`:                                  kv.AddFirst([]string{"{t}a", "{t}b"}, -2),
	`{"claim_bits":{"keys":["a","b"],"unit_bits":8,"mask":6,"count":2,"group_size":4}}`:  kv.ClaimBits([]string{"a", "b"}, 8, 6, 2, 4),
	`{"claim_bits":{"keys":["k"],"unit_bits":16,"mask":1,"units":[300,0]}}`:              kv.ClaimUnits("k", 16, 1, []int{300, 0}),
	`{"release_bits":{"key":"k","unit_bits":64,"mask":9223372036854775808,"units":[7]}}`: kv.ReleaseBits("k", 64, 1<<63, []int{7}),
	`{"hold":{"timeout":"600.5s"}}`:                                                      kv.Hold(600500 * time.Millisecond),
	`{"extend_hold":{"transaction_id":"h","timeout":"60s"}}`:                             kv.ExtendHold("h", time.Minute),
	`{"confirm_hold":{"transaction_id":"h"}}`:                                            kv.ConfirmHold("h"),
	`{"release_hold":{"transaction_id":"h"}}`:                                            kv.ReleaseHold("h"),
	`{"delete":{"key":"k"}}`:                                                             kv.Delete("k"),
	`{"check":{"key":"k","exists":true}}`:                                                kv.CheckExists("k"),
	`{"check":{"key":"k","absent":true}}`:                                                kv.CheckAbsent("k"),
	`{"check":{"key":"k","version":{"timestamp":1,"delta_count":2,"cluster_id":"3"}}}`:   kv.CheckVersion("k", kv.Version{Timestamp: 1, DeltaCount: 2, ClusterID: 3}),
}

func encodeJSON(tb testing.TB, message proto.Message, text string) []byte {
	tb.Helper()
	err := protojson.Unmarshal([]byte(text), message)
	encoded, marshalErr := proto.Marshal(message)
	if err = errors.Join(err, marshalErr); err != nil {
		tb.Fatal(err)
	}
	return encoded
}

// describeCommit returns the decoded fields, or the error. An empty slice equals nil.
func describeCommit(data []byte) string {
	var request apiwire.CommitRequest
	if err := request.Decode(data); err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%+v", request)
}

func TestCommitRequestMatchesGeneratedCode(t *testing.T) {
	for text, operation := range operationCases {
		expected := apiwire.CommitRequest{TransactionID: "id", Operations: []kv.Operation{operation, operation}, Token: []byte{1}, MinTimestamp: 9}
		encoded := encodeJSON(t, new(puckettv1.CommitRequest), `{"transaction_id":"id","token":"AQ==","min_timestamp":9,"operations":[`+text+","+text+`]}`)
		if actual := describeCommit(encoded); actual != fmt.Sprintf("%+v", expected) || !apiwire.HasToken(encoded) {
			t.Errorf("%.100s decodes to %.300s, expected %.300s", text, actual, fmt.Sprintf("%+v", expected))
		}
		expected.Token, expected.MinTimestamp = nil, 0
		encoded = apiwire.AppendCommitRequest(nil, "id", expected.Operations)
		if actual := describeCommit(encoded); actual != fmt.Sprintf("%+v", expected) || apiwire.HasToken(encoded) {
			t.Errorf("the encoding of %.100s decodes to %.300s", text, actual)
		}
	}
}

func TestEveryOperationKindHasItsGeneratedMessage(t *testing.T) {
	missingKinds := kv.ListOperationKinds()
	cases := map[string]kv.Operation{`{"expire_hold":{"transaction_id":"h"}}`: {Kind: kv.OperationExpireHold, Key: "h"}}
	maps.Copy(cases, operationCases)
	for text, operation := range cases {
		var expected puckettv1.Operation
		if operation.Create && operation.Min == 0 {
			text = strings.Replace(text, `"create":true`, `"create":true,"min":0`, 1)
		}
		encodeJSON(t, &expected, text)
		if actual, err := apiwire.NewOperationMessage(&operation); err != nil || !proto.Equal(actual, &expected) {
			t.Errorf("message is %.100v with error %v, expected %.100s", actual, err, text)
		}
		missingKinds = slices.DeleteFunc(missingKinds, func(kind kv.OperationKind) bool { return kind == operation.Kind })
	}
	if len(missingKinds) > 0 {
		t.Errorf("operationCases lacks %v", missingKinds)
	}
}

// A new field of these messages would be skipped as unknown until this package decodes it.
func TestSchemaHasNoUndecodedField(t *testing.T) {
	for message, expectedCount := range map[proto.Message]int{
		&puckettv1.CommitRequest{}: 7, &puckettv1.Operation{}: 14, &puckettv1.Put{}: 5, &puckettv1.PutCounter{}: 6, &puckettv1.SetBounds{}: 3,
		&puckettv1.Add{}: 7, &puckettv1.Delete{}: 1, &puckettv1.Check{}: 4, &puckettv1.Version{}: 3, &puckettv1.GetBoundsRequest{}: 2,
		&puckettv1.CommitBatchRequest{}: 2, &puckettv1.GetBoundsBatchRequest{}: 2, &puckettv1.Hold{}: 1, &puckettv1.HoldEnd{}: 1, &puckettv1.HoldExtension{}: 2,
		&puckettv1.ClaimBits{}: 6, &puckettv1.ReleaseBits{}: 4, &puckettv1.AddFirst{}: 2,
	} {
		if descriptor := message.ProtoReflect().Descriptor(); descriptor.Fields().Len() != expectedCount {
			t.Errorf("%s has %d fields, but package apiwire decodes %d", descriptor.Name(), descriptor.Fields().Len(), expectedCount)
		}
	}
}

// normalizeEncoding rewrites data with the generated code, which merges fields and drops unknown ones.
func normalizeEncoding(data []byte, message proto.Message) (normalized []byte, isValid bool) {
	if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, message) != nil {
		return nil, false
	}
	normalized, err := proto.Marshal(message)
	return normalized, err == nil
}

func FuzzDecodeCommitRequest(f *testing.F) {
	for _, first := range operationCases {
		for _, second := range operationCases {
			// One Operation message with the fields of two.
			if merged := apiwire.AppendOperation(apiwire.AppendOperation(nil, &first), &second); len(merged) < 128 {
				f.Add(append([]byte{0x12, byte(len(merged))}, merged...))
			}
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		actual := describeCommit(data)
		if normalized, isValid := normalizeEncoding(data, new(puckettv1.CommitRequest)); isValid && actual != describeCommit(normalized) {
			t.Errorf("%x decodes to %s, but its normal form to %s", data, actual, describeCommit(normalized))
		}
	})
}

func FuzzDecodeBoundsBatch(f *testing.F) {
	f.Add(apiwire.AppendTimeout(apiwire.AppendElement(nil, apiwire.AppendBoundsRequest(nil, []string{"a", "b"})), 1500*time.Millisecond))
	f.Add(encodeJSON(f, new(puckettv1.GetBoundsBatchRequest), `{"requests":[{"keys":["a"],"min_timestamp":4},{}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch apiwire.Batch
		var expected puckettv1.GetBoundsBatchRequest
		err := batch.Decode(data)
		if proto.Unmarshal(data, &expected) != nil || expected.Timeout != nil && expected.Timeout.AsDuration() <= 0 || len(expected.Requests) > apiwire.MaxBatchLength {
			return
		}
		if err != nil || batch.Timeout != expected.Timeout.AsDuration() || len(batch.Elements) != len(expected.Requests) {
			t.Fatalf("%x decodes to %+v and error %v, expected %v", data, batch, err, &expected)
		}
		for index, element := range batch.Elements {
			var request apiwire.BoundsRequest
			err, keys := request.Decode(element), expected.Requests[index].Keys
			if isValid := len(keys) > 0 && len(keys) <= kv.MaxOperationCount; (err == nil) != isValid ||
				isValid && (!slices.Equal(request.Keys, keys) || apiwire.CountKeys(element) != len(keys) || request.MinTimestamp != expected.Requests[index].MinTimestamp) {
				t.Errorf("%x decodes to %+v and error %v, expected %v", element, request, err, expected.Requests[index])
			}
		}
	})
}

func TestTimeoutRoundTrip(t *testing.T) {
	var batch apiwire.Batch
	if err := batch.Decode(apiwire.AppendTimeout(nil, 1500*time.Millisecond)); err != nil || batch.Timeout != 1500*time.Millisecond {
		t.Errorf("timeout %v and error %v, expected 1.5s", batch.Timeout, err)
	}
}

func encodePurchase(additionCount int) []byte {
	operations := []kv.Operation{kv.Put("order/{0123456789abcdef}", make([]byte, 40))}
	for index := range additionCount {
		operations = append(operations, kv.Add(fmt.Sprint("stock/12345/", index), -2))
	}
	return apiwire.AppendCommitRequest(nil, "0123456789abcdef", operations)
}

func TestDecodeDoesNotAllocate(t *testing.T) {
	var request apiwire.CommitRequest
	encoded := encodePurchase(4)
	if count := testing.AllocsPerRun(10, func() { _ = request.Decode(encoded) }); count != 0 || len(request.Operations) != 5 {
		t.Errorf("%v allocations for %d operations, expected 0 for 5", count, len(request.Operations))
	}
}

func BenchmarkDecodeCommitRequest(b *testing.B) {
	for _, additionCount := range []int{0, 4, 1000} {
		encoded := encodePurchase(additionCount)
		var request apiwire.CommitRequest
		for name, decode := range map[string]func() error{
			"apiwire":   func() error { return request.Decode(encoded) },
			"generated": func() error { return proto.Unmarshal(encoded, new(puckettv1.CommitRequest)) },
		} {
			b.Run(fmt.Sprint(name, "/operations=", additionCount+1), func(b *testing.B) {
				for b.ReportAllocs(); b.Loop(); {
					if err := decode(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
