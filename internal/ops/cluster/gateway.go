package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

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

	process *os.Process
	ports   *PortReservation
	logFile *os.File
	// exited is closed once the process is reaped. state is valid from then on.
	exited chan struct{}
	state  *os.ProcessState
}

// StartGateway starts a gateway for the supervisor's cluster, and waits until it is ready.
func (s *Supervisor) StartGateway(ctx context.Context, arguments ...string) (_ *Gateway, err error) {
	g := &Gateway{Admin: s.GetClient(0), exited: make(chan struct{})}
	if g.ports, err = ReservePorts([]string{clusterfile.DefaultHost}, 1); err != nil {
		return nil, err
	}
	if g.logFile, err = os.CreateTemp("", "puckett-gateway-*.log"); err != nil {
		g.ports.Release()
		return nil, fmt.Errorf("create the gateway's log: %w", err)
	}
	config := s.GetConfig()
	g.Address = net.JoinHostPort(clusterfile.DefaultHost, strconv.Itoa(g.ports.BasePort))
	g.Admin.BaseURL = config.GetAddressURL(g.Address)
	command := exec.Command(s.options.Executable, append([]string{"gateway", "--cluster", config.Path, "--listen", g.Address}, arguments...)...)
	command.Stdout, command.Stderr, command.SysProcAttr = g.logFile, g.logFile, newProcessAttributes(false)
	started := make(chan error)
	go g.runProcess(command, started)
	if err = <-started; err == nil {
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
