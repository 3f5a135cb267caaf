package wire_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
	"github.com/puckett-rail/puckett/kv"
)

func getSampleRequests() (requests []wire.Request) {
	for _, method := range wire.ListMethods() {
		requests = append(requests, wiretest.NewSampleRequest(method))
	}
	return requests
}

func getSampleResponses() (responses []wire.Response) {
	for _, method := range wire.ListMethods() {
		responses = append(responses, wiretest.NewSampleResponse(method, wire.CodeOK))
	}
	for _, code := range []wire.Code{wire.CodeRefused, wire.CodeMismatch, wire.CodeNotLeader, wire.CodeLoading, wire.CodeWrongShard} {
		responses = append(responses, wiretest.NewSampleResponse(wire.MethodCommit, code))
	}
	return append(responses, wire.Response{Method: wire.MethodFetch, Code: wire.CodeNotLeader, Leader: wire.NoLeader})
}

func getSampleCallReports() []wire.CallReport {
	calls := wire.CallStatistics{RefusedCount: 1 << 40, UnknownCount: 2}
	calls.Latency.RecordDuration(time.Millisecond)
	calls.Latency.RecordDurations(time.Hour, 300)
	return []wire.CallReport{{Shards: []wire.ShardCalls{{Shard: 0}, {Shard: 4095, CallStatistics: calls}}}}
}

type message[T any] interface {
	*T
	Append(buffer []byte) []byte
	Decode(payload []byte) error
}

// decodeEncoded returns the result of a round trip, and verifies that no proper prefix of the encoding decodes.
func decodeEncoded[T any, P message[T]](t *testing.T, sample T) (decoded T) {
	t.Helper()
	payload := P(&sample).Append(nil)
	if err := P(&decoded).Decode(payload); err != nil {
		t.Errorf("decode %+v: %v", sample, err)
	}
	for length := range payload {
		if P(new(T)).Decode(payload[:length]) == nil {
			t.Errorf("%+v decodes from %d of its %d bytes", sample, length, len(payload))
		}
	}
	return decoded
}

func TestCallReportsRoundTrip(t *testing.T) {
	for _, expected := range getSampleCallReports() {
		if actual := decodeEncoded(t, expected); !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, expected %+v", actual, expected)
		}
	}
}

func TestEveryFieldOfEveryRequestRoundTrips(t *testing.T) {
	for _, expected := range getSampleRequests() {
		decoded := decodeEncoded(t, expected)
		actual := wire.Request{ID: decoded.ID, Timeout: decoded.Timeout, MinTimestamp: decoded.MinTimestamp, Owner: decoded.Owner, Epoch: decoded.Epoch, Body: decoded.Body}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%v: decoded %+v with body %+v, expected %+v with %+v", expected.GetMethod(), actual, actual.Body, expected, expected.Body)
		}
	}
}

func TestEveryResponseFieldRoundTripsInSomeLayout(t *testing.T) {
	isEncoded := map[string]bool{}
	for _, expected := range getSampleResponses() {
		for field, value := range reflect.ValueOf(decodeEncoded(t, expected)).Fields() {
			expectedValue := reflect.ValueOf(expected).FieldByIndex(field.Index).Interface()
			if !value.IsZero() && !reflect.DeepEqual(value.Interface(), expectedValue) {
				t.Errorf("%v with code %d: %s is %+v, expected %+v", expected.Method, expected.Code, field.Name, value, expectedValue)
			}
			isEncoded[field.Name] = isEncoded[field.Name] || !value.IsZero()
		}
	}
	for name, hasSurvived := range isEncoded {
		if !hasSurvived {
			t.Errorf("no layout encodes Response.%s", name)
		}
	}
}

func TestMethodTableIsConsistent(t *testing.T) {
	var names []string
	for _, method := range wire.ListMethods() {
		descriptor, request := method.GetDescriptor(), wiretest.NewSampleRequest(method)
		if request.GetMethod() != method || descriptor.Name == "" || slices.Contains(names, descriptor.Name) {
			t.Errorf("method %d has the body of %v and the name %q, expected its own body and a distinct name", uint8(method), request.GetMethod(), descriptor.Name)
		}
		// The sample has the arguments that need the highest role.
		if request.GetRequiredRole() != descriptor.Role || descriptor.Role == wire.RoleNone || (request.GetAuditAction() != "") != descriptor.IsAudited {
			t.Errorf("%v requires role %d with audit action %q, which contradicts %+v", method, request.GetRequiredRole(), request.GetAuditAction(), descriptor)
		}
		names = append(names, descriptor.Name)
	}
}

func TestRequestNeedsTheFormatOfItsMethodAndOperations(t *testing.T) {
	newCommit := func(operation kv.Operation) wire.Body {
		return &wire.CommitRequest{Operations: []kv.Operation{kv.Delete("a"), operation}}
	}
	for body, minVersion := range map[wire.Body]format.Version{
		newCommit(kv.Add("b", 1)): format.Version1, newCommit(kv.SetMin("b", 1)): format.Version2, newCommit(kv.ExtendHold("b", 1)): format.Version3,
		&wire.BoundsRequest{}: format.Version1, &wire.FeedCreateRequest{}: format.Version2,
	} {
		for version := format.Version1; version <= format.CurrentVersion; version++ {
			if err := (&wire.Request{Body: body}).CheckFormat(version); (err == nil) != (version >= minVersion) {
				t.Errorf("%+v has error %v in version %d, expected one only below version %d", body, err, version, minVersion)
			}
		}
	}
}

func TestVersionCheckIsRelativeToTheClusterID(t *testing.T) {
	request := wire.Request{ClusterID: 6, Body: &wire.CommitRequest{Operations: []kv.Operation{
		kv.CheckVersion("own", kv.Version{ClusterID: 6}), kv.CheckVersion("foreign", kv.Version{ClusterID: 7}),
	}}}
	operations := decodeEncoded(t, request).Body.(*wire.CommitRequest).Operations
	if own, foreign := operations[0].Version.ClusterID, operations[1].Version.ClusterID; own != 0 || foreign == 0 {
		t.Errorf("decoded cluster IDs are %d and %d, expected 0 only for the first", own, foreign)
	}
}

func TestReusedBodyKeepsNoEarlierField(t *testing.T) {
	var actual wire.Request
	for _, method := range []wire.Method{wire.MethodCommit, wire.MethodBounds} {
		full, empty := wiretest.NewSampleRequest(method), wire.Request{Body: method.NewBody()}
		if actual.Decode(full.Append(nil)) != nil || actual.Decode(empty.Append(nil)) != nil {
			t.Fatalf("a %v request does not decode", method)
		}
		for field, value := range reflect.ValueOf(actual.Body).Elem().Fields() {
			if !value.IsZero() && (value.Kind() != reflect.Slice || value.Len() > 0) {
				t.Errorf("%v: %s is %v, expected none", method, field.Name, value)
			}
		}
	}
}

func TestFrequentMessagesAllocateNothing(t *testing.T) {
	requests := []wire.Request{wiretest.NewSampleRequest(wire.MethodCommit), wiretest.NewSampleRequest(wire.MethodBounds)}
	bounds := make([]kv.Bounds, 1)
	var buffer []byte
	var request wire.Request
	var response wire.Response
	allocationCount := testing.AllocsPerRun(10, func() {
		commit := wire.CommitRequest{TransactionID: "id", Operations: []kv.Operation{kv.Add("a", 1)}}
		buffer = commit.AppendRequest(buffer[:0])
		isValid := request.Decode(buffer) == nil
		for index := range requests {
			buffer = requests[index].Append(buffer[:0])
			isValid = isValid && request.Decode(buffer) == nil
			buffer = (&wire.Response{Method: request.GetMethod(), Bounds: bounds}).Append(buffer[:0])
			isValid = isValid && response.Decode(buffer) == nil
		}
		if !isValid {
			t.Error("a message does not decode")
		}
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected none", allocationCount)
	}
}

func fuzzDecode[T any, P message[T]](f *testing.F, samples []T) {
	f.Helper()
	for _, sample := range samples {
		f.Add(P(&sample).Append(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var first, second T
		if P(&first).Decode(payload) != nil {
			return
		}
		canonical := P(&first).Append(nil)
		if err := P(&second).Decode(canonical); err != nil || !bytes.Equal(P(&second).Append(nil), canonical) {
			t.Errorf("%+v became %+v with error %v", first, second, err)
		}
	})
}

func FuzzDecodeCallReport(f *testing.F) { fuzzDecode(f, getSampleCallReports()) }

func FuzzDecodeRequest(f *testing.F) { fuzzDecode(f, getSampleRequests()) }

func FuzzDecodeResponse(f *testing.F) { fuzzDecode(f, getSampleResponses()) }
