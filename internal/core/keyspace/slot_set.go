package keyspace

import (
	"fmt"
	"iter"
	"math/bits"
	"strconv"
	"strings"
)

const wordBitCount = 64

// SlotSet is a set of slots. The zero value is empty. Its text form is a list such as "0-85,100".
type SlotSet struct {
	words [SlotCount / wordBitCount]uint64
}

// slotRange has the slots from start up to, but not including, end.
type slotRange struct{ start, end Slot }

// NewSlotSet returns the set of slots.
func NewSlotSet(slots ...Slot) *SlotSet {
	set := &SlotSet{}
	for _, slot := range slots {
		set.AddSlot(slot)
	}
	return set
}

// AddSlot adds slot, which is below SlotCount.
func (s *SlotSet) AddSlot(slot Slot) { s.words[slot/wordBitCount] |= 1 << (slot % wordBitCount) }

func (s *SlotSet) addRange(slots slotRange) {
	for slot := slots.start; slot < slots.end; slot++ {
		s.AddSlot(slot)
	}
}

// ContainsSlot reports whether slot is in the set.
func (s *SlotSet) ContainsSlot(slot Slot) bool {
	return s.words[slot/wordBitCount]>>(slot%wordBitCount)&1 != 0
}

// ContainsKey reports whether a stored key has a slot of the set. A system key has none.
func (s *SlotSet) ContainsKey(key string) bool {
	return GetKeyClass(key) != SystemKey && s.ContainsSlot(GetSlot(key))
}

// IncludeSlots returns the union of both sets.
func (s *SlotSet) IncludeSlots(other *SlotSet) *SlotSet {
	union := *s
	for index, word := range &other.words {
		union.words[index] |= word
	}
	return &union
}

// SelectSlots returns the set of all slots for which isSelected is true.
func SelectSlots(isSelected func(Slot) bool) *SlotSet {
	set := &SlotSet{}
	for slot := range Slot(SlotCount) {
		if isSelected(slot) {
			set.AddSlot(slot)
		}
	}
	return set
}

// CountSlots returns the size of the set.
func (s *SlotSet) CountSlots() (slotCount int) {
	for _, word := range &s.words {
		slotCount += bits.OnesCount64(word)
	}
	return slotCount
}

// IterateSlots yields the slots in ascending order.
func (s *SlotSet) IterateSlots() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for slot := range Slot(SlotCount) {
			if s.ContainsSlot(slot) && !yield(slot) {
				return
			}
		}
	}
}

// listRanges returns the maximal ranges in ascending order.
func (s *SlotSet) listRanges() (ranges []slotRange) {
	for slot := range s.IterateSlots() {
		if last := len(ranges) - 1; last >= 0 && ranges[last].end == slot {
			ranges[last].end++
		} else {
			ranges = append(ranges, slotRange{slot, slot + 1})
		}
	}
	return ranges
}

// String returns the text form, which is empty for an empty set.
func (s *SlotSet) String() string {
	var elements []string
	for _, slots := range s.listRanges() {
		element := strconv.Itoa(int(slots.start))
		if last := slots.end - 1; last > slots.start {
			element += "-" + strconv.Itoa(int(last))
		}
		elements = append(elements, element)
	}
	return strings.Join(elements, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (s *SlotSet) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *SlotSet) UnmarshalText(text []byte) error {
	if *s = (SlotSet{}); len(text) == 0 {
		return nil
	}
	parsed, err := ParseSlotSet(string(text))
	if err == nil {
		*s = *parsed
	}
	return err
}

// ParseSlotSet parses the text form of a non-empty set. Its elements may be in any order, overlap, and have spaces around numbers.
func ParseSlotSet(text string) (*SlotSet, error) {
	set := &SlotSet{}
	for element := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 16)
		last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 16)
		if firstErr != nil || lastErr != nil || first > last || last >= SlotCount {
			return nil, fmt.Errorf("slot list has the element %.40q, expected a slot from 0 to %d or an ascending range such as 10-19", element, SlotCount-1)
		}
		set.addRange(slotRange{Slot(first), Slot(last + 1)})
	}
	return set, nil
}
