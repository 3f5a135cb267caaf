package batchlog

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

type discardingRows struct{ rowstore.Rows }

func (discardingRows) Put(string, []byte) {}

func FuzzCommitRecord(f *testing.F) {
	put := kv.Put("key", []byte("value"))
	branch := protocol.AppendStep(codec.AppendFlags(format.AppendOwner(nil, protocol.YoungestOwner)), 0, &put)
	f.Add(false, append(protocol.AppendPrepareHeader(nil, protocol.AttemptID{}, 1, &kv.Failure{}), branch...))
	f.Add(true, (&protocol.IntentRecord{BranchRequest: branch}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, isIntent bool, body []byte) {
		state, r := State{records: []Record{{Kind: protocol.RecordPrepare, Body: body}}}, codec.NewReader([]byte{0, 2})
		if isIntent {
			state.records[0].Kind = protocol.RecordIntent
		}
		state.applyCommit(&r, discardingRows{})
		if kind := state.records[0].Kind; r.Finish() == nil && kind != protocol.RecordForget && kind != protocol.RecordDecision {
			t.Errorf("record has kind %d after its commit", kind)
		}
		restored, metadata := State{}, codec.NewReader(state.EncodeMetadata())
		restored.ApplyHeader(&metadata)
		for metadata.HasMore() {
			restored.ApplyRecord(protocol.RecordKind(metadata.ReadUint8()), &metadata, nil)
		}
		if err := metadata.Finish(); r.Finish() == nil && err != nil {
			t.Errorf("decode the metadata: %v", err)
		}
	})
}
