package verify

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// A coach has SeatCount units of 8 bits, and uses SegmentCount bits of each. In a record each bit is two counters, of which one is 1 while
// it is clear and the other while it is set. So the checks of counters find a bit that is claimed or released twice, or read wrongly.
const (
	SeatCount    = 12
	SegmentCount = 3
)

// Claim is a claim_bits of Count adjacent seats, and then an add_first that takes Count from FareKeys.
type Claim struct {
	CoachKeys, FareKeys []string
	Mask                uint64
	Count               int
}

// Selection is an element of an outcome's selections, in the JSON of a put with_selections.
type Selection struct {
	Key   string `json:"key"`
	Units []int  `json:"units,omitempty"`
}

// FormatSelections returns the line that a put with_selections appends, or "".
func FormatSelections(selections []Selection) string {
	if len(selections) == 0 {
		return ""
	}
	line, _ := json.Marshal(selections) // These types always have an encoding.
	return string(line)
}

func formatBitKey(coachKey string, seat, segment int, isSet bool) string {
	return fmt.Sprint(coachKey, "#", seat, "/", segment, "/", isSet)
}

// AddBitDeltas adds the effect of a claim of mask in seats to deltas if sign is 1, and that of a release if it is -1.
func AddBitDeltas(deltas map[string]int64, coachKey string, mask uint64, seats []int, sign int64) {
	for _, seat := range seats {
		for segment := range SegmentCount {
			if mask>>segment&1 != 0 {
				deltas[formatBitKey(coachKey, seat, segment, true)] += sign
				deltas[formatBitKey(coachKey, seat, segment, false)] -= sign
			}
		}
	}
}

// SetCoachCounters sets the counters of a coach's value.
func SetCoachCounters(counters map[string]int64, coachKey string, value []byte) {
	for seat, unit := range value {
		for segment := range SegmentCount {
			bit := int64(unit >> segment & 1)
			counters[formatBitKey(coachKey, seat, segment, true)], counters[formatBitKey(coachKey, seat, segment, false)] = bit, 1-bit
		}
	}
}

// Permits reports whether the claim can have selections on some rows.
func (c *Claim) Permits(selections []Selection) bool {
	if len(selections) != 2 || len(selections[0].Units) != c.Count || len(selections[1].Units) > 0 {
		return false
	}
	for index, seat := range selections[0].Units {
		if seat != selections[0].Units[0]+index || seat >= SeatCount {
			return false
		}
	}
	return slices.Contains(c.CoachKeys, selections[0].Key) && slices.Contains(c.FareKeys, selections[1].Key)
}

// getSelections returns nil unless the transaction has been answered with a commit.
func (t *Transaction) getSelections() []Selection {
	if final := t.GetFinalCall(); final != nil {
		return final.Selections
	}
	return nil
}

// checkChoices verifies the selections and the result bounds of each effect.
func (v *verifier) checkChoices() {
	for _, e := range v.effects {
		for key, minimum := range e.ResultMinimums {
			value := v.counters[key].byTimestamp.sumBelow(e.timestamp + 1)
			v.assertProperty(PropertyCounterBounds, value >= minimum, "%q is %d after %v, whose result_min is %d", key, value, e, minimum)
		}
		if e.Claim == nil {
			continue
		}
		selections := e.getSelections()
		isValid := e.Claim.Permits(selections) && v.areFaresExhausted(e.Claim.FareKeys[:slices.Index(e.Claim.FareKeys, selections[1].Key)], e.Claim.Count, e.timestamp)
		v.assertProperty(PropertySelections, isValid, "%v has the selections %v, which do not follow %+v or skip a fare", e, selections, e.Claim)
	}
}

func (v *verifier) areFaresExhausted(keys []string, count int, timestamp uint64) bool {
	return !slices.ContainsFunc(keys, func(key string) bool { return v.counters[key].byTimestamp.sumBelow(timestamp) >= int64(count) })
}

// hasNoCandidate reports whether the choice of claim that begins with key has failed at timestamp.
func (v *verifier) hasNoCandidate(claim *Claim, key string, timestamp uint64) bool {
	if key == claim.FareKeys[0] {
		return v.areFaresExhausted(claim.FareKeys, claim.Count, timestamp)
	}
	for _, coachKey := range claim.CoachKeys {
		freeCount := 0
		for seat := range SeatCount {
			deltas := map[string]int64{}
			AddBitDeltas(deltas, coachKey, claim.Mask, []int{seat}, 1)
			if freeCount++; v.hasWrongBit(deltas, coachKey, timestamp) {
				freeCount = 0
			}
			if freeCount == claim.Count {
				return false
			}
		}
	}
	return key == claim.CoachKeys[0]
}

// hasWrongBit reports whether deltas change a bit of coachKey to the value that it has at timestamp.
func (v *verifier) hasWrongBit(deltas map[string]int64, coachKey string, timestamp uint64) bool {
	for key, delta := range deltas {
		if strings.HasPrefix(key, coachKey+"#") && v.counters[key].byTimestamp.sumBelow(timestamp)+delta < 0 {
			return true
		}
	}
	return false
}
