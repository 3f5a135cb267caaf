package nemesis

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

const (
	// immutableExtension marks the files that the store never changes, which a copy can hard-link.
	immutableExtension = ".sst"
	maxFlipsPerFile    = 8
)

// copyDataDirectories copies the data of each node while it is briefly paused, so that the copy is
// a state that a crash could have left.
func (i *injection) copyDataDirectories(ctx context.Context) error {
	n := i.nemesis
	pause := &injection{Fault: &workload.Fault{Kind: workload.FaultPause}, nemesis: n, nodes: i.nodes}
	n.Timeline.addInjection(pause, n.getElapsed)
	defer n.Timeline.removeInjection(pause, n.getElapsed)
	controlContext := context.WithoutCancel(ctx)
	return runOnNodes(i.nodes, func(node *nodeController) error {
		target := i.targets[node.address]
		source := target.dataDirectory
		var err error
		// A node would take a name that begins with its own for another of its directories.
		if target.copyDirectory, err = os.MkdirTemp(filepath.Dir(source), "copy-of-"+filepath.Base(source)+"-"); err != nil {
			return err
		}
		status, _ := node.getStatus(ctx) // A node that does not answer counts as empty.
		target.copiedIndex = status.LastIndex
		err = node.attachInjection(controlContext, pause, func() error {
			if !i.hasSameInstance(node) {
				return nil
			}
			_ = retry.Sleep(controlContext, signalDelay) // controlContext is never canceled.
			return copyDirectory(source, target.copyDirectory)
		})
		return errors.Join(err, node.detachInjection(controlContext, pause))
	})
}

func (i *injection) removeCopies() error {
	return runOnNodes(i.nodes, func(node *nodeController) error { return os.RemoveAll(i.targets[node.address].copyDirectory) })
}

func copyDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, path), filepath.Join(destination, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o750)
		case filepath.Ext(path) == immutableExtension:
			return os.Link(from, to)
		}
		return copyFile(from, to)
	})
}

func copyFile(source, destination string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.Create(destination)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Close())
}

func wipeDirectory(directory string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Mkdir(directory, 0o750)
}

func replaceDirectory(directory, replacement string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Rename(replacement, directory)
}

func getQuarantinePath(directory string) string {
	return filepath.Join(directory, node.CorruptDirectoryName)
}

// hasQuarantinedFiles reports whether a node has detected a corruption. Unlike the counter in its
// status, this outlasts another fault that kills the node before the status is read.
func hasQuarantinedFiles(directory string) bool {
	_, err := os.Stat(getQuarantinePath(directory))
	return err == nil
}

// corruptDirectory flips bits in every file below directory, or unless includesAllFiles in a random
// third of them.
func corruptDirectory(directory string, seed uint64, includesAllFiles bool) error {
	random := rand.New(rand.NewPCG(seed, seed))
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !includesAllFiles && random.IntN(3) != 0 {
			return err
		}
		if err := corruptFile(path, random); err != nil {
			return fmt.Errorf("corrupt %s: %w", path, err)
		}
		return nil
	})
}

// corruptFile flips bits in distinct bytes ahead of the file's trailing zeros, which are
// preallocated space. It replaces the file, because a copy may have a hard link to it.
func corruptFile(path string, random *rand.Rand) error {
	content, err := os.ReadFile(path)
	usedBytes := len(bytes.TrimRight(content, "\x00"))
	if err != nil || usedBytes == 0 {
		return err
	}
	flipCount := min(usedBytes, 1+random.IntN(maxFlipsPerFile))
	stride := usedBytes / flipCount
	for index := range flipCount {
		content[index*stride+random.IntN(stride)] ^= 1 << random.IntN(8)
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}
