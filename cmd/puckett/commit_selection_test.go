package main

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

func TestParseSelectionOperations(t *testing.T) {
	for text, expected := range map[string][]kv.Operation{
		`claim_bits {t}a,"{t}b,c" 16 0b1110 2 4`:           {kv.ClaimBits([]string{"{t}a", "{t}b,c"}, 16, 14, 2, 4)},
		`claim_units k 8 0x0f 3,1 release_bits k 64 255 0`: {kv.ClaimUnits("k", 8, 15, []int{3, 1}), kv.ReleaseBits("k", 64, 255, []int{0})},
		`add_first {t}a,{t}b -1 put_zeros z 2`:             {kv.AddFirst([]string{"{t}a", "{t}b"}, -1), kv.Put("z", []byte{0, 0})},
		`add k 1 result_max 5 result_min -2 put held held held hold 1s`: {
			kv.Add("k", 1).WithResultMin(-2).WithResultMax(5), kv.PutHeld("held", []byte("held")), kv.Hold(time.Second),
		},
	} {
		if actual, err := parseOperations(strings.Fields(text)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s gives %+v and the error %v, expected %+v", text, actual, err, expected)
		}
	}
	for text, expected := range map[string]string{
		`claim_bits k 8 0110 1 0`:           `MASK is "0110"`,
		`claim_bits k 8 -1 1 0`:             `MASK is "-1"`,
		`claim_bits k" 8 1 1 0`:             `KEYS is`,
		`claim_units k 8 1 1-4`:             `UNITS is "1-4"`,
		`put_zeros k -1`:                    `BYTE_COUNT is "-1"`,
		`add k 1 held`:                      `held follows add`,
		`put k v result_max 1`:              `result_max follows put`,
		`add k 1 result_min 1 result_min 2`: `result_min occurs twice`,
		`delete k with_selections`:          `with_selections follows delete`,
		`add k 1 result_min`:                `result_min has no argument`,
	} {
		if _, err := parseOperations(strings.Fields(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected %s", text, err, expected)
		}
	}
}

func TestPrintSelections(t *testing.T) {
	selections := []kv.Selection{{OperationIndex: 0, Key: "c", Units: []int{4, 5}}, {OperationIndex: 1, Key: "f"}}
	const selectionsJSON = `"selections":[{"operation_index":0,"key":"c","units":[4,5]},{"operation_index":1,"key":"f","units":[]}],"commit_time":"2027-01-02T03:04:05.006Z"}` + "\n"
	commitTime := time.Date(2027, 1, 2, 3, 4, 5, 6e6, time.UTC)
	batch := &kv.FeedBatch{Transactions: []kv.FeedTransaction{{
		TransactionID: "t", Timestamp: 7, Selections: selections, CommitTime: commitTime,
		Operations: []kv.Operation{kv.ClaimUnits("c", 16, 14, []int{4, 5}), kv.Add("f", -2).WithResultMin(3), kv.PutHeld("p", []byte("v"))},
	}}}
	for isJSON, expected := range map[bool]string{
		false: "committed id=t timestamp=7\nselection operation_index=0 key=c units=4,5\nselection operation_index=1 key=f\n" +
			"id=t timestamp=7\tclaim_bits c 16 0xe 4,5\tadd f -2\tput p \"v\" held\n",
		true: `{"transaction_id":"t","status":"committed","duplicate":false,"timestamp":7,` + selectionsJSON +
			`{"transaction_id":"t","timestamp":7,"operations":[{"kind":"claim_bits","key":"c","unit_bits":16,"mask":14,"units":[4,5]},` +
			`{"kind":"add","key":"f","delta":-2,"result_min":3},{"kind":"put","key":"p","value":"v","held":true}],` + selectionsJSON,
	} {
		var output strings.Builder
		err := printOutcome(&output, "t", kv.Outcome{Status: kv.StatusCommitted, Timestamp: 7, Selections: selections, CommitTime: commitTime}, isJSON)
		if actual := output.String() + string(appendFeedBatch(nil, batch, isJSON, false)); err != nil || actual != expected {
			t.Errorf("the output is\n%s with the error %v, expected\n%s", actual, err, expected)
		}
	}
}
