package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// clusterFileLock is the name of the lock of the commands that change hosts or shards, for their whole duration.
const clusterFileLock = "cluster-file"

// ErrMoveInProgress means that another change of the hosts has neither finished nor been cancelled.
var ErrMoveInProgress = errors.New("another move is in progress")

// ResizeOptions configure Resize.
type ResizeOptions struct {
	// BasePort is that of PlanResize.
	BasePort int
	// IsPlanOnly ends the call once the moves are planned and reserved.
	IsPlanOnly bool
	// MovesPerHost limits the moves in which a host takes part at once.
	MovesPerHost int
	Copy         admin.CopyOptions
	// Timeout limits the time in which no move ends.
	Timeout time.Duration
	// OnPlan receives the cluster file with the moves that remain, once it is saved.
	OnPlan func(planned *clusterfile.Config)
	// OnProgress receives a line of text for each move that ends or waits.
	OnProgress func(line string)
}

// Resize adds or removes hosts while the cluster serves, and saves the cluster file. After a failure
// or a crash, a call with the same resize continues.
//
// The cluster file has the plan, and the nodes have all the progress. Each source accepts one
// reservation, which keeps commands with different copies of the file apart.
func (s *Supervisor) Resize(ctx context.Context, resize clusterfile.Resize, options ResizeOptions) error {
	if options.MovesPerHost < 1 || options.Copy.BytesPerSecond < 0 || options.Timeout <= 0 {
		return fmt.Errorf("%d moves per host, %d bytes per second and a timeout of %v, expected at least 1, at least 0 and above 0s",
			options.MovesPerHost, options.Copy.BytesPerSecond, options.Timeout)
	}
	unlock, err := s.lockForResize()
	if err != nil {
		return err
	}
	defer unlock()
	planned, err := s.planResize(ctx, resize, options.BasePort)
	if err != nil {
		return err
	}
	s.ReloadConfig()
	options.OnPlan(planned)
	if err := s.reserveSources(ctx, planned, options.IsPlanOnly); err != nil || options.IsPlanOnly {
		return err
	}
	if err := s.startLoopbackDestinations(ctx, planned); err != nil {
		return err
	}
	if err := s.runMoves(ctx, planned, &options); err != nil {
		return err
	}
	return s.finishResize(ctx, planned, &options)
}

// finishResize saves the cluster file without the plan, and fails unless the nodes confirm the result of its resize.
func (s *Supervisor) finishResize(ctx context.Context, planned *clusterfile.Config, options *ResizeOptions) error {
	if err := s.waitForAllShards(ctx, options); err != nil {
		return err
	}
	// The command can be repeated only while the file has the plan, so every wait precedes the change of the file.
	s.waitForSourceExits(ctx, planned)
	// A growth that began with another copy of the file may have added nodes to the removed hosts.
	if _, err := s.CheckTopology(ctx); err != nil {
		return err
	}
	if err := s.checkNoOtherMove(ctx, s.GetConfig(), false); err != nil {
		return err
	}
	saved, err := s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		if len(current.Incoming) > 0 {
			return nil, fmt.Errorf("%w: %s now has %d pending moves of '%v'", ErrMoveInProgress, current.Path, len(current.Incoming), current.GetResize())
		}
		return current.ClearResize()
	})
	if err != nil {
		return err
	}
	s.ReloadConfig()
	if hosts := listUnfinishedHosts(saved, planned.GetResize()); len(hosts) > 0 {
		return fmt.Errorf("the plan in %s was outdated, and has not added or removed the hosts %v; repeat the command for them", saved.Path, hosts)
	}
	return nil
}

// waitForAllShards also covers the moves that an earlier command began. A node answers only for its own
// generation, so the configuration then has the current location of each.
func (s *Supervisor) waitForAllShards(ctx context.Context, options *ResizeOptions) error {
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	for shard := range keyspace.ShardID(s.config.ShardCount) {
		reportTime := time.Now().Add(waitReportInterval)
		err := retry.RunUntilSuccess(ctx, movePollInterval, func() error {
			err := s.checkShardServes(ctx, shard)
			if errors.Is(err, admin.ErrDenied) {
				return retry.MarkPermanent(err)
			} else if err != nil && time.Now().After(reportTime) {
				reportTime = time.Now().Add(waitReportInterval)
				options.OnProgress(fmt.Sprintf("Shard %d: %v", shard, err))
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("no move is left, but shard %d does not have three ready replicas: %w", shard, err)
		}
	}
	return nil
}

// checkShardServes fails unless all replicas of shard are ready and have all their data.
func (s *Supervisor) checkShardServes(ctx context.Context, shard keyspace.ShardID) error {
	for _, node := range getShardReplicas([]wire.Address{wire.GetNodeAddress(shard, 0)}) {
		if status, err := s.GetStatus(ctx, node); err != nil {
			// A move that an earlier command started may have ended since the plan was loaded.
			s.RefreshPlacement(ctx)
			return fmt.Errorf("waiting for node %v: %w", node, err)
		} else if err := status.CheckAvailable(); err != nil {
			return fmt.Errorf("waiting for node %v: %w", node, err)
		}
	}
	return nil
}

// listUnfinishedHosts returns the added hosts of resize that have no node in config, and the removed ones that have one.
func listUnfinishedHosts(config *clusterfile.Config, resize clusterfile.Resize) []string {
	return slices.DeleteFunc(slices.Concat(resize.AddedHosts, resize.RemovedHosts), func(host string) bool {
		return slices.Contains(resize.AddedHosts, host) == (config.FindSeed(host) != nil)
	})
}

func (s *Supervisor) lockForResize() (unlock func(), err error) {
	// A context that has ended makes the lock fail instead of waiting.
	ctx, cancel := context.WithCancelCause(context.Background())
	cancel(ErrMoveInProgress)
	return s.acquireLock(ctx, clusterFileLock)
}

// planResize returns the saved plan of resize, without the moves that are complete.
func (s *Supervisor) planResize(ctx context.Context, resize clusterfile.Resize, basePort int) (*clusterfile.Config, error) {
	s.RefreshPlacement(ctx)
	if err := s.checkNoResharding(ctx); err != nil {
		return nil, err
	}
	config := s.GetConfig()
	// Only the copy of the command that finishes a resize loses its record, so the record alone is no plan.
	isPlanCurrent := len(config.Incoming) > 0 || len(listUnfinishedHosts(config, resize)) == 0
	if pending := config.GetResize(); isPlanCurrent && pending.IsEqual(resize) && !resize.IsEqual(clusterfile.Resize{}) {
		return config, nil
	} else if len(config.Incoming) > 0 {
		return nil, fmt.Errorf("%w: %s has %d pending moves; finish them with 'cluster %v', or run 'cluster cancel-moves'",
			ErrMoveInProgress, config.Path, len(config.Incoming), pending)
	}
	// Invalid hosts are reported even if a node does not answer.
	if _, err := PlanResize(config, resize, basePort); err != nil {
		return nil, err
	}
	if err := s.checkNoOtherMove(ctx, config, true); err != nil {
		return nil, err
	}
	return s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		planned, err := PlanResize(current, resize, basePort)
		if err == nil && planned.IsSecure() && len(resize.AddedHosts) > 0 {
			err = planned.IssueNodeCertificate()
		}
		return planned, err
	})
}

// checkNoResharding is CheckTopology for a change of the hosts. Pending moves may always finish, because Reshard refuses them.
func (s *Supervisor) checkNoResharding(ctx context.Context) error {
	topology, err := s.CheckTopology(ctx)
	if err != nil || topology == nil || len(s.GetConfig().Incoming) > 0 {
		return err
	}
	if goal := s.GetConfig().GetSharding().GetGoal(); goal != nil {
		return fmt.Errorf("%s has the unfinished 'cluster %v'; repeat that command, or run 'cluster reshard --cancel'", s.GetConfig().Path, goal)
	}
	return topology.CheckNoOtherResharding()
}

// checkNoOtherMove fails if a node is part of a move that config does not plan, or if isEveryNodeRequired
// and a node does not answer.
func (s *Supervisor) checkNoOtherMove(ctx context.Context, config *clusterfile.Config, isEveryNodeRequired bool) error {
	return forEachNode(config.GetAllNodes(), func(node wire.Address) error {
		status, err := s.GetInstanceStatus(ctx, config.Nodes[node].GetEntry())
		switch planned := config.FindIncoming(node); {
		case controller.IsRefusal(err):
			return err
		case err != nil && isEveryNodeRequired:
			return fmt.Errorf("it does not answer on %s; start it, or run 'cluster replace-host' if that machine is gone: %w", config.Nodes[node].Host, err)
		case err == nil && status.Move.Phase.IsSource() && (planned == nil || planned.Location != status.Move.Destination):
			return fmt.Errorf("%w: it is reserved for %s by a command with another copy of the cluster file; finish that command, or run 'cluster cancel-moves'",
				ErrMoveInProgress, status.Move.Destination.Host)
		}
		return nil
	})
}

// reserveSources checks for other moves last, so that of two commands that start together, at most one continues.
// Unless isPlanOnly, each move repeats its reservation, so that only a refusal is an error here.
func (s *Supervisor) reserveSources(ctx context.Context, planned *clusterfile.Config, isPlanOnly bool) error {
	err := forEachNode(getAddresses(planned.Incoming), func(node wire.Address) error {
		if err := s.reserveSource(ctx, planned, node); err != nil && (isPlanOnly || controller.IsRefusal(err)) {
			return fmt.Errorf("it is not reserved for its move; repeat the command, or run 'cluster cancel-moves': %w", err)
		}
		return nil
	})
	return cmp.Or(s.checkNoOtherMove(ctx, planned, false), err)
}

func (s *Supervisor) reserveSource(ctx context.Context, planned *clusterfile.Config, node wire.Address) error {
	return s.callInstance(ctx, &planned.Nodes[node], func(ctx context.Context, source admin.Client) error {
		return source.ReserveMove(ctx, admin.Reservation{Destination: planned.FindIncoming(node).Location, PlannedMoveCount: len(planned.Incoming)})
	})
}

// callInstance calls action once the status has shown that instance, and no other process, is at its address.
func (s *Supervisor) callInstance(ctx context.Context, instance *clusterfile.Node, action func(context.Context, admin.Client) error) error {
	const callTimeout = 15 * time.Second
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := s.GetInstanceStatus(ctx, instance.GetEntry()); err != nil {
		return err
	}
	return action(ctx, s.GetInstanceClient(instance.Location))
}

// startLoopbackDestinations starts the destinations on loopback addresses that do not answer. They can
// only be on this machine.
func (s *Supervisor) startLoopbackDestinations(ctx context.Context, planned *clusterfile.Config) error {
	return s.StartDestinations(ctx, planned, slices.DeleteFunc(slices.Clone(planned.Incoming), func(destination clusterfile.Node) bool {
		if !clusterfile.IsLoopback(destination.Host) {
			return true
		}
		_, err := s.GetInstanceStatus(ctx, destination.GetEntry())
		return err == nil
	}))
}

func getAddresses(nodes []clusterfile.Node) []wire.Address {
	addresses := make([]wire.Address, len(nodes))
	for index := range nodes {
		addresses[index] = nodes[index].Address
	}
	return addresses
}
