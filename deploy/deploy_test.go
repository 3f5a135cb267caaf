// Package deploy_test runs the files of this directory with the real programs that they configure.
package deploy_test

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// conditionTimeout only ends a test that would otherwise hang.
const conditionTimeout = time.Minute

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, checkCondition func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	requireNoError(t, retry.RunUntilSuccess(ctx, 50*time.Millisecond, checkCondition))
}

func reserveAddress(t *testing.T) string {
	ports, err := cluster.ReservePorts(1)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(ports.BasePort))
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

func writeTemporaryFile(t *testing.T, name, content string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// adaptFile returns the content of path after the replacements, which are pairs of old and new text.
func adaptFile(t *testing.T, path string, replacements ...string) string {
	t.Helper()
	content := readFile(t, path)
	for index := 0; index < len(replacements); index += 2 {
		if !strings.Contains(content, replacements[index]) {
			t.Fatalf("%s lacks %q", path, replacements[index])
		}
	}
	return strings.NewReplacer(replacements...).Replace(content)
}

// startProgram runs a process until the end of the test, and shows its output if the test fails.
func startProgram(t *testing.T, path string, arguments ...string) *exec.Cmd {
	t.Helper()
	var output strings.Builder
	command := exec.CommandContext(t.Context(), path, arguments...)
	command.Stdout, command.Stderr = &output, &output
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() { // The end of the test's context has killed it.
			t.Logf("%s %q:\n%.4000s", filepath.Base(path), arguments, &output)
		}
	})
	return command
}

// crypto/x509 reads this file, and the image scratch has none.
func TestImageHasRootCertificates(t *testing.T) {
	const bundlePath = "/etc/ssl/certs/ca-certificates.crt"
	if dockerfile := readFile(t, "../Dockerfile"); !strings.Contains(dockerfile, bundlePath+" /image"+bundlePath) {
		t.Errorf("the Dockerfile does not install %s, expected it for HTTPS to object storage", bundlePath)
	}
}
