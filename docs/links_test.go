package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return codePattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the fragments that GitHub derives from the headings of a page.
func listAnchors(prose string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

// The variable PUCKETT_TEST_RELEASE_DIRECTORY selects the manual of an unpacked release archive.
func TestRelativeLinksHaveTargets(t *testing.T) {
	if directory := os.Getenv("PUCKETT_TEST_RELEASE_DIRECTORY"); directory != "" {
		t.Chdir(filepath.Join(directory, "docs"))
	}
	pages, err := filepath.Glob("*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, page := range append(pages, "../README.md", "../CHANGELOG.md") {
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.Contains(listAnchors(readProse(t, target)), anchor) {
				t.Errorf("%s links to %s#%s, which is not a heading", page, target, anchor)
			}
		}
	}
}
