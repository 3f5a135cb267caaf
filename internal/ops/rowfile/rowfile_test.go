package rowfile

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func parseAll(text string, options Options) (operations []kv.Operation, err error) {
	reader, err := NewReader(strings.NewReader(text), options)
	var totals TotalDetector
	for err == nil {
		var chunk Chunk
		if chunk, err = reader.ReadChunk(); errors.Is(err, io.EOF) {
			if err = totals.CheckEnd(); err == nil {
				return operations, nil
			}
		} else if err == nil {
			err = reader.ParseChunk(chunk, func(record *Record) error {
				operations = append(operations, record.Operation)
				return totals.CheckRecord(record)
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
		"byte order mark, CRLF": "\ufeff" + strings.NewReplacer("\nc", "\nc", "\n", "\r\n").Replace(clean),
		"CR CR LF":              strings.NewReplacer("\nc", "\nc", "\n", "\r\r\n").Replace(clean),
		"concatenated parts":    strings.NewReplacer("\nw", "\n\ufeffw", "\nnote", "\n\ufeff\"note\"").Replace(clean),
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
		{FormatCSV, "key,counter\n1.23457E+15,1\n", `line 2: key "1.23457E+15" is a number that a spreadsheet has rounded`},
		{FormatCSV, "key;counter\n1,23457E+15;1\n", `line 2: key "1,23457E+15" is a number`},
		{FormatCSV, "key,counter\n\"1e+15\",1\n", `line 2: key "1e+15" is a number`},
		{FormatJSONLines, `{"key":"a","value":"\ud83d\ude00\\ud83d\ud83d"}`, `line 1: a \u escape is an unpaired surrogate`},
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

func TestTotalsAreFoundByLabelOrByALargeSum(t *testing.T) {
	// Each text follows the header key;counter;value. An empty expectation means that it is data.
	const wallets = "w/a;1000\nw/b;2500\nw/c;700\n"
	for text, expected := range map[string]string{
		"w/a;100\nw/b;250\nSumme;350\n":                       `line 4: key "Summe" has 350 and the name of a total`,
		"alice;100\nbob;250\n\n合計;350\n":                      `line 5: key "合計"`,
		"1001;100\n1002;250\nTotal 2027;350\n":                `line 4: key "Total 2027"`,
		"w/a;;100\nnote;;text\nw/b;;250\nИтого;;350\n":        `line 5: key "Итого"`,
		"zoe;7\n;\nalice;100\nbob;250\nSubtotal;350\nyan;9\n": `line 6: key "Subtotal"`,
		"w/a;100\nw/b;250\ntotal;7\n":                         `line 4: key "total" has 7 and the name of a total`,
		"w/a;100\nGrand\u00a0Sub-total(EUR);7\n":              `line 3: key "Grand`,
		"w/a;100\nNorth Total:;7\nw/b;250\n":                  `line 3: key "North Total:"`,
		wallets + "Kaikki:;4200\n":                            `line 5: key "Kaikki:" has 4200, the sum of all rows above`,
		wallets + "\"Suma; netto\";4200\nnote;;text\n":        `line 5: key "Suma; netto"`,
		wallets + "w/d;4200\n":                                "",
		wallets + "\"carol\";4200\n":                          "",
		wallets + "carol;4200\nw/d;1\n":                       `line 5: key "carol" has 4200, the sum`,
		"alice;1000\nbob;2000\ncarol;3000\n":                  "",
		"day;40\nsingle;2\ndouble;3\nbicycle;5\nwindow;50\n":  "",
		"w/a;0\nw/b;0\nw/c;0\nrevenue;0\n":                    "",
		"w/a;100\n\"total\";7\nw/total;8\ntotal_sales;9\n":    "",
	} {
		_, err := parseAll("key;counter;value\n"+text, Options{Format: FormatCSV, ChunkBytes: 1})
		if (err == nil) != (expected == "") || err != nil && !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", text, err, expected)
		}
	}
	_, err := parseAll("\"key\",\"counter\"\n\"a\",1\n\"b\",2\n\"Summe\",3\n", Options{Format: FormatCSV})
	if _, isTotal := errors.AsType[*TotalError](err); !isTotal {
		t.Errorf("file that quotes all text: error %v, expected a TotalError", err)
	}
}

func TestStaleTotalWithNonEnglishLabelIsRefused(t *testing.T) {
	for _, label := range []string{"Summe", "Итого", "合計", "Totaal:", "Razem 2027", "합계", "TOPLAM"} {
		for _, layout := range []string{
			"w/a,1000\nw/b,2500\nw/c,700\nLABEL,3500\n",
			"w/a,1000\nw/b,2500\nw/c,700\nw/d,90\nLABEL,4200\nLiczba,3\n",
			"LABEL,5000\n1001,1000\n1002,2500\n",
			"ann@example.org,10\nbo@example.org,25\n\nLABEL,36\nrevenue,0\n",
			"n1,10\nn2,20\nLABEL,31\ns1,10\ns2,30\nSouth LABEL,42\n",
		} {
			text := strings.ReplaceAll(layout, "LABEL", label)
			_, err := parseAll("key,counter\n"+text, Options{Format: FormatCSV})
			if total, isTotal := errors.AsType[*TotalError](err); !isTotal || !strings.HasSuffix(total.Key, label) {
				t.Errorf("%q: error %v, expected a TotalError for %q", text, err, label)
			}
		}
	}
}

func TestExactSumIsRefusedAtAnyPosition(t *testing.T) {
	const rows = "Alice,1000\nBob,2500\nCarol,700\n"
	for _, text := range []string{rows + "All,4200\nCount,3\n", "All,4200\n" + rows, rows + "All,4200\nDave,5\nEve,7\nSouth,12\n"} {
		_, err := parseAll("key,counter\n"+text, Options{Format: FormatCSV})
		if total, isTotal := errors.AsType[*TotalError](err); !isTotal || total.Key != "All" {
			t.Errorf("%q: error %v, expected a TotalError for All", text, err)
		}
	}
}

func TestRandomKeysAreNoStaleTotals(t *testing.T) {
	const upperCase, lowerCase, digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "abcdefghijklmnopqrstuvwxyz", "0123456789"
	random := rand.New(rand.NewPCG(1, 1))
	for _, alphabet := range []string{upperCase + lowerCase + digits, upperCase, lowerCase + digits} {
		for range 300 {
			var text strings.Builder
			for range 20 {
				for range 3 + random.IntN(6) {
					text.WriteByte(alphabet[random.IntN(len(alphabet))])
				}
				fmt.Fprintf(&text, ",%d\n", random.IntN(100000))
			}
			if _, err := parseAll("key,counter\n"+text.String(), Options{Format: FormatCSV}); err != nil {
				t.Errorf("%q: %v", text.String(), err)
			}
		}
	}
}

func TestTextKeysThatAreDataAreAccepted(t *testing.T) {
	for _, text := range []string{
		"w/a,100\nw/b,250\nversion,3\n",
		"ann,0\nbo,0\ncy,5000\ndee,5000\neve,700\nfay,20\n",
		"w/a,100\nw/b,100\nalice,100\n",
		"w/a,100\nw/b,250\nbank,1000000\n",
		"w/a,100\nw/b,250\n\"revenue\",300\n",
		"w/a,100\nw/b,250\nalice,300\nbob,310\n",
		"w/a,1\nw/b,2\nw/c,3\nw/d,4\nTrain 1,6\nTrain 2,7\n",
		"X4B7QP,100\n9KD2LM,250\nQWZRTP,300\n",
		"QWZRTP,300\nX4B7QP,100\n9KD2LM,250\n",
		"ann1,10\nbo7,10\ncy3,10\ndee5,10\nalice,15\nbob,5\n",
		"AMS,100\nBER,100\nHAM,100\nMUC,100\nKOLN,101\n",
		"w/a,100\nw/b,100\nw/c,100\nbank,101\n",
		"john.doe,100\njohn.roe,250\nmary.poe,300\n",
	} {
		if _, err := parseAll("key,counter\n"+text, Options{Format: FormatCSV}); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestStaleTotalAmongNamesIsRefused(t *testing.T) {
	const rows = "key,counter\nAlice,1000\nBob,2500\nCarol,700\n"
	if _, err := parseAll(rows+"Summe,3500\n", Options{Format: FormatCSV}); err == nil || !strings.Contains(err.Error(), "the name of a total") {
		t.Errorf("error %v, expected a TotalError for the label", err)
	}
	var violation error
	if operations, err := parseAll(rows+"Suma,3500\n", Options{Format: FormatCSV}); err == nil {
		violation = fmt.Errorf("%d rows were accepted, expected a TotalError", len(operations))
	}
	knownbug.ExpectFailure(t, "A stale total that looks like data is imported", violation)
}

func TestRowsAboveTheHeaderAreRefused(t *testing.T) {
	for title, isRow := range map[string]bool{
		"acct/7,100": true, "Alice,100": true, "acct/7,12.5": true, "Alice,,text": true,
		"Wallets": false, "Wallets,,": false, "Exported,2027-01-08": false, "exports/wallets.csv, ,": false,
	} {
		_, err := parseAll("\n"+title+"\nkey,counter,value\nw/a,1\n", Options{Format: FormatCSV})
		if (err != nil) != isRow || isRow && !strings.HasPrefix(err.Error(), "line 2: a row precedes the header in line 3") {
			t.Errorf("%q: error %v, expected a refusal: %v", title, err, isRow)
		}
	}
}

func TestQuotedFieldsAreReadByteForByte(t *testing.T) {
	text := rapid.StringOfN(rapid.SampledFrom([]rune("a ,\"\r\n\té")), 0, 8, -1)
	rapid.Check(t, func(r *rapid.T) {
		lineEnd := rapid.SampledFrom([]string{"\n", "\r\n"}).Draw(r, "line end")
		file := []byte("key,value")
		var expected []kv.Operation
		for range rapid.IntRange(1, 3).Draw(r, "row count") {
			key, value := text.Draw(r, "key prefix")+"k"+text.Draw(r, "key suffix"), text.Draw(r, "value")
			file = appendCell(append(appendCell(append(file, lineEnd...), key, true), ','), value, true)
			expected = append(expected, kv.Put(key, []byte(value)))
		}
		options := Options{Format: FormatCSV, ChunkBytes: rapid.IntRange(1, 50).Draw(r, "chunk bytes")}
		if actual, err := parseAll(string(file), options); err != nil || !reflect.DeepEqual(actual, expected) {
			r.Fatalf("%q gives %v with error %v, expected %v", file, actual, err, expected)
		}
	})
}

func TestJSONIntegersSurviveFloatingPoint(t *testing.T) {
	entry := kv.Entry{Key: "k", Row: kv.Row{Kind: kv.RowCounter, Counter: 1<<53 - 1, Min: -1 << 53, Max: 1<<53 + 1}}
	const expected = `{"key":"k","counter":9007199254740991,"min":"-9007199254740992","max":"9007199254740993"}` + "\n"
	if actual := string(Writer{Format: FormatJSONLines}.AppendLine(nil, &entry)); actual != expected {
		t.Errorf("line is %s, expected %s", actual, expected)
	}
}

// drawOperation favors small counters, so that a row often has the sum of others.
func drawOperation(r *rapid.T) kv.Operation {
	text := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{
		"key", "Total", " a", "=1+1", "a\r\nb", "\x1b[2J", "\u009b", `"`, "a;b", "a,b", "w/a", "w/a,b", "1.23457E+15", "1", "2", `\ud800`,
		`="a"`, "007", " 7 ", "12/3", "TRUE", "base64:AA==", "\ufeffa", "w/a;b", strings.Repeat("1", 256),
	}))
	key := text.Filter(func(key string) bool { return kv.ValidateKey(key) == nil }).Draw(r, "key")
	if rapid.Bool().Draw(r, "is counter") {
		counter := rapid.OneOf(rapid.Int64Range(1, 3), rapid.Int64()).Draw(r, "counter")
		return kv.PutCounter(key, counter, rapid.Int64Max(counter).Draw(r, "min"), rapid.Int64Min(counter).Draw(r, "max"))
	}
	return kv.Put(key, append([]byte(text.Draw(r, "value")), rapid.SliceOfN(rapid.Byte(), 0, 1).Draw(r, "suffix")...))
}

func TestWrittenRowsArePrintableAndReadBack(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		operations := rapid.SliceOfN(rapid.Custom(drawOperation), 1, 6).Draw(r, "operations")
		for _, writer := range []Writer{{FormatCSV, ','}, {FormatCSV, ';'}, {Format: FormatJSONLines}} {
			format, file := writer.Format, writer.GetHeader()
			for _, operation := range operations {
				entry := kv.Entry{Key: operation.Key}
				entry.Row.Apply(&operation, 1)
				line := string(writer.AppendLine(nil, &entry))
				if !utf8.ValidString(line) || strings.IndexFunc(line, isControlCharacter) != len(line)-1 {
					r.Fatalf("%s line %q is not printable", format, line)
				}
				file += line
			}
			if actual, err := parseAll(file, Options{Format: format, ChunkBytes: 1}); err != nil || !reflect.DeepEqual(actual, operations) {
				r.Fatalf("%s file %q gives %v with error %v, expected %v", format, file, actual, err, operations)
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
