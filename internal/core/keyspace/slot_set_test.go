package keyspace

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

func TestParseSlotSet(t *testing.T) {
	for text, expected := range map[string]string{"0": "0", "0-4095": "0-4095", "64, 63 ,7 - 9,8": "7-9,63-64", "010": "10"} {
		if actual := mustParseSlotSet(t, text).String(); actual != expected {
			t.Errorf("%q parses to %q, expected %q", text, actual, expected)
		}
	}
	for _, text := range []string{"", "1,", "4096", "0-4096", "-1", "5-", "9-7", "1-2-3", "1 2", "x", "65536"} {
		if slots, err := ParseSlotSet(text); err == nil {
			t.Errorf("%q parses to %q, expected an error", text, slots)
		}
	}
}

func TestSlotSetContainsAllRowsOfATagAndNoSystemKey(t *testing.T) {
	slots, allSlots := NewSlotSet(GetSlot("id")), mustParseSlotSet(t, "0-4095")
	for key, expected := range map[string]bool{
		"order/{id}": true, OutcomePrefix + "id": true, ActiveHoldPrefix + "id": true, EndedHoldPrefix + "id": true, "order/{other}": false, SystemPrefix + "{id}": false,
	} {
		if actual := slots.ContainsKey(key); actual != expected {
			t.Errorf("ContainsKey(%q) is %t, expected %t", key, actual, expected)
		}
	}
	if allSlots.CountSlots() != SlotCount || allSlots.ContainsKey(SystemPrefix+"x") {
		t.Errorf("the full set has %d slots, expected %d and no system key", allSlots.CountSlots(), SlotCount)
	}
}

func FuzzSlotSetRoundTrip(f *testing.F) {
	for _, text := range []string{"0", "4095", "0-4095", "1,3,63-64,200-4000"} {
		f.Add(text, mustParseSlotSet(f, text).AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, text string, data []byte) {
		r := codec.NewReader(data)
		decoded := ReadSlotSet(&r)
		parsed, _ := ParseSlotSet(text)
		for _, slots := range []*SlotSet{decoded, parsed} {
			if slots == nil || slots.CountSlots() == 0 {
				continue
			}
			r = codec.NewReader(slots.AppendTo(nil))
			if *ReadSlotSet(&r) != *slots || r.Finish() != nil || *mustParseSlotSet(t, slots.String()) != *slots {
				t.Errorf("slots %q do not survive a round trip", slots)
			}
		}
	})
}
