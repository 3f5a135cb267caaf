package history

import (
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

const sampleUUID = "01944c2e-5f00-7abc-8def-0123456789ab"

func FuzzNamesSurviveARoundTrip(f *testing.F) {
	for _, name := range []string{
		"", "k", sampleUUID, "order/{" + sampleUUID + "}", "}" + sampleUUID + "}}", "01944C2E-5f00-7abc-8def-0123456789ab",
		"01944c2e-5f00-7abc-8def+0123456789ab", "0g944c2e-5f00-7abc-8def-0123456789ab", sampleUUID[1:] + "}",
	} {
		f.Add(name, sampleUUID)
		f.Add(name, name)
		f.Add(name, "ab")
	}
	f.Fuzz(func(t *testing.T, key, transactionID string) {
		h := New(Config{})
		h.NewRecorder().RecordCommit(&Commit{TransactionID: transactionID, Operations: []kv.Operation{kv.Delete(key), kv.Delete(key + "x")}})
		record := readAllRecords(h)[0]
		if operations := record.Requests[0].Operations; record.TransactionID != transactionID || operations[0].Key != key || operations[1].Key != key+"x" {
			t.Errorf("record is %+v, expected ID %q and key %q", record, transactionID, key)
		}
	})
}

func TestUUIDsAreStoredOnceInBinary(t *testing.T) {
	const maxRecordBytes = 50
	h := New(Config{})
	h.NewRecorder().RecordCommit(&Commit{TransactionID: sampleUUID, Operations: []kv.Operation{kv.Delete("order/{" + sampleUUID + "}")}})
	if byteCount := h.GetByteCount(); byteCount > maxRecordBytes {
		t.Errorf("record has %d bytes, expected at most %d", byteCount, maxRecordBytes)
	}
}

func TestRetainedStringsSurviveTheNextDecoding(t *testing.T) {
	h, keys := New(Config{}), []string{sampleUUID, "f" + sampleUUID[1:], "e" + sampleUUID[1:]}
	recorder := h.NewRecorder()
	for _, key := range keys {
		recorder.RecordFinalRow(key, sampleCounter)
	}
	var record Record
	var retained []string
	h.VisitChunk(0, AllKinds, &record, func() {
		record.RetainStrings()
		retained = append(retained, record.Entries[0].Key)
	})
	for index, key := range keys {
		if retained[index] != key {
			t.Errorf("key %d is %q, expected %q", index, retained[index], key)
		}
	}
}
