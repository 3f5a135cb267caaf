package rowfile

import (
	"errors"
	"io"
	"math"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/kv"
)

func parseAll(text string, options Options) (operations []kv.Operation, err error) {
	reader, err := NewReader(strings.NewReader(text), options)
	for err == nil {
		var chunk Chunk
		if chunk, err = reader.ReadChunk(); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err == nil {
			err = reader.ParseChunk(chunk, func(_ int, operation kv.Operation) error {
				operations = append(operations, operation)
				return nil
			})
		}
	}
	return nil, err
}

func TestSpreadsheetFormsGiveTheSameRows(t *testing.T) {
	const clean = "key,counter,max,value\nw/zoë,1500,,\ns/1/2,7,500,\nnote,,,\"a, \"\"b\"\"\nc\"\n"
	expected := []kv.Operation{kv.PutCounter("w/zoë", 1500, 0, math.MaxInt64), kv.PutCounter("s/1/2", 7, 0, 500), kv.Put("note", []byte("a, \"b\"\nc"))}
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	forms := map[string]string{
		"clean":                 clean,
		"byte order mark, CRLF": "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"spaces after commas":   strings.NewReplacer(", ", ", ", ",", ", ").Replace(clean),
		"UTF-16":                utf16Text,
		"title and empty rows":  "Stock for 12\" tickets,,,\n,,,\n" + clean + ",,,\n\n",
		"semicolons":            "sep=;\n Key ;COUNTER;Max;Value;\n w/zoë ; 1500\ns/1/2;+7;500;;\nnote;;;\"a, \"\"b\"\"\nc\"",
		"renamed columns":       "Value\tnotes\tWallet\tbalance\tmax\n\tx\tw/zoë\t1500\t\n\t\ts/1/2\t7\t500\n\"a, \"\"b\"\"\nc\"\t\tnote\t\t\n",
	}
	options := Options{Format: FormatCSV, ChunkBytes: 1, Columns: map[string]string{"wallet": "key", "Balance": "counter", "notes": IgnoredColumn}}
	for name, text := range forms {
		if actual, err := parseAll(text, options); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: rows %v with error %v, expected %v", name, actual, err, expected)
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	cases := []struct {
		format         Format
		text, expected string
	}{
		{FormatCSV, "w/1,5\n", "no header"},
		{FormatCSV, "key,counter,mx\n", `line 1: column "mx"`},
		{FormatCSV, "key,counter\na,1\nb,1.000\n", `line 3: counter "1.000" is not a plain integer`},
		{FormatCSV, "key,counter\na,1.23E+15\n", "line 2: counter \"1.23E+15\" is not a plain integer"},
		{FormatCSV, "key,counter\na,1,000\n", "line 2: cell 3"},
		{FormatCSV, "key,counter\na,9223372036854775808\n", "line 2: counter \"9223372036854775808\" does not fit"},
		{FormatCSV, "key,counter\na,-1\n", "line 2: counter -1 of key \"a\" is outside min 0"},
		{FormatCSV, "key,counter\na,1\nTotal,1\n", `line 3: key "Total" looks like a row of sums`},
		{FormatCSV, "key,counter\na,\n", "line 2: key \"a\" has neither"},
		{FormatCSV, "key,value\na,\"1\n2\"\n,x\n", "line 4: invalid request: key is empty"},
		{FormatCSV, "key,value\na,\"open\nb,c\n", "line 2: extraneous or missing \""},
		{FormatCSV, "key,value\nzo\xeb,x\n", "line 2: the text is not UTF-8"},
		{FormatJSONLines, "\n{\"key\":\"a\",\"countr\":1}\n", "line 2: expected one JSON object"},
		{FormatJSONLines, `{"key":"a","counter":1.5}`, "line 1: counter \"1.5\""},
		{FormatJSONLines, `{"key":"a"}`, "line 1: key \"a\" has neither"},
		{FormatJSONLines, `{"key":"a","counter":1}{"key":"b"}`, "line 1: text follows"},
	}
	for _, c := range cases {
		for _, chunkBytes := range []int{1, 1000} {
			if _, err := parseAll(c.text, Options{Format: c.format, ChunkBytes: chunkBytes}); err == nil || !strings.Contains(err.Error(), c.expected) {
				t.Errorf("%q: error %v, expected %q", c.text, err, c.expected)
			}
		}
	}
}

func TestWrittenRowsArePrintableAndReadBack(t *testing.T) {
	text := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{"key", "Total", " a", "=1+1", "a\r\nb", "\x1b[2J", "\u009b", `"`, "a;b"}))
	rapid.Check(t, func(r *rapid.T) {
		operation := kv.Put(text.Filter(func(key string) bool { return kv.ValidateKey(key) == nil }).Draw(r, "key"), nil)
		if rapid.Bool().Draw(r, "is counter") {
			counter := rapid.Int64().Draw(r, "counter")
			operation = kv.PutCounter(operation.Key, counter, rapid.Int64Max(counter).Draw(r, "min"), rapid.Int64Min(counter).Draw(r, "max"))
		} else {
			operation.Value = append([]byte(text.Draw(r, "value")), rapid.SliceOfN(rapid.Byte(), 0, 1).Draw(r, "suffix")...)
		}
		entry := kv.Entry{Key: operation.Key}
		entry.Row.Apply(&operation, 1)
		for _, format := range []Format{FormatCSV, FormatJSONLines} {
			line := string(format.AppendLine(nil, &entry))
			if !utf8.ValidString(line) || strings.IndexFunc(line, isControlCharacter) != len(line)-1 {
				r.Fatalf("%s line %q is not printable", format, line)
			}
			if actual, err := parseAll(format.GetHeader()+line, Options{Format: format, ChunkBytes: 1}); err != nil || !reflect.DeepEqual(actual, []kv.Operation{operation}) {
				r.Fatalf("%s line %q gives %v with error %v, expected %v", format, line, actual, err, operation)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add("title\nkey;counter;value\na;1;\nb;;\"x\ny\"\n")
	f.Add(`{"key":"a","value_base64":"AA=="}`)
	f.Fuzz(func(t *testing.T, text string) {
		for _, format := range []Format{FormatCSV, FormatJSONLines} {
			whole, wholeErr := parseAll(text, Options{Format: format, ChunkBytes: len(text) + 1})
			split, splitErr := parseAll(text, Options{Format: format, ChunkBytes: 1})
			if (wholeErr == nil) != (splitErr == nil) || !reflect.DeepEqual(whole, split) {
				t.Fatalf("%s: one chunk gives %v (%v), and many give %v (%v)", format, whole, wholeErr, split, splitErr)
			}
			for index := range whole {
				if err := kv.ValidateOperations(whole[index : index+1]); err != nil {
					t.Fatalf("%s: parsed an invalid operation: %v", format, err)
				}
			}
		}
	})
}
