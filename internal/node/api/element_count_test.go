package api

import (
	"errors"
	"strings"
	"testing"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/kv"
)

func repeatElement(element string, count int) string {
	return strings.Repeat(element+",", count-1) + element
}

func TestCodecsRejectExcessElementsBeforeDecoding(t *testing.T) {
	for data, expectedErr := range map[string]error{
		`{"requests":[` + repeatElement(`{}`, 80_000) + `]}`:                                                                        kv.ErrInvalid,
		`{"requests":[` + repeatElement(`{"operations":[`+repeatElement(`{}`, 4096)+`]}`, 20) + `]}`:                                kv.ErrInvalid,
		`{"requests":[` + repeatElement(`{"operations":[`+repeatElement(`{"delete":{"key":"k"}}`, 4096)+`]}`, 20) + `]}`:            nil,
		`{"requests":[` + repeatElement(`{"operations":[{"claim_bits":{"units":[`+repeatElement(`1,"2"`, 128)+`]}}]}`, 4096) + `]}`: nil,
		`{"requests":[{"operations":[{"claim_bits":{"units":[1],"keys":[` + repeatElement(`"1"`, 400_000) + `]}}]}]}`:               kv.ErrInvalid,
		`{"requests":[{"transaction_id":"\"` + strings.Repeat("{", 80_000) + `"}]}`:                                                 nil,
	} {
		if err := strictJSONCodec("json").Unmarshal([]byte(data), &puckettv1.CommitBatchRequest{}); !errors.Is(err, expectedErr) {
			t.Errorf("JSON %.50s: error %v, expected %v", data, err, expectedErr)
		}
	}
	for keyCount, expectedErr := range map[int]error{kv.MaxOperationCount: nil, 80_000: kv.ErrInvalid} {
		if err := (boundedProtoCodec{}).Unmarshal([]byte(strings.Repeat("\x0a\x01k", keyCount)), &puckettv1.ReadRequest{}); !errors.Is(err, expectedErr) {
			t.Errorf("protobuf with %d keys: error %v, expected %v", keyCount, err, expectedErr)
		}
	}
}
