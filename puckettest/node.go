package puckettest

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// The supervisor starts the test binary with the arguments of 'puckett node'. No run of tests has those.
func init() {
	if len(os.Args) > 2 && os.Args[1] == "node" && os.Args[2] == "--cluster" {
		fmt.Fprintln(os.Stderr, "puckett:", runNode(os.Args[2:]))
		os.Exit(1)
	}
}

// runNode returns only after a failure. The end of the test kills the process.
func runNode(arguments []string) (err error) {
	var config node.Config
	flags := flag.NewFlagSet("node", flag.ContinueOnError)
	clusterPath, nodeID := flags.String("cluster", "", "the cluster file"), flags.String("id", "", "the node")
	flags.StringVar(&config.Host, "host", "", "the node's host")
	flags.String("log-file", "", "the file of standard error")
	if err = flags.Parse(arguments); err != nil {
		return err
	}
	if err = cluster.RecordOwnPID(); err != nil {
		return err
	}
	if config.Cluster, err = clusterfile.Load(*clusterPath); err != nil {
		return err
	}
	if config.Self, err = config.Cluster.ParseNodeID(*nodeID); err != nil {
		return err
	}
	config.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	return node.Run(context.Background(), config)
}
