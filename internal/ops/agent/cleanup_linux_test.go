package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// waitForFormerCount returns once node 0.0 has expectedCount former instances.
func (c *testCluster) waitForFormerCount(expectedCount int) {
	c.t.Helper()
	c.waitUntil(func() error {
		if former := c.loadDocument().Data.Replicas[0].FormerInstances; len(former) != expectedCount {
			return fmt.Errorf("the former instances are %+v, expected %d", former, expectedCount)
		}
		return nil
	})
}

// waitForDeletionProblem fails the test if the former instance of node 0.0 is forgotten before the status has expectedText.
func (c *testCluster) waitForDeletionProblem(expectedText string) {
	c.t.Helper()
	c.waitUntil(func() error {
		output, _ := c.runCommand("status") // A warning is no failure of the command.
		if len(c.loadDocument().Data.Replicas[0].FormerInstances) == 0 {
			c.t.Fatalf("the former directory counts as deleted, expected a problem with %q", expectedText)
		} else if !strings.Contains(output, expectedText) {
			return fmt.Errorf("the status is %q, expected %q", output, expectedText)
		}
		return nil
	})
}

func TestAgentDeletesOnlyTheFormerInstancesOwnFiles(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	former := c.machines[0]
	c.waitForLayout(1, 1, 1, 1, 1, 1)
	c.requireCommand("set", "replace_after=1s")
	former.losePower()
	c.waitForLayout(0, 1, 1, 2, 1, 1)
	c.requireCommand("set", "--host", former.address, "state=maintenance")
	path, savedPath := filepath.Join(former.directory, "data", "0.0"), filepath.Join(former.directory, "saved")

	// The path has the files of another node, as it does after a mount of the wrong disk.
	foreignPath := filepath.Join(former.directory, "data", "1.0")
	requireNoError(t, errors.Join(os.Rename(path, savedPath), os.Rename(foreignPath, path)))
	former.startAgent()
	c.waitForDeletionProblem("belongs to node 1.0")
	former.killAgent()
	if _, err := os.Stat(filepath.Join(path, "log")); err != nil {
		t.Fatalf("the log of another node was deleted: %v", err)
	}

	requireNoError(t, errors.Join(os.Rename(path, foreignPath), os.Symlink(filepath.Join(former.directory, "absent"), path)))
	former.startAgent()
	c.waitForDeletionProblem("is a symbolic link without a target")
	former.killAgent()

	recordPaths, err := filepath.Glob(filepath.Join(former.directory, "directories", "*-0.0.record"))
	requireNoError(t, err)
	content, err := os.ReadFile(recordPaths[0])
	content = regexp.MustCompile(`"mount_point":"[^"]*"`).ReplaceAllLiteral(content, []byte(`"mount_point":`+strconv.Quote(filepath.Dir(path))))
	requireNoError(t, errors.Join(err, os.Remove(path), os.WriteFile(recordPaths[0], content, 0o600)))
	former.startAgent()
	c.waitForDeletionProblem("which is not mounted")

	requireNoError(t, os.Rename(savedPath, path))
	if c.waitForFormerCount(0); len(former.listStores()) > 0 {
		t.Errorf("the stores are %v, expected none", former.listStores())
	}
}

func TestRemovedHostDeletesItsNodeKey(t *testing.T) {
	c := startManagedCluster(t, 1, 3, "--tls")
	c.joinMachine("--spare")
	spare := c.machines[3]
	c.waitUntil(func() error {
		_, err := os.Stat(filepath.Join(spare.directory, catalog.DirectoryName))
		return err
	})
	c.requireCommand("remove-hosts", "--hosts", spare.address)
	requireNoError(t, spare.agent.Wait())
	if _, err := os.Stat(filepath.Join(spare.directory, "credentials", "node-key.pem")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the node key has the error %v, expected %v", err, os.ErrNotExist)
	}
}

func TestAgentThatCannotStartLeavesNoHostID(t *testing.T) {
	t.Parallel()
	c := &testCluster{t: t, directory: t.TempDir()}
	c.requireCommand("init", "--shards", "1", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
	for _, flags := range [][]string{nil, {"--join", "incomplete"}} {
		if _, err := runPuckett(t, append([]string{"agent", c.directory}, flags...)...); err == nil {
			t.Fatalf("an agent with the flags %q has started", flags)
		}
		if _, err := os.Stat(filepath.Join(c.directory, "host.json")); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("after the flags %q, host.json has the error %v, expected %v", flags, err, os.ErrNotExist)
		}
	}
}
