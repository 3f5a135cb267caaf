package node

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/disk/wal"
)

func TestLogIsOutdatedIfAnyFieldIsBelowTheWriteRecord(t *testing.T) {
	recorded := logWrite{recoveryEpoch: 5, incarnationNumber: 5, frame: wal.FrameID{LogID: 1, Number: 100}}
	for name, testCase := range map[string]struct {
		last     logWrite
		expected bool
	}{
		"recorded write":                      {recorded, false},
		"later frame":                         {logWrite{5, 5, wal.FrameID{LogID: 1, Number: 101}}, false},
		"later log":                           {logWrite{5, 6, wal.FrameID{LogID: 2, Number: 3}}, false},
		"earlier frame":                       {logWrite{5, 5, wal.FrameID{LogID: 1, Number: 99}}, true},
		"earlier frame of a new history":      {logWrite{6, 5, wal.FrameID{LogID: 1, Number: 99}}, true},
		"earlier frame of a new incarnation":  {logWrite{5, 6, wal.FrameID{LogID: 1, Number: 99}}, true},
		"earlier log":                         {logWrite{5, 4, wal.FrameID{LogID: 2, Number: 900}}, true},
		"original that an override abandoned": {logWrite{4, 9, wal.FrameID{LogID: 1, Number: 900}}, true},
	} {
		if actual := testCase.last.isBefore(recorded); actual != testCase.expected {
			t.Errorf("%s: isBefore returned %t, expected %t", name, actual, testCase.expected)
		}
	}
}
