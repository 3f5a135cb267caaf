// Package clients_test runs the Node.js and Python clients against real clusters. That needs the tools and packages
// that .ci/clients installs, and is skipped without them. It also runs the shared retry scenarios with the Go client.
package clients_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// projectVariable names a directory in which the packed Node.js client is installed.
const projectVariable = "PUCKETT_TEST_CLIENT_PROJECT"

// seedNode is the only node whose address the clients are given.
const seedNode wire.Address = 0

func requireTools(t *testing.T) {
	t.Helper()
	if os.Getenv(projectVariable) == "" {
		t.Skip("run .ci/clients, which installs the tools of this test")
	}
	t.Parallel()
}

func buildCommand(t *testing.T, directory, commandLine string, environment ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "bash", "-c", "exec "+commandLine)
	command.Dir, command.Env = directory, append(os.Environ(), environment...)
	return command
}

func runCommand(t *testing.T, directory, commandLine string, environment ...string) string {
	t.Helper()
	output, err := buildCommand(t, directory, commandLine, environment...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", commandLine, err, output)
	}
	return string(output)
}

// TestSuites runs the tests of each client.
func TestSuites(t *testing.T) {
	requireTools(t)
	secure := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig()
	environment := []string{
		"PUCKETT_URL=" + clustertest.Start(t, 2).GetConfig().GetURL(seedNode),
		"PUCKETT_TLS_URL=" + secure.GetURL(seedNode),
		"PUCKETT_TLS_CREDENTIALS=" + secure.CredentialsDirectory,
	}
	for directory, commandLine := range map[string]string{"node": "node --test --test-reporter spec dist/test/*.test.js", "python": "pytest -q"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			t.Log(runCommand(t, directory, commandLine, environment...))
		})
	}
}

// TestManual type-checks and runs the examples of docs/clients.md with the installed packages. The
// blocks of one language form one program, whose output must be its comments that start with "=> ".
func TestManual(t *testing.T) {
	requireTools(t)
	page, err := os.ReadFile("../docs/clients.md")
	if err != nil {
		t.Fatal(err)
	}
	languages := []struct{ name, fileName, checkCommand, runCommand string }{
		{"ts", "manual.mts", "npx tsc --strict --noUncheckedIndexedAccess --module nodenext --types node manual.mts", "node manual.mjs"},
		{"python", "manual.py", "mypy --strict manual.py", "python manual.py"},
	}
	for _, language := range languages {
		t.Run(language.name, func(t *testing.T) {
			t.Parallel()
			program := joinMatches("(?s)```"+language.name+"\n(.*?)```", string(page))
			program = strings.ReplaceAll(program, "http://127.0.0.1:7400", clustertest.Start(t, 1).GetConfig().GetURL(seedNode))
			directory := os.Getenv(projectVariable)
			if err := os.WriteFile(filepath.Join(directory, language.fileName), []byte(program), 0o600); err != nil {
				t.Fatal(err)
			}
			runCommand(t, directory, language.checkCommand)
			actual, expected := runCommand(t, directory, language.runCommand), joinMatches(`(?:#|//) => (.*\n)`, program)
			if actual != expected || expected == "" {
				t.Errorf("output is:\n%s\nexpected:\n%s", actual, expected)
			}
		})
	}
}

// joinMatches concatenates the first group of each match of pattern.
func joinMatches(pattern, text string) string {
	var joined strings.Builder
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		joined.WriteString(match[1])
	}
	return joined.String()
}
