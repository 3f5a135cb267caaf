// Package core_test checks the one rule of the deterministic packages that the linters cannot express.
package core_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// listSourceFiles returns the non-test files of core and of the packages of this module that it imports.
func listSourceFiles(t *testing.T) (paths []string) {
	const format = "{{if and .Module .Module.Main}}{{.Dir}}{{end}}"
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", format, "./...").Output()
	if err != nil {
		t.Fatalf("list the packages of core: %v", err)
	}
	for line := range strings.Lines(string(output)) {
		// Reading the directory here makes a new file invalidate the cached result of the test.
		matches, err := filepath.Glob(filepath.Join(strings.TrimSpace(line), "*.go"))
		if err != nil {
			t.Fatal(err)
		}
		paths = append(paths, matches...)
	}
	return slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
}

func TestNoConcurrency(t *testing.T) {
	paths, fileSet := listSourceFiles(t), token.NewFileSet()
	if len(paths) == 0 {
		t.Fatal("go list returned no source files")
	}
	for _, path := range paths {
		file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			switch node.(type) {
			case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
				t.Errorf("%v: deterministic code may not use goroutines or channels", fileSet.Position(node.Pos()))
			}
		}
	}
}
