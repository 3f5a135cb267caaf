package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// findModuleRoot returns the directory of the go.mod that governs the working directory.
func findModuleRoot(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root; run this command inside the source tree: %w", err)
	}
	return strings.TrimSpace(string(output)), nil
}

// getMutatedSource returns the content of the file m.path, with the mutation applied.
func (m *mutation) getMutatedSource(moduleRoot string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(moduleRoot, m.path))
	if err != nil {
		return nil, fmt.Errorf("apply mutation %s: %w", m.name, err)
	}
	if count := bytes.Count(source, []byte(m.original)); count != 1 {
		return nil, fmt.Errorf("apply mutation %s: %q occurs %d times in %s, expected once; update its entry in internal/tester/mutations", m.name, m.original, count, m.path)
	}
	return bytes.Replace(source, []byte(m.original), []byte(m.replacement), 1), nil
}

// variant is the source tree with one mutation, or with none. The tree itself is never modified: the go
// command substitutes the one file through -overlay.
type variant struct {
	moduleRoot string
	// directory is temporary, and holds the overlay and the binaries.
	directory string
}

func newVariant(moduleRoot string, m *mutation) (*variant, error) {
	directory, err := os.MkdirTemp("", "puckett-mutation-")
	if err != nil {
		return nil, err
	}
	v := &variant{moduleRoot: moduleRoot, directory: directory}
	if err := v.writeOverlay(m); err != nil {
		return nil, errors.Join(err, v.remove())
	}
	return v, nil
}

func (v *variant) getPath(name string) string { return filepath.Join(v.directory, name) }

func (v *variant) remove() error { return os.RemoveAll(v.directory) }

func (v *variant) writeOverlay(m *mutation) error {
	replacements := map[string]string{}
	if m != nil {
		source, err := m.getMutatedSource(v.moduleRoot)
		if err != nil {
			return err
		}
		if err := os.WriteFile(v.getPath("mutated.go"), source, 0o600); err != nil {
			return err
		}
		replacements[filepath.Join(v.moduleRoot, m.path)] = v.getPath("mutated.go")
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		return err
	}
	return os.WriteFile(v.getPath("overlay.json"), overlay, 0o600)
}

// buildBinary runs the go command with arguments on a package, and returns the path of its output.
func (v *variant) buildBinary(ctx context.Context, packagePath string, arguments ...string) (string, error) {
	binaryPath := v.getPath(filepath.Base(packagePath))
	command := exec.CommandContext(ctx, "go", append(arguments, "-pgo=off", "-overlay", v.getPath("overlay.json"), "-ldflags", "-s -w", "-o", binaryPath, packagePath)...)
	command.Dir = v.moduleRoot
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", packagePath, err, output)
	}
	return binaryPath, nil
}
