// Package docs_test runs the commands in the documentation.
//
// The code blocks that open with "```sh tested" run in order, as one script for each page, in an
// empty directory. A line "# => TEXT" must match the output since the previous such line. In TEXT,
// whitespace is ignored and "..." matches anything.
package docs_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
)

const (
	pageTimeout       = 5 * time.Minute
	expectationPrefix = "# => "
	outputSeparator   = "<end of output>"
	// portCount is sufficient for a cluster of 16 shards.
	portCount = 96
)

var testedBlockPattern = regexp.MustCompile("(?s)```sh tested\n(.*?)```")

// scriptHeader puts each new cluster on the reserved ports, and stops all of them, and the background commands, at the end.
const scriptHeader = `set -euo pipefail
puckett() {
  local arguments=("$@")
  if [[ "$1 ${2:-}" == "cluster init" || $1 == restore ]] && [[ "$*" != *--base-port* ]]; then arguments+=(--base-port "$BASE_PORT"); fi
  "$PUCKETT" "${arguments[@]}"
}
trap 'for job in $(jobs -p); do kill $(cat /proc/$job/task/$job/children) $job || true; done; for file in "$WORK_DIRECTORY"/*/cluster.yaml; do [[ ! -f $file ]] || puckett cluster down "$file"; done' EXIT
`

func TestPages(t *testing.T) {
	pages, err := filepath.Glob("*.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, page := range append(pages, "../README.md") {
		if content, err := os.ReadFile(page); err == nil && testedBlockPattern.Match(content) {
			t.Run(filepath.Base(page), func(t *testing.T) {
				t.Parallel()
				runPage(t, string(content), t.TempDir())
			})
		}
	}
}

func TestNodeExample(t *testing.T) {
	if os.Getenv("PUCKETT_TEST_NPM") == "" {
		t.Skip("set PUCKETT_TEST_NPM=1 to run the example, which downloads npm packages")
	}
	root := t.TempDir()
	copyFiles := exec.Command("bash", "-c", `git ls-files -z api examples/node | tar --null -T - -cf - | tar -xf - -C "$0"`, root)
	copyFiles.Dir = ".."
	if output, err := copyFiles.CombinedOutput(); err != nil {
		t.Fatalf("copy the example: %v\n%s", err, output)
	}
	directory := filepath.Join(root, "examples", "node")
	content, err := os.ReadFile(filepath.Join(directory, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	runPage(t, string(content), directory)
}

func runPage(t *testing.T, page, directory string) {
	if _, err := exec.LookPath("curl"); err != nil || runtime.GOOS != "linux" {
		t.Skip("the documentation's commands need Linux and curl")
	}
	ports, err := cluster.ReservePorts(portCount)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	basePort := strconv.Itoa(ports.BasePort)
	script, expectations := extractScript(strings.ReplaceAll(page, strconv.Itoa(clusterfile.DefaultBasePort), basePort))

	environment := os.Environ()
	if strings.Contains(script, "s3://") {
		environment = s3test.StartSeaweedFS(t).GetEnvironment()
	}
	ctx, cancel := context.WithTimeout(t.Context(), pageTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-c", script)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // The EXIT trap must run.
	command.Dir = directory
	command.Env = environment
	command.Env = append(command.Env, "PUCKETT="+clustertest.GetExecutable(t), "BASE_PORT="+basePort, "WORK_DIRECTORY="+directory, "NO_PROXY=127.0.0.1,localhost")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("the commands failed: %v\n%s", err, output)
	}
	for index, actual := range strings.Split(string(output), outputSeparator)[:len(expectations)] {
		if !compileExpectation(expectations[index]).MatchString(removeWhitespace(actual)) {
			t.Errorf("output is:\n%s\nexpected:\n%s", actual, expectations[index])
		}
	}
}

// extractScript returns a script that prints outputSeparator once for each expectation.
// Consecutive expectation lines form one.
func extractScript(page string) (script string, expectations []string) {
	lines := []string{scriptHeader}
	const separatorCommand = "echo '" + outputSeparator + "'\n"
	for _, block := range testedBlockPattern.FindAllStringSubmatch(page, -1) {
		for line := range strings.Lines(block[1]) {
			switch text, isExpectation := strings.CutPrefix(line, expectationPrefix); {
			case !isExpectation:
				lines = append(lines, line)
			case lines[len(lines)-1] == separatorCommand:
				expectations[len(expectations)-1] += text
			default:
				lines, expectations = append(lines, separatorCommand), append(expectations, text)
			}
		}
	}
	return strings.Join(lines, ""), expectations
}

func compileExpectation(text string) *regexp.Regexp {
	return regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(removeWhitespace(text)), `\.\.\.`, ".*"))
}

func removeWhitespace(text string) string { return strings.Join(strings.Fields(text), "") }
