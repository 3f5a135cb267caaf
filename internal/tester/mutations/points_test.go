package main

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
)

var pointPattern = regexp.MustCompile(`\bmutation\.IsActive\("([^"]+)"\)`)

// findMutationPoints returns the names that the source below moduleRoot passes to mutation.IsActive. Tests do not count.
func findMutationPoints(moduleRoot string) (map[string]bool, error) {
	names, root := map[string]bool{}, os.DirFS(moduleRoot)
	return names, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		// Other tests create and delete these meanwhile.
		if entry != nil && entry.Name() == "node_modules" {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for _, match := range pointPattern.FindAllSubmatch(source, -1) {
			names[string(match[1])] = true
		}
		return err
	})
}
