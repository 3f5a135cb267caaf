package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/hostmemory"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node/server"
)

const (
	// gatewayDrainTimeout lets the calls with the default timeout finish.
	gatewayDrainTimeout = client.DefaultTimeout + time.Second
	// A garbage collection stalls thousands of unary calls, so it must take well under 1% of the time. An
	// allocation that is never touched allows ballastBytesPerCore more garbage for each core, up to
	// 1/gatewayBallastDivisor of the host's memory. See journal/api-streams.md.
	ballastBytesPerCore, gatewayBallastDivisor = 192 << 20, 32
	// DefaultGatewayCoreCount is small because each further processor adds CPU time to every wake-up.
	DefaultGatewayCoreCount = 4
	// coresPerLoop is the number of cores for each loop of the SDK client.
	coresPerLoop = 2
)

// GatewayConfig describes a process that serves the API and has no replica.
type GatewayConfig struct {
	Cluster *clusterfile.Config
	// ListenAddress is HOST:PORT. The host must be loopback unless the cluster uses TLS.
	ListenAddress string
	// CertificatePath and KeyPath, if set, name the PEM files that replace the node certificate toward
	// clients. The gateway then presents a client's token to the nodes, and does not read the node key.
	CertificatePath, KeyPath string
	// CoreCount limits GOMAXPROCS.
	CoreCount int
	// DrainTime is that of server.Server.Drain.
	DrainTime time.Duration
	Logger    *slog.Logger
	// FollowTokens, if it is set, keeps the token list of a cluster with TLS current until ctx ends, and reports its failures to credentials.
	FollowTokens func(ctx context.Context, config *clusterfile.Config, credentials *pki.ServerCredentials)
}

// RunGateway serves until ctx ends, then drains, and lets the calls in progress finish. It changes settings
// of the Go runtime, so it must be all that the process does.
func RunGateway(ctx context.Context, config GatewayConfig) error {
	serverConfig, err := config.buildServerConfig()
	if err != nil {
		return err
	}
	ballast, err := hostmemory.AllocateBallast(ballastBytesPerCore*runtime.GOMAXPROCS(0), gatewayBallastDivisor)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(ballast)
	syncConfiguration(ctx, config.Cluster, config.Logger, config.CertificatePath, config.KeyPath)
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("open the port of the gateway: %w", err)
	}
	httpServer := server.New(serverConfig)
	go serverConfig.Credentials.WatchFiles(ctx)
	if config.FollowTokens != nil && config.Cluster.IsSecure() {
		go config.FollowTokens(ctx, config.Cluster, serverConfig.Credentials)
	}
	httpServer.FollowRevocations(ctx)
	config.Logger.Info("gateway started", "address", listener.Addr().String(), "cluster_id", config.Cluster.ClusterID.String(), "core_count", runtime.GOMAXPROCS(0))
	serverResult := make(chan error, 1)
	go func() { serverResult <- httpServer.Serve(listener) }()
	select {
	case err := <-serverResult:
		return fmt.Errorf("serve HTTP: %w", err)
	case <-ctx.Done():
		config.Logger.Info("shutting down")
		httpServer.Drain(config.DrainTime)
		runShutdownStep(config.Logger, "finish HTTP calls", gatewayDrainTimeout, httpServer.Shutdown)
		return nil
	}
}

func (c GatewayConfig) buildServerConfig() (config server.Config, err error) {
	host, _, err := net.SplitHostPort(c.ListenAddress)
	switch {
	case err != nil:
		return config, fmt.Errorf("the listen address is %q, expected HOST:PORT: %w", c.ListenAddress, err)
	case !c.Cluster.IsSecure() && !clusterfile.IsLoopback(host):
		return config, fmt.Errorf("the listen address is %q, but a cluster without TLS and tokens is served only on loopback", c.ListenAddress)
	case !c.Cluster.IsSecure() && c.CertificatePath != "":
		return config, fmt.Errorf("the certificate is %s, but the cluster of %s does not use TLS", c.CertificatePath, c.Cluster.Path)
	case c.CoreCount < 1:
		return config, fmt.Errorf("the core count is %d, expected at least 1", c.CoreCount)
	}
	runtime.GOMAXPROCS(min(c.CoreCount, runtime.GOMAXPROCS(0)))
	config = server.Config{Cluster: c.Cluster, Logger: c.Logger, LoopCount: max(runtime.GOMAXPROCS(0)/coresPerLoop, 1)}
	if c.CertificatePath == "" {
		config.Credentials, err = c.Cluster.LoadNodeCredentials(c.Logger)
	} else {
		config.Credentials, err = c.Cluster.LoadGatewayCredentials(c.CertificatePath, c.KeyPath, c.Logger)
	}
	if err != nil {
		return config, err
	}
	limit, err := readDescriptorLimit()
	if err == nil {
		config.MaxConnectionCount, err = computeGatewayConnectionCount(limit, len(c.Cluster.Nodes), config.LoopCount)
	}
	return config, err
}
