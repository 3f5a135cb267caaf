package format_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
	"github.com/puckett-rail/puckett/kv"
)

func TestEveryOperationKindRoundTrips(t *testing.T) {
	missingKinds := kv.ListOperationKinds()
	for _, expected := range wiretest.ListOperations() {
		var actual kv.Operation
		r := codec.NewReader(format.AppendOperation(nil, &expected))
		if format.ReadOperation(&r, &actual); r.Finish() != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, r.Finish(), expected)
		}
		if version := format.Version(expected.Kind.GetDescriptor().MinFormat); version < format.Version1 || version > format.CurrentVersion {
			t.Errorf("%v has MinFormat %d, expected 1 to %d", expected.Kind, version, format.CurrentVersion)
		}
		missingKinds = slices.DeleteFunc(missingKinds, func(kind kv.OperationKind) bool { return kind == expected.Kind })
	}
	if len(missingKinds) > 0 {
		t.Errorf("wiretest.ListOperations lacks %v", missingKinds)
	}
}

// A backup of an earlier release would otherwise omit the write of a later one.
func TestFeedEntryWithAnUnknownOperationKindIsAnError(t *testing.T) {
	kinds := kv.ListOperationKinds()
	entry := format.FeedEntry{IsCommitted: true, Operations: format.AppendOperation(nil, &kv.Operation{Kind: kinds[len(kinds)-1] + 1, Key: "k"})}
	_, visitErr := entry.VisitChanges(nil, func(string, []byte) {})
	if _, decodeErr := entry.DecodeOperations(nil); visitErr == nil || decodeErr == nil {
		t.Errorf("errors are %v and %v, expected two", visitErr, decodeErr)
	}
}
