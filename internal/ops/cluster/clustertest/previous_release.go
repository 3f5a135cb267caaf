package clustertest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"
)

// PreviousCommit is the previous release, whose format is format.PreviousVersion.
const PreviousCommit = "d58e5dfc"

// previousBuildScript unpacks the commit $1 into the directory $2, and prints the path of its binary in the Go build cache.
// With -trimpath, the cache does not depend on that directory.
const previousBuildScript = `set -e
git -C "$(git rev-parse --show-toplevel)" archive --output "$2/source.tar" "$1"
cd "$2"
tar -xf source.tar
CGO_ENABLED=0 GOFLAGS='-trimpath -pgo=off' go tool -n puckett`

var errNoHistory = errors.New("the checkout lacks the commit " + PreviousCommit + " of the previous release")

var buildPreviousExecutable = sync.OnceValues(func() (string, error) {
	if output, err := exec.Command("git", "cat-file", "-e", PreviousCommit+"^{commit}").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %w: %s", errNoHistory, err, output)
	}
	directory, err := os.MkdirTemp("", "puckett-"+PreviousCommit)
	if err != nil {
		return "", err
	}
	path, err := runBuild(exec.Command("sh", "-c", previousBuildScript, "sh", PreviousCommit, directory))
	return path, errors.Join(err, os.RemoveAll(directory))
})

// BuildPreviousExecutable returns the path of a binary that is built from PreviousCommit. In a checkout without that
// commit the test is skipped, or fails if programsVariable is set.
func BuildPreviousExecutable(tb testing.TB) string {
	tb.Helper()
	path, err := buildPreviousExecutable()
	if errors.Is(err, errNoHistory) && os.Getenv(programsVariable) == "" {
		tb.Skip(err)
	} else if err != nil {
		tb.Fatal(err)
	}
	return path
}
