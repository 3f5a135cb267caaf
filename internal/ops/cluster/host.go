package cluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// peerStartTimeout is how long StartHostNodes waits for other hosts before it reports them as absent.
const peerStartTimeout = 10 * time.Second

// SelectLocalNodes returns the nodes of host or, if host is empty, of every host whose address
// belongs to this machine.
func SelectLocalNodes(config *clusterfile.Config, host string) ([]wire.Address, error) {
	if host != "" {
		return config.GetHostNodes(host)
	}
	localHosts := slices.DeleteFunc(config.GetHosts(), func(host string) bool {
		return checkPortIsFree(net.JoinHostPort(host, "0")) != nil
	})
	if len(localHosts) == 0 {
		return nil, fmt.Errorf("none of the hosts %s is an address of this machine; select one with --host", strings.Join(config.GetHosts(), ", "))
	}
	return slices.DeleteFunc(config.GetAllNodes(), func(node wire.Address) bool {
		return !slices.Contains(localHosts, config.Nodes[node].Host)
	}), nil
}

// StartHostNodes starts those of nodes that are not running, and waits until all of nodes serve. If they
// cannot because other hosts are down, it leaves them running and returns those hosts. After any
// other failure, and when ctx is cancelled, it kills the nodes that it started. When ctx reaches
// its deadline they keep running, because a node can need a long time to copy its data.
func (s *Supervisor) StartHostNodes(ctx context.Context, nodes []wire.Address) (absentHosts []string, err error) {
	unlock, err := s.lockHosts(ctx, nodes)
	if err != nil {
		return nil, err
	}
	defer unlock()
	launched := s.FilterRunning(nodes, false)
	if err := s.checkCanStart(launched); err != nil {
		return nil, err
	}
	if err := s.Start(launched...); err != nil {
		return nil, err
	}
	absentHosts, err = s.waitUntilStarted(ctx, nodes)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("%w; the nodes keep running", err)
	} else if err != nil {
		return nil, errors.Join(err, s.Kill(launched...), s.removeMarkersIfAllStopped(nodes))
	}
	return absentHosts, nil
}

func (s *Supervisor) waitUntilStarted(ctx context.Context, nodes []wire.Address) (absentHosts []string, err error) {
	if err := s.WaitUntilListening(ctx, nodes...); err != nil {
		return nil, err
	}
	for {
		attemptContext, cancel := context.WithTimeout(ctx, peerStartTimeout)
		err := s.WaitUntilServing(attemptContext, nodes...)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return nil, err
		}
		if err := s.checkRunningNodes(ctx, nodes); err != nil {
			return nil, err
		}
		if absentHosts := s.findAbsentHosts(ctx, nodes); len(absentHosts) > 0 {
			return absentHosts, nil
		}
	}
}

// findAbsentHosts returns the hosts of the nodes that do not answer, among those that nodes wait for.
func (s *Supervisor) findAbsentHosts(ctx context.Context, nodes []wire.Address) []string {
	var checkedHosts, absentHosts []string
	for _, node := range nodes {
		dependencies := getPeers(node)
		if status, err := s.GetStatus(ctx, node); err == nil && status.IsMigrating {
			dependencies = append(dependencies, s.config.GetLastShardNodes()...)
		}
		for _, peer := range dependencies {
			if host := s.config.Nodes[peer].Host; !slices.Contains(checkedHosts, host) {
				checkedHosts = append(checkedHosts, host)
				if s.CheckListening(ctx, peer) != nil {
					absentHosts = append(absentHosts, host)
				}
			}
		}
	}
	return absentHosts
}

// StopHostNodes stops nodes, and returns how many of them were running.
func (s *Supervisor) StopHostNodes(ctx context.Context, nodes []wire.Address) (stoppedCount int, err error) {
	unlock, err := s.lockHosts(ctx, nodes)
	if err != nil {
		return 0, err
	}
	defer unlock()
	running := s.FilterRunning(nodes, true)
	if err := s.Stop(running...); err != nil {
		return 0, err
	}
	return len(running), s.removeMarkersIfAllStopped(nodes)
}

// removeMarkersIfAllStopped removes the restart markers if nodes is the whole cluster and none of
// it runs. A marker only lets a node start while a peer is down, and these start together.
func (s *Supervisor) removeMarkersIfAllStopped(nodes []wire.Address) error {
	if len(s.FilterRunning(nodes, false)) < len(s.config.Nodes) {
		return nil
	}
	return s.RemoveMarkers(nodes...)
}
