package main

import (
	"context"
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

// builder builds each binary of the detectors once.
type builder struct {
	moduleRoot string
	// directory is temporary, and holds the binaries.
	directory string
	// builds has a func() error for each package path.
	builds sync.Map
}

func newBuilder(moduleRoot string) (*builder, error) {
	directory, err := os.MkdirTemp("", "puckett-mutation-")
	if err != nil {
		return nil, err
	}
	b := &builder{moduleRoot: moduleRoot, directory: directory}
	if err := os.WriteFile(b.getPath("workload.yaml"), processWorkload, 0o600); err != nil {
		return nil, errors.Join(err, b.remove())
	}
	return b, nil
}

func (b *builder) getPath(name string) string { return filepath.Join(b.directory, name) }

func (b *builder) remove() error { return os.RemoveAll(b.directory) }

// buildBinary runs the go command with arguments on a package unless it has done so, and returns the path of its output.
func (b *builder) buildBinary(ctx context.Context, packagePath string, arguments ...string) (string, error) {
	binaryPath := b.getPath(strings.ReplaceAll(filepath.Clean(packagePath), "/", "-"))
	build, _ := b.builds.LoadOrStore(packagePath, sync.OnceValue(func() error {
		command := exec.CommandContext(ctx, "go", append(arguments, "-tags", "mutation", "-pgo=off", "-ldflags", "-s -w", "-o", binaryPath, packagePath)...)
		command.Dir = b.moduleRoot
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("build %s: %w\n%s", packagePath, err, output)
		}
		return nil
	}))
	return binaryPath, build.(func() error)()
}
