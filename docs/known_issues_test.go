package docs_test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var expectedFailurePattern = regexp.MustCompile(`knownbug\.ExpectFailure\([\w.]+, "([^"]+)"`)

func TestKnownIssuesMatchTheExpectedFailures(t *testing.T) {
	var tested, listed []string
	root := os.DirFS("..")
	err := fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		// Other tests create and delete these meanwhile.
		if entry != nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "internal/tester/knownbug/") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range expectedFailurePattern.FindAllStringSubmatch(string(source), -1) {
			tested = append(tested, match[1])
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(readProse(t, "known-issues.md")) {
		if cells := strings.Split(line, " | "); len(cells) > 1 && cells[0] != "| Issue" && !strings.Contains(line, "No test.") {
			listed = append(listed, strings.TrimPrefix(cells[0], "| "))
		}
	}
	slices.Sort(tested)
	if slices.Sort(listed); !slices.Equal(listed, slices.Compact(tested)) {
		t.Errorf("known-issues.md lists %q, and the tests expect failures for %q", listed, tested)
	}
}
