package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

type recorderFixture struct {
	t       *testing.T
	machine *Machine
	path    string
}

func newRecorderFixture(t *testing.T) *recorderFixture {
	machine := &Machine{ClusterID: "1", ClusterFilePath: filepath.Join(t.TempDir(), "cluster.yaml")}
	return &recorderFixture{t: t, machine: machine, path: machine.GetRecordPath("0.0")}
}

func (f *recorderFixture) requireSuccess(errs ...error) {
	f.t.Helper()
	if err := errors.Join(errs...); err != nil {
		f.t.Fatal(err)
	}
}

func (f *recorderFixture) readRecord() (record MachineRecord) {
	f.t.Helper()
	f.requireSuccess(ReadJSONRecord(f.path, &Instance{}, &record))
	return record
}

// startRecorder is a start of a node on dataPath.
func (f *recorderFixture) startRecorder(dataPath string) *Recorder {
	instance := &Instance{Name: "0.0", DataPath: dataPath, Directory: filepath.Join(f.machine.getClusterDirectory(), dataPath)}
	directory, err := Lock(instance.Directory)
	f.requireSuccess(err, directory.Unlock())
	return f.machine.NewRecorder(instance, directory, f.readRecord())
}

func (f *recorderFixture) expectWrites(lastFrameNumber, finalFrameNumber uint64) {
	f.t.Helper()
	if actual := f.readRecord().Writes; actual.LastWrite.Frame.Number != lastFrameNumber || actual.FinalFrame.Number != finalFrameNumber {
		f.t.Errorf("the write record is %+v, expected the last frame %d and the final frame %d", actual, lastFrameNumber, finalFrameNumber)
	}
}

func newTestWrite(frameNumber uint64) rejoin.LogWrite {
	return rejoin.LogWrite{Term: 2, IncarnationNumber: 3, Frame: rejoin.Frame{LogID: 4, Number: frameNumber}}
}

func TestFinalFrameLastsFromAStopOrVerifiedStartUntilTheNextJoin(t *testing.T) {
	f := newRecorderFixture(t)
	recorder := f.startRecorder("data")
	f.requireSuccess(recorder.RecordVerifiedStart(newTestWrite(1).Frame), recorder.RecordWrite(newTestWrite(2)))
	f.expectWrites(0, 0)
	f.requireSuccess(recorder.RecordJoin(newTestWrite(3)), recorder.RecordWrite(newTestWrite(4)), recorder.RecordWrite(newTestWrite(3)))
	f.expectWrites(4, 0)
	f.requireSuccess(recorder.Finish(), recorder.Sync())
	f.expectWrites(4, 4)
	if recorder.RecordWrite(newTestWrite(5)) == nil || recorder.RecordJoin(newTestWrite(5)) == nil {
		t.Error("a finished recorder has permitted an acknowledgement")
	}

	// A start without a join invalidates no copy.
	recorder = f.startRecorder("data")
	f.requireSuccess(recorder.RecordVerifiedStart(newTestWrite(6).Frame), recorder.RecordWrite(newTestWrite(7)), recorder.Finish())
	f.expectWrites(4, 4)
	f.requireSuccess(f.startRecorder("data").RecordJoin(newTestWrite(8)))
	f.expectWrites(8, 0)
	// That process was killed.
	f.requireSuccess(f.startRecorder("data").RecordVerifiedStart(newTestWrite(9).Frame))
	f.expectWrites(8, 9)
}

func TestOnlyAJoinAtAnotherLocationReplacesTheRecordFile(t *testing.T) {
	f := newRecorderFixture(t)
	f.requireSuccess(f.startRecorder("data").RecordJoin(newTestWrite(1)))
	original, err := os.Open(f.path)
	f.requireSuccess(err)
	defer original.Close()
	f.requireSuccess(f.startRecorder("data").RecordJoin(newTestWrite(2)))
	originalInfo, originalErr := original.Stat()
	currentInfo, err := os.Stat(f.path)
	if f.requireSuccess(originalErr, err); !os.SameFile(originalInfo, currentInfo) {
		t.Error("a join at the same location has replaced the file, which a full disk would prevent")
	}
	f.requireSuccess(f.startRecorder("disk2").RecordJoin(newTestWrite(3)), f.startRecorder("disk2").RecordJoin(newTestWrite(4)))
	if record := f.readRecord(); len(record.Locations) != 2 || record.SwitchWrite != newTestWrite(3) {
		t.Errorf("the record is %+v, expected 2 locations and the switch at frame 3", record)
	}
}

func TestRecorderFollowsAReplacedOrReformattedFile(t *testing.T) {
	f := newRecorderFixture(t)
	recorder := f.startRecorder("data")
	f.requireSuccess(recorder.RecordJoin(newTestWrite(1)), WriteMachineRecord(f.path, f.readRecord()), recorder.RecordWrite(newTestWrite(2)), recorder.Sync())
	f.expectWrites(2, 0)
	content, err := json.MarshalIndent(f.readRecord(), "", "  ")
	f.requireSuccess(err, recorder.Finish(), os.WriteFile(f.path, content, FileMode))
	recorder = f.startRecorder("data")
	f.requireSuccess(recorder.RecordJoin(newTestWrite(3)), recorder.RecordWrite(newTestWrite(4)))
	f.expectWrites(4, 0)
}

func FuzzWriteRecordIsExactOrZero(f *testing.F) {
	text, err := WriteRecord{LastWrite: newTestWrite(5), FinalFrame: newTestWrite(6).Frame}.MarshalText()
	if err != nil {
		f.Fatal(err)
	}
	for _, seed := range [][]byte{text, text[:len(text)-2], append([]byte("f"), text[1:]...), nil} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var decoded WriteRecord
		err := decoded.UnmarshalText(text)
		encoded, _ := decoded.MarshalText()
		if err != nil || decoded != (WriteRecord{}) && !bytes.EqualFold(encoded, text) {
			t.Errorf("%q decodes to %+v with error %v", text, decoded, err)
		}
	})
}
