package agent_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// readRecoveryProcedure returns the lines of the manual's procedure, with the addresses of the test's machines.
func readRecoveryProcedure(t *testing.T) []string {
	page, err := os.ReadFile("../../../docs/agents.md")
	requireNoError(t, err)
	match := regexp.MustCompile("(?s)## Recover from lost machines.*?```sh\n(.*?)\n```").FindSubmatch(page)
	if match == nil {
		t.Fatal("agents.md has no code block under the heading of the recovery")
	}
	return strings.Split(strings.ReplaceAll(string(match[1]), "10.0.0.", "127.0.0."), "\n")
}

func TestOperatorRecoversFromTheLossOfTwoOfThreeHosts(t *testing.T) {
	c := startManagedCluster(t, 2, 3, "--tls")
	gateway := c.prepareGateway()
	gateway.copyFiles("catalog.json")
	gateway.startProcess()
	c.requireCommand("token add", "leaked", "--role", "read")
	c.requireCommand("token revoke", "leaked", "--timeout", "1m")
	_, err := runPuckett(t, "put", "--cluster", c.directory, "order", "paid")
	requireNoError(t, err)
	// With the third host down, the survivor has every later commit and every confirmed change.
	c.machines[2].losePower()
	c.requireCommand("token add", "reports", "--role", "read")
	_, err = runPuckett(t, "put", "--cluster", c.directory, "order", "shipped")
	requireNoError(t, err)
	c.machines[1].losePower()

	document := c.machines[0].loadCachedDocument()
	for expectedText, lostAddresses := range map[string][]string{
		"the others have no majority": nil,
		"that host is not lost":       {formatAddress(0)},
		"is not in the cluster":       {formatAddress(8)},
	} {
		_, err = agent.RequestRecovery(c.openManagedCluster(), t.Context(), document, document.Hosts[:1], lostAddresses)
		expectError(t, err, expectedText)
	}

	// The first host wins a tie, but the third may have a change that it confirmed with the second.
	_, err = agent.RequestRecovery(c.openManagedCluster(), t.Context(), document, document.Hosts[:1], []string{formatAddress(1)})
	expectError(t, err, "("+formatAddress(2)+"), so the others have no majority")

	workDirectory := t.TempDir()
	for name, target := range map[string]string{"prod": c.directory, "gateway": gateway.directory, "puckett": clustertest.GetExecutable(t)} {
		requireNoError(t, os.Symlink(target, filepath.Join(workDirectory, name)))
	}
	for _, line := range readRecoveryProcedure(t) {
		command := exec.CommandContext(t.Context(), "bash", "-c", `PATH=$PWD:$PATH; `+line)
		command.Dir, command.Stderr = workDirectory, t.Output()
		output, err := command.Output()
		if err != nil {
			t.Fatalf("%s: %v\n%s", line, err, output)
		}
		public, err := c.openManagedCluster().QueryPublicDocument(t.Context(), &document.Hosts[0])
		if requireNoError(t, err); len(public.ForcedRecoveries) > 0 || public.HasInterimCatalog() {
			t.Errorf("after %q, gateways receive the forced recoveries %v and the catalog %+v, expected what the previous release decodes", line, public.ForcedRecoveries, public.Catalog)
		}
		if _, invitation, isInvitation := strings.Cut(string(output), "--join "); isInvitation {
			m := newMachine(t, formatAddress(len(c.machines)))
			m.startAgent("--join", strings.TrimSpace(invitation))
			c.machines = append(c.machines, m)
			c.waitForJoin(m)
		}
	}
	c.waitForLayout(2, 0, 0, 2, 2)
	if output, err := runPuckett(t, "get", "--cluster", c.directory, "order"); err != nil || !strings.Contains(output, "shipped") {
		t.Errorf("the row is %q with the error %v, expected shipped", output, err)
	}
	if names := tokens.ListRevokedNames(c.loadDocument().Tokens); !slices.Contains(names, "leaked") {
		t.Errorf("the revoked tokens are %v, expected leaked", names)
	}
	c.requireCommand("token add", "checkout", "--role", "write")
	gateway.waitForStatus("", "checkout", "gateway-1", "reports")
}

// The first host stands for one side of a partition, whose operator wrongly declares the other side lost.
func TestHostsThatWereDeclaredLostKeepTheirLaterChanges(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	isolated, outdated := c.machines[0], c.loadDocument()
	c.requireCommand("set", "replace_after=1s")
	isolated.losePower()
	c.joinMachine("--spare")
	c.waitForLayout(0, 1, 1, 1)
	majority := c.machines[1:]
	var nodePIDs []int
	for _, m := range majority {
		nodePIDs = append(nodePIDs, m.listProcesses()[1:]...)
		m.killAgent()
	}
	signalProcesses(t, syscall.SIGSTOP, nodePIDs)
	isolated.startAgent()
	isolatedSide := &testCluster{t: t, directory: isolated.directory}
	isolatedSide.waitForAgents(isolated)
	c.waitUntil(func() error {
		_, err := agent.RequestRecovery(isolatedSide.openManagedCluster(), t.Context(), outdated, outdated.Hosts[:1], []string{formatAddress(1), formatAddress(2)})
		return err
	})

	signalProcesses(t, syscall.SIGCONT, nodePIDs)
	for _, m := range majority {
		m.startAgent()
	}
	for _, m := range majority {
		c.waitUntil(func() error {
			content, err := os.ReadFile(filepath.Join(m.directory, "..", "agent.log"))
			if epoch := m.loadCachedDocument().Version.Epoch; epoch != 1 {
				t.Fatalf("host %s has accepted epoch %d, expected a conflict", m.address, epoch)
			} else if err == nil && !strings.Contains(string(content), "lacks changes of this one") {
				err = fmt.Errorf("the log of host %s is %q, expected the conflict in it", m.address, content)
			}
			return err
		})
	}
	c.requireCommand("recover-catalog")
	c.requireRecoveredSetting(3, outdated.Settings.CopiesPerHost, c.machines...)
	c.waitForLayout(0, 1, 1, 1)
}
