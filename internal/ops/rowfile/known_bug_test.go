package rowfile

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func TestKnownIssueExportTruncatedAtALineBreakIsAccepted(t *testing.T) {
	writer, options := Writer{FormatCSV, ','}, Options{Format: FormatCSV}
	formatLine := func(key string) string {
		return string(writer.AppendLine(nil, &kv.Entry{Key: key, Row: kv.Row{Kind: kv.RowBytes, Value: []byte("value")}}))
	}
	truncated := writer.GetHeader() + formatLine("w/a")
	if operations, err := parseAll(truncated+formatLine("w/b"), options); err != nil || len(operations) != 2 {
		t.Fatalf("the complete export has %d rows and the error %v, expected 2 rows", len(operations), err)
	}
	var violation error
	if operations, err := parseAll(truncated, options); err == nil {
		violation = fmt.Errorf("%d of 2 rows were accepted, expected an error", len(operations))
	}
	knownbug.ExpectFailure(t, "A file truncated at a line break is imported", violation)
}
