package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// AddedNodeInterval is the time between the starts of two added nodes. Simultaneous starts would delay the serving ones.
const AddedNodeInterval = 40 * time.Millisecond

// memberChangeTimeout is how long Reshard continues a change of the members after its context has ended.
const memberChangeTimeout = 10 * time.Second

// ReshardOptions configure Reshard.
type ReshardOptions struct {
	// FollowGroups receives the saved cluster file at the start, and whenever its groups have changed. It starts the
	// added nodes and deletes the removed ones, as FollowGroupsOnLoopback does.
	FollowGroups func(ctx context.Context, config *clusterfile.Config) error
	// OnProgress is called after each round.
	OnProgress func(progress string)
}

// Reshard runs a controller on the cluster file until goal is reached. After a failure or a crash, a call with the same goal continues.
func (s *Supervisor) Reshard(ctx context.Context, goal *clusterfile.ShardingGoal, options ReshardOptions) error {
	unlock, err := s.lockForResize()
	if err != nil {
		return err
	}
	defer unlock()
	s.RefreshPlacement(ctx)
	topology, err := s.CheckTopology(ctx)
	if err != nil {
		return err
	}
	config, err := s.updateClusterFile(ctx, func(current *clusterfile.Config) (*clusterfile.Config, error) {
		if len(current.Incoming) > 0 {
			return nil, fmt.Errorf("%w: %s has %d pending moves of '%v'", ErrMoveInProgress, current.Path, len(current.Incoming), current.GetResize())
		}
		if topology != nil && !goal.IsCancelled {
			if err := cmp.Or(topology.CheckNoOtherResharding(), topology.CheckNoMove()); err != nil {
				return nil, err
			}
		}
		document := catalog.NewDocument(current)
		if err := controller.SetShardingGoal(ctx, document, s.credentials, goal); err != nil {
			return nil, err
		}
		return document.BuildUnmanagedConfig(current, current.GetResize())
	})
	if err != nil {
		return err
	}
	if err := s.pursueGoal(ctx, config, options); errors.Is(err, clusterfile.ErrOutdated) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w; repeat 'cluster %v' to continue", err, goal)
	}
	defer s.ReloadConfig()
	_, err = s.updateClusterFile(ctx, forgetLoopbackNodes)
	return err
}

// forgetLoopbackNodes drops the removed nodes that FollowGroups has deleted. No host confirms the deletion of the others.
func forgetLoopbackNodes(config *clusterfile.Config) (*clusterfile.Config, error) {
	content := config.CloneContent()
	if content.Sharding = content.Sharding.Clone(); content.Sharding != nil {
		content.Sharding.RemovedNodes = slices.DeleteFunc(content.Sharding.RemovedNodes, func(removed clusterfile.RemovedNode) bool { return clusterfile.IsLoopback(removed.Host) })
	}
	return clusterfile.Build(config.Path, content)
}

func (s *Supervisor) pursueGoal(ctx context.Context, config *clusterfile.Config, options ReshardOptions) error {
	resharder := controller.New(s.newFileStore(config, catalog.DefaultSettings), s.credentials, nil)
	defer resharder.Close()
	resharder.Planner = controller.PlanResharding
	// Feeds, snapshots and backups wait from the first command of a change of the members to its last. So an interruption lets that finish.
	roundContext, cancelRounds := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRounds()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(memberChangeTimeout, cancelRounds) })()
	for followedCount, isChangingMembers := 0, false; ; {
		if ctx.Err() != nil && !isChangingMembers {
			return context.Cause(ctx)
		}
		s.ReloadConfig()
		// Another copy of the file may finish a cancelled growth while this one waits for its nodes.
		if err := s.CheckSupersedesNoMember(ctx); err != nil {
			return err
		}
		if config = config.Reload(); config.ShardCount != followedCount {
			if err := options.FollowGroups(ctx, config); err != nil {
				return err
			}
			followedCount = config.ShardCount
		}
		if config.GetSharding().GetGoal() == nil {
			return nil
		}
		round, err := resharder.RunRound(roundContext)
		isChangingMembers = round.Resharding != nil && round.Resharding.IsChangingMembers
		if err == nil && len(round.Alerts) > 0 {
			// Another copy of the file may have changed the shard count first.
			_, err = s.CheckTopology(ctx)
			err = cmp.Or(err, errors.New(round.Alerts[0]))
		}
		if err == nil && round.Resharding != nil {
			options.OnProgress(round.DescribeResharding())
			err = retry.Sleep(roundContext, movePollInterval)
		}
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// FollowGroupsOnLoopback deletes the removed nodes of config on loopback addresses, and starts the added ones. They can only be on this machine.
func (s *Supervisor) FollowGroupsOnLoopback(ctx context.Context, config *clusterfile.Config) error {
	if err := s.DeleteLoopbackNodes(ctx, config); err != nil {
		return err
	}
	// A cancellation must not need the nodes that it deletes.
	if goal := config.GetSharding().GetGoal(); goal != nil && goal.IsCancelled {
		return nil
	}
	next := s.WithConfig(config)
	added := slices.DeleteFunc(config.GetAllNodes(), func(node wire.Address) bool {
		instance := &config.Nodes[node]
		return config.FindNewGroups(instance) == nil || !clusterfile.IsLoopback(instance.Host) || s.CheckListening(ctx, node) == nil
	})
	if len(added) == 0 {
		return nil
	}
	unlock, err := next.lockHosts(ctx, added)
	if err != nil {
		return err
	}
	defer unlock()
	if err := next.waitUntilCanStart(ctx, added); err != nil {
		return err
	}
	for _, node := range added {
		if err := errors.Join(next.Start(node), retry.Sleep(ctx, AddedNodeInterval)); err != nil {
			return err
		}
	}
	return next.WaitUntilListening(ctx, added...)
}
