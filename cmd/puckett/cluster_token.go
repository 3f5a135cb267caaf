package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/node/server"
	"github.com/puckett-rail/puckett/internal/ops/agent"
)

// credentialsAction is the body of a command that works on the credentials of a cluster. arguments follow DIR.
type credentialsAction func(command *cobra.Command, config *clusterfile.Config, arguments []string) error

func newCredentialsCommand(use, summary string, action credentialsAction) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Args: requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := clusterfile.Load(arguments[0])
			if err != nil {
				return err
			}
			if !config.IsSecure() {
				return fmt.Errorf("%s has no credentials_directory, so the cluster uses neither tokens nor certificates", config.Path)
			}
			return action(command, config, arguments[1:])
		},
	}
}

func newClusterTokenCommand() *cobra.Command {
	return newCommandGroup("token", "Add, list and revoke tokens while the cluster serves", newTokenAddCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

// openNodeMonitor authenticates with the node key, so that it does not depend on the tokens.
func openNodeMonitor(ctx context.Context, config *clusterfile.Config) (*monitor.Monitor, error) {
	credentials, err := config.LoadNodeCredentials(nil)
	if err != nil {
		return nil, err
	}
	clusterMonitor := monitor.New(config, &credentials.Credentials)
	clusterMonitor.FollowsGroups = true
	clusterMonitor.RefreshPlacement(ctx)
	return clusterMonitor, nil
}

// checkDirectoryIsCurrent is monitor.Monitor.CheckDirectoryIsCurrent for a command whose files the agents would overwrite. Such a
// command also repairs credentials, so it continues if they do not load. hosts includes those of the moves that only the nodes know of.
func checkDirectoryIsCurrent(ctx context.Context, config *clusterfile.Config) (hosts []string, _ error) {
	credentials, err := config.LoadNodeCredentials(nil)
	if err != nil {
		return config.GetHosts(), nil //nolint:nilerr // No node can be asked.
	}
	observer := monitor.New(config, &credentials.Credentials)
	observer.RefreshPlacement(ctx)
	err = observer.CheckDirectoryIsCurrent(ctx)
	return observer.GetConfig().GetHosts(), err
}

func newTokenAddCommand() *cobra.Command {
	var roleName string
	command := newCredentialsCommand("add DIR NAME", "Create a token, and print its secret once",
		func(command *cobra.Command, config *clusterfile.Config, arguments []string) error {
			if _, err := checkDirectoryIsCurrent(command.Context(), config); err != nil {
				return err
			}
			secret, err := config.GetTokenDirectory().AddToken(arguments[0], roleName)
			if err != nil {
				return err
			}
			if len(config.GetHosts()) > 1 {
				fmt.Fprintf(command.ErrOrStderr(), "Copy %s to every host and gateway before a client uses the token.\n", config.GetTokenDirectory().GetListPath())
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), secret)
			return err
		})
	command.Flags().StringVar(&roleName, "role", "", "read, write or admin")
	return addManagedAction(command, func(command *cobra.Command, managed *agent.Cluster, arguments []string) error {
		secret, err := managed.AddToken(command.Context(), arguments[1], roleName)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), secret)
		}
		return err
	})
}

func newTokenListCommand() *cobra.Command {
	return newCredentialsCommand("list DIR", "List the tokens, and the hosts whose running nodes accept each",
		func(command *cobra.Command, config *clusterfile.Config, _ []string) error {
			clusterMonitor, err := openNodeMonitor(command.Context(), config)
			if err != nil {
				return err
			}
			entries, err := listTokens(command.Context(), config)
			if err != nil {
				return err
			}
			nodes := clusterMonitor.QueryCredentials(command.Context())
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tROLE\tSTATE\tACCEPTED ON")
			for _, entry := range entries {
				state := "active"
				if entry.IsRevoked {
					state = "revoked"
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", entry.Name, entry.Role, state, formatAcceptingHosts(nodes, entry.Name))
			}
			return table.Flush()
		})
}

func listTokens(ctx context.Context, config *clusterfile.Config) ([]tokens.Entry, error) {
	if !agent.IsManaged(config.Path) {
		return config.GetTokenDirectory().ListEntries()
	}
	managed, err := agent.OpenCluster(config.Path)
	if err != nil {
		return nil, err
	}
	return managed.ListTokens(ctx)
}

func formatAcceptingHosts(nodes []monitor.NodeCredentials, name string) string {
	return monitor.FormatHosts(nodes, func(node monitor.NodeCredentials) bool { return node.AcceptsToken(name) })
}

func newTokenRevokeCommand() *cobra.Command {
	var timeout time.Duration
	var isLocal bool
	command := newCredentialsCommand("revoke DIR NAME", "Revoke a token; exit with 1 until every node and agent has confirmed that it refuses it",
		func(command *cobra.Command, config *clusterfile.Config, arguments []string) error {
			clusterMonitor, err := openNodeMonitor(command.Context(), config)
			if err != nil {
				return err
			}
			if err := clusterMonitor.CheckDirectoryIsCurrent(command.Context()); err != nil {
				return err
			}
			name, directory := arguments[0], config.GetTokenDirectory()
			if err := directory.RevokeToken(name); err != nil {
				return err
			}
			if err := confirmRevocation(command, clusterMonitor, name, timeout, func() error { return nil }); err != nil {
				return fmt.Errorf("%w: copy %s to those hosts, and run this command again", err, directory.GetListPath())
			}
			return nil
		})
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Second, "longest wait for the nodes and agents to refuse the token")
	command.Flags().BoolVar(&isLocal, "local", false, "with agents, change only this host's file, as is possible while the catalog is down")
	revokeInFiles := command.RunE
	return addManagedAction(command, func(command *cobra.Command, managed *agent.Cluster, arguments []string) error {
		if isLocal {
			return revokeInFiles(command, arguments)
		}
		return revokeInCatalog(command, managed, arguments, timeout)
	})
}

func revokeInCatalog(command *cobra.Command, managed *agent.Cluster, arguments []string, timeout time.Duration) error {
	name := arguments[1]
	version, err := managed.RevokeToken(command.Context(), name)
	if err != nil {
		return err
	}
	config, err := clusterfile.Load(arguments[0])
	if err != nil {
		return err
	}
	clusterMonitor, err := openNodeMonitor(command.Context(), config)
	if err == nil {
		err = confirmRevocation(command, clusterMonitor, name, timeout, func() error { return managed.CheckRevocationIsStored(command.Context(), version) })
	}
	if err != nil {
		return fmt.Errorf("%w; each agent applies the revocation once it reaches the catalog or another agent", err)
	}
	return nil
}

// confirmRevocation reports the revocation once checkAgents and checkTokenRefused succeed, and otherwise returns their errors after timeout.
func confirmRevocation(command *cobra.Command, clusterMonitor *monitor.Monitor, name string, timeout time.Duration, checkAgents func() error) error {
	const pollInterval = 100 * time.Millisecond
	ctx, deadline := command.Context(), time.Now().Add(timeout)
	var nodes []monitor.NodeCredentials
	for {
		nodes = clusterMonitor.QueryCredentials(ctx)
		err := errors.Join(checkAgents(), checkTokenRefused(clusterMonitor.GetConfig(), nodes, name))
		if err == nil {
			break
		}
		if time.Now().After(deadline) || retry.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
	// Each gateway asks the nodes again within this time.
	if err := retry.Sleep(ctx, 2*server.RevocationInterval); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Revoked token %q. %d nodes refuse it. %s\n", name, len(clusterMonitor.GetConfig().Nodes), describeGatewayRevocation(nodes))
	return err
}

func describeGatewayRevocation(nodes []monitor.NodeCredentials) string {
	if hosts := monitor.FormatHosts(nodes, func(node monitor.NodeCredentials) bool { return node.RevokedNames == nil }); hosts != "" {
		return fmt.Sprintf("Gateways cannot follow the earlier build on %s, so copy %s to each gateway that follows no agents.", hosts, tokens.ListFileName)
	}
	return "Gateways follow the nodes; one that cannot sets puckett_credentials_reload_failed."
}

// checkTokenRefused fails unless each node of config has answered, and none of answers accepts the token called name.
func checkTokenRefused(config *clusterfile.Config, answers []monitor.NodeCredentials, name string) error {
	if hosts := formatAcceptingHosts(answers, name); hosts != "" {
		return fmt.Errorf("nodes on %s still accept token %q", hosts, name)
	}
	silentCounts := map[string]int{}
	for _, node := range slices.Concat(config.Nodes, config.Incoming) {
		silentCounts[node.Host]++
	}
	for _, answer := range answers {
		silentCounts[answer.Host]--
	}
	if hosts := slices.DeleteFunc(config.GetHosts(), func(host string) bool { return silentCounts[host] == 0 }); len(hosts) > 0 {
		return fmt.Errorf("the revocation is saved, but nodes on %s do not answer, and may still accept token %q", strings.Join(hosts, ", "), name)
	}
	return nil
}
