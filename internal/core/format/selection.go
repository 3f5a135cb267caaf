package format

import (
	"strings"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// AppendSelections appends selections, which must not be empty. Each unit is stored as its difference to the previous one.
func AppendSelections(buffer []byte, selections []kv.Selection) []byte {
	buffer = codec.AppendCount(buffer, len(selections))
	for index := range selections {
		selection, previous := &selections[index], 0
		buffer = codec.AppendCount(codec.AppendBytes(codec.AppendCount(buffer, selection.OperationIndex), selection.Key), len(selection.Units))
		for _, unit := range selection.Units {
			buffer, previous = codec.AppendInt(buffer, int64(unit-previous)), unit
		}
	}
	return buffer
}

// ReadSelections reads what AppendSelections wrote. The result does not share the input.
func ReadSelections(r *codec.Reader) []kv.Selection {
	selections := make([]kv.Selection, r.ReadBounded(kv.MaxSelectionCount))
	if len(selections) == 0 {
		r.Fail()
	}
	for index := range selections {
		selection, unit := &selections[index], 0
		selection.OperationIndex, selection.Key = r.ReadBounded(MaxStepCount), strings.Clone(r.ReadString())
		if unitCount := r.ReadBounded(kv.MaxUnitCount); unitCount > 0 {
			selection.Units = make([]int, unitCount)
		}
		for position := range selection.Units {
			unit += int(r.ReadInt())
			selection.Units[position] = unit
		}
	}
	return selections
}
