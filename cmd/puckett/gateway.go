package main

import (
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/agent"
)

// defaultGatewayAddress is just below the default ports of nodes.
const defaultGatewayAddress = "127.0.0.1:7399"

func newGatewayCommand() *cobra.Command {
	var config node.GatewayConfig
	var clusterPath string
	var logOptions logfile.Options
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the API from a process without a replica",
		Long: `Serve the gRPC and HTTP/JSON API in the foreground, and log to standard error.

A gateway keeps no state, so any number can run, and a client can switch between them. It needs the
cluster file and a node's credentials. With --tls-certificate it needs no node key, and presents a
write token to the nodes, such as that of PUCKETT_TOKEN_FILE. On SIGTERM it gives a load balancer
time to notice, finishes the requests that it has started and exits.`,
		Example: "  puckett gateway --cluster /var/lib/puckett/cluster.yaml --listen :7399",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithLog(logOptions, func(logger *slog.Logger) (err error) {
				if clusterPath == "" {
					return errors.New("--cluster FILE is required")
				}
				if config.Cluster, err = clusterfile.Load(clusterPath); err != nil {
					return err
				}
				config.Logger, config.FollowTokens = logger, agent.FollowTokens
				return node.RunGateway(command.Context(), config)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterPath, "cluster", os.Getenv(clusterfile.PathVariable), "cluster `FILE` or its directory")
	flags.StringVar(&config.ListenAddress, "listen", defaultGatewayAddress, "`HOST:PORT` to serve on; a loopback host unless the cluster uses TLS")
	flags.StringVar(&config.CertificatePath, "tls-certificate", "", "PEM `FILE` to present to clients instead of the node certificate")
	flags.StringVar(&config.KeyPath, "tls-key", "", "PEM `FILE` with the key of --tls-certificate")
	flags.IntVar(&config.CoreCount, "cores", node.DefaultGatewayCoreCount, "most cores to use; one carries about 50,000 streamed commits or 5,000 calls a second")
	addDrainTimeFlag(command, &config.DrainTime)
	flags.BoolVar(&logOptions.IsJSON, "log-json", false, logJSONUsage)
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}
