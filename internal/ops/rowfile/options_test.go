package rowfile

import (
	"fmt"
	"math"
	"math/big"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/puckett-rail/puckett/kv"
)

func expectParseError(t *testing.T, text string, options Options, expected string) {
	t.Helper()
	if _, err := parseAll(text, options); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%q with %+v: error %v, expected %q", text, options, err, expected)
	}
}

func TestOptionsReadAGermanSpreadsheet(t *testing.T) {
	const text = "Guthaben\r\nRegion;Kunde;Betrag;max\r\nK\xf6ln; 007 ;1.234,5;2.000\r\nBonn;\"=\"\"08\"\"\";0,07\r\n"
	options := Options{
		Format: FormatCSV, Encoding: "windows-1252", KeyTemplate: "w/{${kunde}}/${Region}", Columns: map[string]string{"Betrag": "counter"},
		Numbers: NumberFormat{DecimalSeparator: ",", ThousandsSeparator: ".", Decimals: 2},
	}
	expected := []kv.Operation{kv.PutCounter("w/{007}/Köln", 123450, 0, 200000), kv.PutCounter("w/{08}/Bonn", 7, 0, math.MaxInt64)}
	if actual, err := parseAll(text, options); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("rows %v with error %v, expected %v", actual, err, expected)
	}
}

func TestRemarksAreSkipped(t *testing.T) {
	expected := []kv.Operation{kv.PutCounter("w/a", 1250, 0, math.MaxInt64)}
	for _, c := range []struct {
		format                      Format
		text, column, expectedError string
	}{
		{FormatCSV, "key,counter,My notes,Remarks\nw/a,1250.0,checked,twice\n", "my notes", `--column "My notes=ignore"`},
		{FormatCSV, "key,counter\nw/a,1250,checked\n", "3", "--column 3=ignore"},
		{FormatCSV, ",key,counter\n0,w/a,1250\n", "1", "--column 1=ignore"},
		{FormatJSONLines, `{"key":"w/a","counter":1250.0,"Note":{"by":"x"}}`, "note", `unknown field "Note"`},
	} {
		expectParseError(t, c.text, Options{Format: c.format}, c.expectedError)
		actual, err := parseAll(c.text, Options{Format: c.format, Columns: map[string]string{c.column: IgnoredColumn}})
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: rows %v with error %v, expected %v", c.text, actual, err, expected)
		}
	}
	renaming := Options{Format: FormatJSONLines, Columns: map[string]string{"balance": "counter"}}
	expectParseError(t, `{"key":"w/a","counter":1,"balance":2}`, renaming, `field "counter" appears twice`)
}

func TestEncodingIsNeitherDetectedNorRepaired(t *testing.T) {
	for _, policy := range []unicode.BOMPolicy{unicode.UseBOM, unicode.IgnoreBOM} {
		text, _ := unicode.UTF16(unicode.BigEndian, policy).NewEncoder().String("key,value\né,ü\n")
		if actual, err := parseAll(text, Options{Format: FormatCSV, Encoding: "utf-16be"}); err != nil || len(actual) != 1 || actual[0].Key != "é" {
			t.Errorf("rows %v with error %v, expected the key é", actual, err)
		}
	}
	expectParseError(t, "key,value\na,\x81\x20\n", Options{Format: FormatCSV, Encoding: "shift_jis"}, "line 2: the text is not shift_jis")
	expectParseError(t, "key,value\n", Options{Format: FormatCSV, Encoding: "auto"}, `the encoding is "auto"`)
}

func TestKeyTemplateErrors(t *testing.T) {
	for _, c := range []struct{ template, text, expected string }{
		{"w/", "", "single quotes"},
		{"w/${a}/${b", "", "single quotes"},
		{"w/${a}/${b}", "a,counter\n", `no header with the key template's columns ["a" "b"]`},
		{"w/${a}", "a,key,counter\n", `column "key" and the key template both`},
		{"w/${a}", "a,A,counter\n", `column "A" is not one of`},
		{"w/${a}/${b}", "counter,a,b\n1,x\n", `line 2: column "b" is empty`},
		{"w/${a}", "a,counter\n1.23457E+15,1\n", "a spreadsheet has rounded"},
		{"w/${key}", "key,counter\nalice,1\nbob,2\nTotal,3\n", `line 4: key "Total" has 3 and the name`},
	} {
		expectParseError(t, c.text, Options{Format: FormatCSV, KeyTemplate: c.template}, c.expected)
	}
	expectParseError(t, "", Options{Format: FormatJSONLines, KeyTemplate: "${a}"}, "only to CSV")
}

func TestNumbersAreExactOrRefused(t *testing.T) {
	english, french := NumberFormat{".", ",", 2}, NumberFormat{",", " ", 0}
	for _, c := range []struct {
		format         NumberFormat
		text, expected string
	}{
		{english, "1,234.5", "123450"}, {english, "-0.07", "-7"}, {english, "+12", "1200"}, {english, "12,34,567.000", "123456700"},
		{english, "92233720368547758.07", "9223372036854775807"}, {english, "92233720368547758.08", "does not fit"},
		{english, "1.005", "has 3 decimals"}, {english, "12,50", "is not a number"}, {english, "0,125", "is not a number"},
		{english, "1.234,50", "is not a number"}, {english, "1e3", "is not a number"}, {english, "$5", "is not a number"},
		{french, "1\u202f234\u00a0567,00", "1234567"}, {french, "12,5", "has 1 decimals"},
		{NumberFormat{}, "1250.0", "1250"}, {NumberFormat{}, "-7,00", "-7"}, {NumberFormat{}, "3.000000", "3"}, {NumberFormat{}, "1,000", "is not a plain"},
		{NumberFormat{}, "12.50", "is not a plain"}, {NumberFormat{}, "1,000.0", "is not a plain"}, {NumberFormat{}, "9007199254740992.0", "is not a plain"},
		{NumberFormat{Decimals: 2}, "1.50", "is not a number"},
		{NumberFormat{".", ".", 0}, "1", "the decimal and the thousands separator are both"},
		{NumberFormat{"1", "", 0}, "1", "the decimal separator is"}, {NumberFormat{Decimals: 19}, "1", "the number of decimals is 19"},
	} {
		var number int64
		parser, err := newNumberParser(c.format)
		if err == nil {
			number, err = parser.parseNumber(c.text)
		}
		if err == nil && fmt.Sprint(number) != c.expected || err != nil && !strings.HasPrefix(err.Error(), c.expected) {
			t.Errorf("%q with %+v: %d and error %v, expected %s", c.text, c.format, number, err, c.expected)
		}
	}
}

func FuzzParseNumber(f *testing.F) {
	f.Add("-1.234,50", uint8(2))
	f.Fuzz(func(t *testing.T, text string, decimals uint8) {
		parser, err := newNumberParser(NumberFormat{",", ".", int(decimals) % (maxDecimals + 1)})
		if err != nil {
			t.Fatal(err)
		}
		if number, err := parser.parseNumber(text); err == nil {
			expected, isValid := new(big.Rat).SetString(fmt.Sprint(strings.NewReplacer(".", "", ",", ".").Replace(text), "e", parser.Decimals))
			if !isValid || expected.Cmp(big.NewRat(number, 1)) != 0 {
				t.Errorf("%q with %d decimals gives %d, expected %v", text, parser.Decimals, number, expected)
			}
		}
	})
}

func FuzzParseKeyTemplate(f *testing.F) {
	f.Add("${a}/{${b}}$")
	f.Fuzz(func(t *testing.T, text string) {
		if template, err := parseKeyTemplate(text); template != nil && err == nil {
			if actual := template.buildKey(placeholderPattern.FindAllString(text, -1)); actual != text {
				t.Errorf("%q with its own placeholders gives %q", text, actual)
			}
		}
	})
}

func TestExportedCellsStayTextInASpreadsheet(t *testing.T) {
	for value, expectedCells := range map[string]string{
		"Zoë":                    `Zoë,,`,
		`{"a":[1,-2]}`:           `"{""a"":[1,-2]}",,`,
		"a;b":                    `"a;b",,`,
		"00123":                  `"=""00123""",,`,
		"12/3":                   `"=""12/3""",,`,
		"True":                   `"=""True""",,`,
		"SEPT2":                  `"=""SEPT2""",,`,
		"#N/A":                   `"=""#N/A""",,`,
		"=1+1":                   `,,PTErMQ==`,
		"a;=1":                   `,,YTs9MQ==`,
		"\xf8\x00\x00":           `,,base64:+AAA`,
		strings.Repeat("1", 258): `,,` + strings.Repeat("MTEx", 86),
	} {
		entry := kv.Entry{Key: "w/a", Row: kv.Row{Kind: kv.RowBytes, Value: []byte(value)}}
		if actual, expected := string(Writer{Format: FormatCSV}.AppendLine(nil, &entry)), "w/a,,,,"+expectedCells+"\n"; actual != expected {
			t.Errorf("the line of %q is %q, expected %q", value, actual, expected)
		}
	}
	writer := Writer{FormatCSV, ';'}
	entry := kv.Entry{Key: "1/2", Row: kv.Row{Kind: kv.RowCounter, Counter: 1e15 - 1, Min: -5, Max: 1e15 + 1}}
	const expected = "\ufeffkey;counter;min;max;value;key_base64;value_base64\n" + `"=""1/2""";999999999999999;-5;"=""1000000000000001""";;;` + "\n"
	if actual := string(writer.AppendLine([]byte(writer.GetHeader()), &entry)); actual != expected {
		t.Errorf("the file is %q, expected %q", actual, expected)
	}
}
