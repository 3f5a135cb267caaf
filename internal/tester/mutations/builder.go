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
	"sync"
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
func (m *definition) getMutatedSource(moduleRoot string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(moduleRoot, m.path))
	if err != nil {
		return nil, fmt.Errorf("apply mutation %s: %w", m.name, err)
	}
	if count := bytes.Count(source, []byte(m.original)); count != 1 {
		return nil, fmt.Errorf("apply mutation %s: %q occurs %d times in %s, expected once; update its entry in internal/tester/mutations", m.name, m.original, count, m.path)
	}
	return bytes.Replace(source, []byte(m.original), []byte(m.replacement), 1), nil
}

// builder builds each binary of the detectors once.
type builder struct {
	moduleRoot string
	// directory is temporary, and holds the overlay and the binaries.
	directory string
	// builds has a func() error for each package path.
	builds sync.Map
}

func newBuilder(moduleRoot string, m *definition) (*builder, error) {
	directory, err := os.MkdirTemp("", "puckett-mutation-")
	if err != nil {
		return nil, err
	}
	b := &builder{moduleRoot: moduleRoot, directory: directory}
	if err := errors.Join(b.writeOverlay(m), os.WriteFile(b.getPath("workload.yaml"), processWorkload, 0o600)); err != nil {
		return nil, errors.Join(err, b.remove())
	}
	return b, nil
}

func (b *builder) getPath(name string) string { return filepath.Join(b.directory, name) }

func (b *builder) remove() error { return os.RemoveAll(b.directory) }

func (b *builder) writeOverlay(m *definition) error {
	replacements := map[string]string{}
	if m != nil {
		source, err := m.getMutatedSource(b.moduleRoot)
		if err != nil {
			return err
		}
		if err := os.WriteFile(b.getPath("mutated.go"), source, 0o600); err != nil {
			return err
		}
		replacements[filepath.Join(b.moduleRoot, m.path)] = b.getPath("mutated.go")
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		return err
	}
	return os.WriteFile(b.getPath("overlay.json"), overlay, 0o600)
}

// buildBinary runs the go command with arguments on a package unless it has done so, and returns the path of its output.
func (b *builder) buildBinary(ctx context.Context, packagePath string, arguments ...string) (string, error) {
	binaryPath := b.getPath(strings.ReplaceAll(filepath.Clean(packagePath), "/", "-"))
	build, _ := b.builds.LoadOrStore(packagePath, sync.OnceValue(func() error {
		command := exec.CommandContext(ctx, "go", append(arguments, "-tags", "mutation", "-pgo=off", "-overlay", b.getPath("overlay.json"), "-ldflags", "-s -w", "-o", binaryPath, packagePath)...)
		command.Dir = b.moduleRoot
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("build %s: %w\n%s", packagePath, err, output)
		}
		return nil
	}))
	return binaryPath, build.(func() error)()
}
