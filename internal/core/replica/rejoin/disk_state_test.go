package rejoin

import "testing"

func newWrite(term, incarnationNumber, logID, frameNumber uint64) LogWrite {
	return LogWrite{Term: term, IncarnationNumber: incarnationNumber, Frame: Frame{LogID: logID, Number: frameNumber}}
}

func TestLogIsOutdatedIfAnyFieldIsBelowTheWriteRecord(t *testing.T) {
	recorded := newWrite(5, 5, 1, 100)
	for name, testCase := range map[string]struct {
		last     LogWrite
		expected bool
	}{
		"recorded write":                      {recorded, false},
		"later frame":                         {newWrite(5, 5, 1, 101), false},
		"later log":                           {newWrite(5, 6, 2, 3), false},
		"earlier frame":                       {newWrite(5, 5, 1, 99), true},
		"earlier frame of a later term":       {newWrite(6, 5, 1, 99), true},
		"earlier frame of a new incarnation":  {newWrite(5, 6, 1, 99), true},
		"earlier log":                         {newWrite(5, 4, 2, 900), true},
		"original that an override abandoned": {newWrite(4, 9, 1, 900), true},
	} {
		if actual := testCase.last.IsBefore(recorded); actual != testCase.expected {
			t.Errorf("%s: IsBefore returned %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestClassifyDisk(t *testing.T) {
	var (
		current, older, beforeSwitch = newWrite(5, 5, 1, 100), newWrite(5, 5, 1, 90), newWrite(4, 3, 1, 500)
		// unjoined is the log of an empty disk whose handshake has not completed.
		unjoined, newLog = newWrite(0, 0, 2, 3), newWrite(5, 6, 2, 3)

		killed   = RecordEvidence{HasJoined: true, LastWrite: current}
		stopped  = RecordEvidence{HasJoined: true, LastWrite: current, FinalFrame: current.Frame}
		switched = RecordEvidence{HasJoined: true, LastWrite: current, FinalFrame: current.Frame, SwitchWrite: newWrite(4, 4, 1, 50)}
		torn     = RecordEvidence{HasJoined: true, SwitchWrite: switched.SwitchWrite}

		newTarget, otherPath = DirectoryEvidence{Location: LocationNewTarget}, DirectoryEvidence{Location: LocationOther}
	)
	for name, testCase := range map[string]struct {
		evidence Evidence
		expected DiskState
	}{
		"first start":                       {Evidence{}, DiskNew},
		"restart before the first join":     {Evidence{LastWrite: unjoined}, DiskNew},
		"process restart":                   {Evidence{LastWrite: current, Record: killed, Marker: MarkerSatisfied}, DiskCurrent},
		"process restart without a record":  {Evidence{LastWrite: current, Marker: MarkerSatisfied}, DiskCurrent},
		"reboot":                            {Evidence{LastWrite: current, Record: stopped}, DiskUnverified},
		"power loss with an earlier record": {Evidence{LastWrite: current, Record: RecordEvidence{HasJoined: true, LastWrite: older}}, DiskUnverified},
		"torn record":                       {Evidence{LastWrite: current, Record: torn}, DiskUnverified},

		"older copy by the record":            {Evidence{LastWrite: older, Record: killed}, DiskStale},
		"older copy by the marker":            {Evidence{LastWrite: older, Marker: MarkerAhead}, DiskStale},
		"older copy with its marker":          {Evidence{LastWrite: older, Record: killed, Marker: MarkerSatisfied}, DiskStale},
		"older copy from after a switch":      {Evidence{LastWrite: older, Record: switched}, DiskStale},
		"empty disk by the marker alone":      {Evidence{Marker: MarkerAhead}, DiskStale},
		"empty disk by an upgrade's election": {Evidence{Record: RecordEvidence{LastWrite: LogWrite{Term: 2}}}, DiskStale},
		"empty disk":                          {Evidence{Record: killed, Marker: MarkerAhead}, DiskEmpty},
		"empty disk after a switch":           {Evidence{LastWrite: unjoined, Record: switched}, DiskEmpty},
		"empty disk at another path":          {Evidence{LastWrite: unjoined, Record: killed, Directory: otherPath}, DiskEmpty},

		"foreign files":          {Evidence{LastWrite: current, Marker: MarkerSatisfied, Directory: DirectoryEvidence{IsForeign: true}}, DiskForeign},
		"absent file system":     {Evidence{Record: stopped, Directory: DirectoryEvidence{IsUnmounted: true}}, DiskUnmounted},
		"empty beside its data":  {Evidence{Directory: DirectoryEvidence{Other: OtherLater}}, DiskMisplaced},
		"copy of a running node": {Evidence{LastWrite: current, Record: killed, Directory: DirectoryEvidence{Location: LocationOther, Other: OtherLater}}, DiskMisplaced},

		"older copy at another path":            {Evidence{LastWrite: older, Record: stopped, Directory: otherPath}, DiskSuperseded},
		"older copy on another file system":     {Evidence{LastWrite: older, Record: killed, Directory: newTarget}, DiskSuperseded},
		"older copy beside an equal original":   {Evidence{LastWrite: older, Record: killed, Directory: DirectoryEvidence{Location: LocationOther, Other: OtherEqual}}, DiskSuperseded},
		"former directory at the latest path":   {Evidence{LastWrite: beforeSwitch, Record: switched}, DiskSuperseded},
		"former directory with a torn record":   {Evidence{LastWrite: beforeSwitch, Record: torn}, DiskSuperseded},
		"accepted loss lowered the incarnation": {Evidence{LastWrite: newWrite(9, 2, 2, 7), Record: RecordEvidence{HasJoined: true, LastWrite: newWrite(9, 2, 2, 7), SwitchWrite: switched.SwitchWrite}}, DiskUnverified},

		"copy of a stopped node":              {Evidence{LastWrite: current, Record: stopped, Directory: otherPath}, DiskUnverified},
		"copy with a marker":                  {Evidence{LastWrite: current, Record: stopped, Directory: otherPath, Marker: MarkerSatisfied}, DiskUnverified},
		"new file system ID":                  {Evidence{LastWrite: current, Record: killed, Directory: newTarget}, DiskUnverified},
		"copy of a killed node":               {Evidence{LastWrite: current, Record: killed, Directory: otherPath}, DiskUnverifiedCopy},
		"copy beside its equal original":      {Evidence{LastWrite: current, Record: killed, Directory: DirectoryEvidence{Location: LocationOther, Other: OtherEqual}}, DiskUnverified},
		"copy before the final frame":         {Evidence{LastWrite: older, Record: RecordEvidence{HasJoined: true, LastWrite: older, FinalFrame: current.Frame}, Directory: otherPath}, DiskUnverifiedCopy},
		"copy after a later handshake":        {Evidence{LastWrite: newWrite(5, 6, 1, 100), Record: killed, Directory: otherPath}, DiskUnverifiedCopy},
		"unrecorded join on a new log":        {Evidence{LastWrite: newLog, Record: killed, Directory: otherPath}, DiskUnverified},
		"another log, but a torn record":      {Evidence{LastWrite: newLog, Record: torn, Directory: otherPath}, DiskUnverifiedCopy},
		"another log of an equal incarnation": {Evidence{LastWrite: newWrite(5, 5, 2, 200), Record: stopped, Directory: otherPath}, DiskUnverifiedCopy},
	} {
		if actual := ClassifyDisk(testCase.evidence); actual != testCase.expected {
			t.Errorf("%s: ClassifyDisk returned %v, expected %v", name, actual, testCase.expected)
		}
		withoutMarker := Evidence{LastWrite: testCase.evidence.LastWrite, Record: testCase.evidence.Record, Directory: testCase.evidence.Directory}
		if actual := ClassifyDisk(withoutMarker).IsRefused(); actual != testCase.expected.IsRefused() {
			t.Errorf("%s: without the marker, IsRefused is %t, expected %t", name, actual, !actual)
		}
	}
}
