package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// peerStartTimeout is how long StartHostNodes waits for other hosts before it reports them as absent.
const peerStartTimeout = 10 * time.Second

// LocalNodes are the processes of some hosts.
type LocalNodes struct {
	Hosts     []string
	Instances []wire.Address
	// Destinations are those of clusterfile.Config.Incoming.
	Destinations []clusterfile.Node
}

// SelectLocalNodes returns the processes of host or, if host is empty, of every host whose address
// belongs to this machine.
func SelectLocalNodes(config *clusterfile.Config, host string) (LocalNodes, error) {
	hosts, knownHosts := []string{host}, config.ListHostsWithFiles()
	if host == "" {
		hosts = slices.DeleteFunc(knownHosts, func(host string) bool { return !node.IsLocalHost(host) })
	} else if _, err := config.GetHostNodes(host); !slices.Contains(knownHosts, host) {
		return LocalNodes{}, err
	}
	if len(hosts) == 0 {
		return LocalNodes{}, fmt.Errorf("none of the hosts %s is an address of this machine; select one with --host", strings.Join(config.GetHosts(), ", "))
	}
	isRemote := func(instance clusterfile.Node) bool { return !slices.Contains(hosts, instance.Host) }
	return LocalNodes{
		Hosts:        hosts,
		Instances:    getAddresses(slices.DeleteFunc(slices.Clone(config.Nodes), isRemote)),
		Destinations: slices.DeleteFunc(slices.Clone(config.Incoming), isRemote),
	}, nil
}

// newDestinationSupervisor returns a supervisor whose nodes are the destinations of the moves in planned.
func (s *Supervisor) newDestinationSupervisor(planned *clusterfile.Config) (*Supervisor, error) {
	completed, err := planned.CompleteMoves()
	if err != nil {
		return nil, err
	}
	supervisor, err := NewSupervisor(completed, s.options)
	if err != nil {
		return nil, err
	}
	supervisor.checkStart = node.CheckDestinationStart
	return supervisor, nil
}

// StartDestinations starts those of destinations, which are in planned, that are not running, and waits until they answer.
func (s *Supervisor) StartDestinations(ctx context.Context, planned *clusterfile.Config, destinations []clusterfile.Node) error {
	if len(destinations) == 0 {
		return nil
	}
	supervisor, err := s.newDestinationSupervisor(planned)
	if err != nil {
		return err
	}
	defer supervisor.CloseConnections()
	nodes := getAddresses(destinations)
	unlock, err := supervisor.lockHosts(ctx, nodes)
	if err != nil {
		return err
	}
	defer unlock()
	if err := supervisor.waitUntilCanStart(ctx, nodes); err != nil {
		return err
	}
	if err := supervisor.Start(nodes...); err != nil {
		return err
	}
	// The destination of a move that was cancelled or superseded exits.
	return forEachNode(nodes, func(address wire.Address) error {
		return supervisor.waitForNodes(ctx, []wire.Address{address}, func(ctx context.Context, address wire.Address) error {
			switch process := supervisor.getChild(address); {
			case process != nil && process.hasMoved():
				return nil
			case process == nil && !supervisor.IsRunning(address):
				// The process that Start found was the destination of a cancelled move, and has exited since.
				if err := supervisor.Start(address); err != nil {
					return retry.MarkPermanent(err)
				}
			}
			return supervisor.CheckListening(ctx, address)
		})
	})
}

// StopDestinations stops destinations, and returns how many of them were running.
func (s *Supervisor) StopDestinations(ctx context.Context, destinations []clusterfile.Node) (stoppedCount int, err error) {
	supervisor, err := s.newDestinationSupervisor(s.config)
	if err != nil {
		return 0, err
	}
	return supervisor.StopHostNodes(ctx, getAddresses(destinations))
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
	absentHosts, err = s.completeStart(ctx, nodes, &launched)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("%w; %d of the %d nodes keep running", err, len(s.FilterRunning(nodes, true)), len(nodes))
	} else if err != nil {
		return nil, errors.Join(err, s.Kill(launched...), s.removeMarkersIfAllStopped(nodes))
	}
	return absentHosts, nil
}

// ExcludeBlockedNewNodes returns nodes without those of an unfinished growth, and the reason, if one of these cannot start.
// The other shards do not need them.
func (s *Supervisor) ExcludeBlockedNewNodes(nodes []wire.Address) ([]wire.Address, error) {
	added := slices.DeleteFunc(s.FilterRunning(nodes, false), func(node wire.Address) bool { return s.config.FindNewGroups(&s.config.Nodes[node]) == nil })
	if len(added) == 0 {
		return nodes, nil
	}
	if err := s.checkCanStart(added); err != nil {
		return excludeNodes(nodes, added), fmt.Errorf("the nodes of the added shards were not started: %w", err)
	}
	return nodes, nil
}

// completeStart is waitUntilStarted, but also starts each node outside of launched that exits meanwhile
// without having moved, and adds it to launched. Such a node may have been shutting down.
func (s *Supervisor) completeStart(ctx context.Context, nodes []wire.Address, launched *[]wire.Address) ([]string, error) {
	for preexisting := excludeNodes(nodes, *launched); ; {
		var exited []wire.Address
		var watcher sync.WaitGroup
		waitContext, cancel := context.WithCancel(ctx)
		watcher.Go(func() {
			defer cancel()
			for len(exited) == 0 && retry.Sleep(waitContext, statusPollInterval) == nil {
				exited = s.FilterRunning(preexisting, false)
			}
		})
		absentHosts, err := s.waitUntilStarted(waitContext, nodes)
		cancel()
		if watcher.Wait(); len(exited) == 0 || ctx.Err() != nil {
			return absentHosts, err
		}
		preexisting = excludeNodes(preexisting, exited)
		s.ReloadConfig()
		exited = slices.DeleteFunc(exited, func(node wire.Address) bool {
			instance := s.GetConfig().FindNode(node)
			return instance == nil || instance.Location != s.config.Nodes[node].Location
		})
		if err := s.checkCanStart(exited); err != nil {
			return nil, err
		}
		if err := s.Start(exited...); err != nil {
			return nil, err
		}
		*launched = append(*launched, exited...)
	}
}

func excludeNodes(nodes, excluded []wire.Address) []wire.Address {
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.Address) bool { return slices.Contains(excluded, node) })
}

// HasMoved reports whether the process that this supervisor started for node has exited because its replica is elsewhere.
func (s *Supervisor) HasMoved(node wire.Address) bool {
	process := s.getChild(node)
	return process != nil && process.hasMoved()
}

// isRemoved reports whether a resharding has deleted the group of node since s was created. It saves the cluster file before it stops a node.
func (s *Supervisor) isRemoved(node wire.Address) bool {
	config, initial := s.GetConfig(), s.config.FindNode(node)
	if instance := config.FindNode(node); instance != nil && initial != nil {
		// A later growth can have added the shard again.
		return config.GetGroups().IsAfter(s.config.GetGroups()) && instance.Generation > initial.Generation
	}
	// Until the monitor has reloaded the file, it also lacks the nodes that a growth has added.
	return initial != nil && !s.config.GetGroups().IsAfter(config.GetGroups())
}

// waitUntilStarted waits for a node that has moved for at most peerStartTimeout, because its new host may be down or unknown.
func (s *Supervisor) waitUntilStarted(ctx context.Context, nodes []wire.Address) (absentHosts []string, err error) {
	err = s.waitForNodes(ctx, nodes, func(ctx context.Context, node wire.Address) error {
		if s.HasMoved(node) {
			return nil
		}
		return s.CheckListening(ctx, node)
	})
	if err != nil {
		return nil, err
	}
	for {
		attemptContext, cancel := context.WithTimeout(ctx, peerStartTimeout)
		err := s.waitUntilServingTogether(attemptContext, nodes)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return nil, err
		}
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node wire.Address) bool { return s.HasMoved(node) || s.isRemoved(node) })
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
		dependencies := node.ListPeers()
		status, err := s.GetStatus(ctx, node)
		if err == nil && status.IsMigrating {
			dependencies = append(dependencies, s.config.GetLastShardNodes()...)
		}
		if status.Move.Phase == admin.MoveSealed {
			destination := placement.Entry{Node: node, Location: status.Move.Destination}
			if _, err := s.GetInstanceStatus(ctx, destination); err != nil && !slices.Contains(absentHosts, destination.Host) {
				absentHosts = append(absentHosts, destination.Host)
			}
		}
		for _, peer := range dependencies {
			if instance := s.GetConfig().FindNode(peer); instance != nil && !slices.Contains(checkedHosts, instance.Host) {
				checkedHosts = append(checkedHosts, instance.Host)
				if s.CheckListening(ctx, peer) != nil {
					absentHosts = append(absentHosts, instance.Host)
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
// Nodes that another program has started have no PID file, and keep their markers.
func (s *Supervisor) removeMarkersIfAllStopped(nodes []wire.Address) error {
	if len(s.FilterRunning(nodes, false)) < len(s.config.Nodes) {
		return nil
	}
	return forEachNode(nodes, func(address wire.Address) error { return node.RemoveUnusedMarker(s.config, address) })
}
