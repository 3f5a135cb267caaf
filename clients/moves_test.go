package clients_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// TestIdleClientsFollowMovesAndTokenFile replaces all hosts, and then the token, while the clients make no call.
//
// An idle-clients program has several clients. For each line of its input, each commits a transaction whose ID
// starts with that line, and the program prints the distinct statuses.
func TestIdleClientsFollowMovesAndTokenFile(t *testing.T) {
	requireTools(t)
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 2, ForceTLS: true, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}}).GetConfig()
	tokenPath := config.GetTokenDirectory().GetRolePath(wire.RoleWrite)
	var programs []func(step string)
	for name, commandLine := range map[string]string{"node": "node node/dist/test/idle-clients.js", "python": "python python/tests/idle_clients.py"} {
		command := buildCommand(t, ".", commandLine, "PUCKETT_URL="+config.GetURL(seedNode),
			"PUCKETT_TOKEN_FILE="+tokenPath, "PUCKETT_CA_FILE="+filepath.Join(config.CredentialsDirectory, "ca.pem"))
		command.Stderr = t.Output()
		input, inputErr := command.StdinPipe()
		output, outputErr := command.StdoutPipe()
		requireSuccess(t, errors.Join(inputErr, outputErr, command.Start()))
		t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
		lines := bufio.NewScanner(output)
		programs = append(programs, func(step string) {
			if fmt.Fprintln(input, name, step); !lines.Scan() || lines.Text() != "committed" {
				t.Errorf("%s, %s: the statuses are %q, expected committed", name, step, lines.Text())
			}
		})
	}
	expectCommits := func(step string) {
		for _, expectProgramCommits := range programs {
			expectProgramCommits(step)
		}
	}
	expectCommits("at the start")

	clusterCommand := clustertest.GetExecutable(t) + " cluster "
	defer runCommand(t, config.GetDirectory(), clusterCommand+"down .")
	runCommand(t, config.GetDirectory(), clusterCommand+"add-hosts . --hosts 127.0.0.4,127.0.0.5,127.0.0.6")
	runCommand(t, config.GetDirectory(), clusterCommand+"remove-hosts . --hosts 127.0.0.1,127.0.0.2,127.0.0.3")
	expectCommits("after the moves")

	former, err := config.LoadClientCredentialsWithOptions(pki.ClientOptions{TokenPath: tokenPath})
	requireSuccess(t, errors.Join(err, os.WriteFile(tokenPath, []byte("the-next-token-of-the-write-role"), 0o600)))
	expectCommits("during the rotation")
	store, err := client.Open(config.Path, client.Config{Token: former.Token})
	requireSuccess(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	requireSuccess(t, retry.RunUntilSuccess(ctx, 50*time.Millisecond, func() error {
		if _, err := store.Read(ctx, "key"); !errors.Is(err, client.ErrDenied) {
			return errors.Join(errors.New("the former token is not denied"), err)
		}
		return nil
	}))
	expectCommits("after the rotation")
}
