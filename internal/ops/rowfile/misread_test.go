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
		{FormatCSV, "\xff\xfe" + utf16Header + "a\x00,\x00\x00\xd8\n\x00", "line 2: the text is not utf-16le"},
		{FormatJSONLines, `{"key":"a","counter":1,"counter":2}`, `line 1: field "counter" appears twice`},
		{FormatJSONLines, `{"key":"a","counter":1,"K\u0045Y":"b"}`, `line 1: field "KEY" appears twice`},
	} {
		if _, err := parseAll(c.text, Options{Format: c.format}); err == nil || !strings.HasPrefix(err.Error(), c.expected) {
			t.Errorf("%q: error %v, expected %q", c.text, err, c.expected)
		}
	}
}
