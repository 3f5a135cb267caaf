package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// Gateway is a `puckett gateway` process on a free loopback port. It ends with this process.
type Gateway struct {
	// Address is HOST:PORT.
	Address string
	// Admin reaches the gateway's readiness check and profiles.
	Admin admin.Client

	process *child
	command *exec.Cmd
	ports   *PortReservation
	logFile *os.File
}

// StartGateway starts a gateway for the supervisor's cluster, and waits until it is ready.
func (s *Supervisor) StartGateway(ctx context.Context, arguments ...string) (_ *Gateway, err error) {
	g := &Gateway{Admin: s.GetClient(0)}
	if g.ports, err = ReservePorts(1); err != nil {
		return nil, err
	}
	if g.logFile, err = os.CreateTemp("", "puckett-gateway-*.log"); err != nil {
		g.ports.Release()
		return nil, fmt.Errorf("create the gateway's log: %w", err)
	}
	config := s.GetConfig()
	g.Address = net.JoinHostPort(clusterfile.DefaultHost, strconv.Itoa(g.ports.BasePort))
	g.Admin.BaseURL = strings.Replace(config.GetURL(0), config.Nodes[0].HTTPAddress, g.Address, 1)
	g.command = exec.Command(s.options.Executable, append([]string{"gateway", "--cluster", config.Path, "--listen", g.Address}, arguments...)...)
	g.command.Stdout, g.command.Stderr, g.command.SysProcAttr = g.logFile, g.logFile, newProcessAttributes(false)
	if g.process, err = startChild(g.command, 0); err == nil {
		err = retry.RunUntilSuccess(ctx, exitPollInterval, func() error {
			if err := g.CheckRunning(); err != nil {
				return retry.MarkPermanent(err)
			}
			return g.Admin.CheckReadiness(ctx)
		})
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start a gateway: %w", err), g.Close())
	}
	return g, nil
}

// CheckRunning returns an error with the exit status and the last output of a gateway that has ended.
func (g *Gateway) CheckRunning() error {
	if !g.process.hasExited() {
		return nil
	}
	return fmt.Errorf("gateway %s: %v; its log ends with:\n%s", g.Address, g.process.state, ReadLogTail(g.logFile.Name()))
}

// GetUsage measures the gateway's process.
func (g *Gateway) GetUsage() Usage { return g.process.getUsage() }

// EndWithSignal sends signal, and returns the exit code once the process has ended.
func (g *Gateway) EndWithSignal(signal syscall.Signal) (exitCode int) {
	_ = g.command.Process.Signal(signal) // It fails only if the process has ended.
	<-g.process.exited
	return g.process.state.ExitCode()
}

// Close kills the gateway, and deletes its log.
func (g *Gateway) Close() error {
	defer g.ports.Release()
	if g.process != nil {
		g.EndWithSignal(syscall.SIGKILL)
	}
	return errors.Join(g.logFile.Close(), os.Remove(g.logFile.Name()))
}
