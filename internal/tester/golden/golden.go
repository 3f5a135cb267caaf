// Package golden keeps the encodings of released versions from changing.
//
// Each version of a format or protocol has a file testdata/FAMILY-VERSION.golden. A line has a sample's name, its bytes,
// and their meaning. Every later build must decode those bytes to that meaning, and encode it to those bytes.
// The file of the build's own version must also have exactly the build's samples.
package golden

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

var rewritesFile = flag.Bool("update-golden", false, "rewrite the golden file of a version that is not released")

// Family is a format or protocol with versions of its own.
type Family struct {
	Name string
	// LastReleasedVersion and the versions before it are frozen. A release raises it to the version of its build.
	LastReleasedVersion int
}

// The families.
var (
	Format         = Family{Name: "format", LastReleasedVersion: 6}
	NodeProtocol   = Family{Name: "node-protocol", LastReleasedVersion: 6}
	ClientProtocol = Family{Name: "client-protocol", LastReleasedVersion: 1}
	// ShardMessages and ReplicaMessages have the versions of Format.
	ShardMessages   = Family{Name: "shard-messages", LastReleasedVersion: Format.LastReleasedVersion}
	ReplicaMessages = Family{Name: "replica-messages", LastReleasedVersion: Format.LastReleasedVersion}
)

// Decoder returns the meaning of encoded, and the encoding of that meaning.
type Decoder func(encoded []byte) (value any, reencoded []byte, err error)

// Suite has the samples of a build, and the decoders for those of all builds.
type Suite struct {
	decoders map[string]Decoder
	lines    []line
}

// line is a sample. Its name is that of its type, a slash, and a label.
type line struct {
	name    string
	encoded []byte
}

// AddDecoder registers a type, and returns the function that adds a sample of it.
func (s *Suite) AddDecoder(typeName string, decoder Decoder) (addSample func(label any, encoded []byte)) {
	if s.decoders == nil {
		s.decoders = map[string]Decoder{}
	}
	s.decoders[typeName] = decoder
	return func(label any, encoded []byte) {
		s.lines = append(s.lines, line{name: fmt.Sprint(typeName, "/", label), encoded: encoded})
	}
}

// AddType registers a type of package codec's style, with its samples.
func AddType[T any](s *Suite, typeName string, appendValue func([]byte, *T) []byte, readValue func(*codec.Reader, *T), samples ...T) {
	addSample := s.AddDecoder(typeName, func(encoded []byte) (any, []byte, error) {
		var value T
		r := codec.NewReader(encoded)
		readValue(&r, &value)
		return value, appendValue(nil, &value), r.Finish()
	})
	for index := range samples {
		addSample(index, appendValue(nil, &samples[index]))
	}
}

// CheckFiles compares the suite with all files of family. version is that of the build.
func (s *Suite) CheckFiles(t *testing.T, family Family, version int) {
	t.Helper()
	s.checkOwnFile(t, family, version)
	paths, _ := filepath.Glob("testdata/" + family.Name + "-*.golden") // The pattern is well-formed.
	for _, path := range paths {
		s.checkFile(t, path)
	}
}

// checkOwnFile requires the file of version to have exactly the samples of the suite.
func (s *Suite) checkOwnFile(t *testing.T, family Family, version int) {
	t.Helper()
	var expected strings.Builder
	for _, sample := range s.lines {
		expected.WriteString(s.formatLine(sample))
	}
	if strings.Contains(expected.String(), "\tERROR: ") {
		t.Fatalf("a sample fails its round trip:\n%s", &expected)
	}
	ownPath := fmt.Sprintf("testdata/%s-%d.golden", family.Name, version)
	advice := "if the change is intended, run this test with -update-golden"
	if version <= family.LastReleasedVersion {
		advice = "that version is released, so the change needs a new one"
	} else if *rewritesFile {
		if err := os.WriteFile(ownPath, []byte(expected.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := os.ReadFile(ownPath); string(actual) != expected.String() {
		t.Errorf("the samples differ from %s (read error: %v); %s", ownPath, err, advice)
	}
}

func (s *Suite) checkFile(t *testing.T, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for expected := range strings.Lines(string(content)) {
		name, rest, _ := strings.Cut(expected, "\t")
		hexText, _, _ := strings.Cut(rest, "\t")
		encoded, err := hex.DecodeString(hexText)
		if actual := s.formatLine(line{name: name, encoded: encoded}); err != nil || actual != expected {
			t.Errorf("%s has\n%sbut this build gives\n%s", path, expected, actual)
		}
	}
}

func (s *Suite) formatLine(sample line) string {
	typeName, _, _ := strings.Cut(sample.name, "/")
	meaning := "ERROR: no decoder"
	if decoder := s.decoders[typeName]; decoder != nil {
		switch value, reencoded, err := decoder(sample.encoded); {
		case err != nil:
			meaning = "ERROR: " + err.Error()
		case !bytes.Equal(reencoded, sample.encoded):
			meaning = fmt.Sprintf("ERROR: encoded again as %x", reencoded)
		default:
			meaning = describeValue(reflect.ValueOf(value))
		}
	}
	return fmt.Sprintf("%s\t%x\t%s\n", sample.name, sample.encoded, meaning)
}

// describeValue omits the fields that are zero or empty, so that a later version can add one.
func describeValue(value reflect.Value) string {
	if value.CanInterface() {
		if stringer, isStringer := reflect.TypeAssert[fmt.Stringer](value); isStringer {
			return stringer.String()
		}
	}
	var parts []string
	switch kind := value.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		return describeValue(value.Elem())
	case kind == reflect.String || kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return fmt.Sprintf("%+q", value)
	case kind == reflect.Slice || kind == reflect.Array:
		for index := range value.Len() {
			parts = append(parts, describeValue(value.Index(index)))
		}
		return "[" + strings.Join(parts, " ") + "]"
	case kind == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if !fieldValue.IsZero() && (fieldValue.Kind() != reflect.Slice || fieldValue.Len() > 0) {
				parts = append(parts, field.Name+":"+describeValue(fieldValue))
			}
		}
		return "{" + strings.Join(parts, " ") + "}"
	}
	return fmt.Sprint(value)
}
