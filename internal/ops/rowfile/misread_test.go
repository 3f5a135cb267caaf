package rowfile

import (
	"reflect"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

func TestRepeatedHeaderIsSkippedInAnyForm(t *testing.T) {
	expected := []kv.Operation{kv.Put("w/a", []byte("x")), kv.Put("w/b", []byte("y"))}
	for _, header := range []string{"key,value", "\ufeffkey,value", "Key,Value", "key,value,", `"KEY","VALUE"`, "wallet,value"} {
		options := Options{Format: FormatCSV, Columns: map[string]string{"wallet": "key"}}
		if actual, err := parseAll("key,value\nw/a,x\n"+header+"\nw/b,y\n", options); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: rows %v with error %v, expected %v", header, actual, err, expected)
		}
	}
}

func TestMarkedKeyIsNoHeader(t *testing.T) {
	expected := []kv.Operation{kv.Put("Key", []byte("Value")), kv.Put("value", []byte("key"))}
	if actual, err := parseAll("key,value\n\"Key\",Value\n\"value\",key\n", Options{Format: FormatCSV}); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("rows %v with error %v, expected %v", actual, err, expected)
	}
}

func TestAmbiguousInputIsRefused(t *testing.T) {
	const utf16Header = "k\x00e\x00y\x00,\x00v\x00a\x00l\x00u\x00e\x00\n\x00"
	for _, c := range []struct {
		format         Format
		text, expected string
	}{
		{FormatCSV, "key,value\nw/a,x\nvalue,key\ny,w/b\n", "line 3: this is a header with other columns than that in line 1"},
		{FormatCSV, "key,value\nw/a,x\n\ufeffKey,counter\nw/b,5\n", "line 3: this is a header"},
		{FormatCSV, "key,value,notes\nw/a,x\ry\n", "line 2: a carriage return is outside quotes"},
		{FormatCSV, "\xff\xfe" + utf16Header + "a\x00,\x00\x00\xd8\n\x00", "line 2: the text is not utf-16le"},
		{FormatJSONLines, `{"key":"a","counter":1,"counter":2}`, `line 1: field "counter" appears twice`},
		{FormatJSONLines, `{"key":"a","counter":1,"K\u0045Y":"b"}`, `line 1: field "KEY" appears twice`},
	} {
		if _, err := parseAll(c.text, Options{Format: c.format}); err == nil || !strings.HasPrefix(err.Error(), c.expected) {
			t.Errorf("%q: error %v, expected %q", c.text, err, c.expected)
		}
	}
}

func TestLineEndingsAndByteOrderMarksAreNoData(t *testing.T) {
	expected := []kv.Operation{kv.Put("w/a", []byte("x")), kv.Put("w/b", []byte("y\r\r\n\ufeffz"))}
	for format, text := range map[Format]string{
		FormatCSV:       "key,value\r\r\n\ufeffw/a,x\r\r\nw/b,\"y\r\r\n\ufeffz\"\r\r\n",
		FormatJSONLines: `{"key":"w/a","value":"x"}` + "\r\r\n\ufeff" + `{"key":"w/b","value":"y\r\r\n\ufeffz"}`,
	} {
		if actual, err := parseAll(text, Options{Format: format}); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: rows %v with error %v, expected %v", text, actual, err, expected)
		}
	}
}

func TestTruncatedExportGivesNoOtherRow(t *testing.T) {
	for _, writer := range []Writer{{FormatCSV, ','}, {FormatCSV, ';'}, {Format: FormatJSONLines}} {
		for _, operation := range []kv.Operation{
			kv.PutCounter("w/a", 12_345_678, -50, 99_999_999), kv.Put("w/a", []byte("two words")), kv.Put("=key", []byte("\x00 binary value")),
		} {
			entry := kv.Entry{Key: operation.Key}
			entry.Row.Apply(&operation, 1)
			line := string(writer.AppendLine(nil, &entry))
			for length := 1; length < len(line); length++ {
				actual, err := parseAll(writer.GetHeader()+line[:length], Options{Format: writer.Format})
				if err == nil && !reflect.DeepEqual(actual, []kv.Operation{operation}) {
					t.Errorf("%q gives %v, expected an error or %v", line[:length], actual, operation)
				}
			}
		}
	}
}
