package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// clusterFileLock is the name of the lock of the commands that rewrite the cluster file.
const clusterFileLock = "cluster-file"

// ErrMoveInProgress means that another change of the hosts has neither finished nor been cancelled.
var ErrMoveInProgress = errors.New("another move is in progress")

// ResizeOptions configure Resize.
type ResizeOptions struct {
	// BasePort is that of clusterfile.Config.PlanResize.
	BasePort int
	// IsPlanOnly ends the call once the moves are planned and reserved.
	IsPlanOnly bool
	// MovesPerHost limits the moves in which a host takes part at once.
	MovesPerHost int
	Copy         admin.CopyOptions
	// Timeout limits each move.
	Timeout time.Duration
	// OnPlan receives the cluster file with the moves that remain, once it is saved.
	OnPlan func(planned *clusterfile.Config)
	// OnProgress receives a line of text for each move that ends or waits. Calls can be concurrent.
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
	options.OnPlan(planned)
	if err := s.reserveSources(ctx, planned); err != nil || options.IsPlanOnly {
		return err
	}
	if err := s.startLoopbackDestinations(ctx, planned); err != nil {
		return err
	}
	if err := s.shareMemory(ctx, planned, &options); err != nil {
		return err
	}
	if err := s.runMoves(ctx, planned, &options); err != nil {
		return err
	}
	completed, err := planned.CompleteMoves()
	if err != nil {
		return err
	}
	return saveWithoutResize(completed)
}

func (s *Supervisor) lockForResize() (unlock func(), err error) {
	// A context that has ended makes the lock fail instead of waiting.
	ctx, cancel := context.WithCancelCause(context.Background())
	cancel(ErrMoveInProgress)
	lockFile, err := s.acquireLock(ctx, clusterFileLock)
	if err != nil {
		return nil, err
	}
	return func() { _ = unlockFile(lockFile) }, nil // The lock also ends with the process.
}

func saveWithoutResize(config *clusterfile.Config) error {
	cleared, err := config.ClearResize()
	if err != nil {
		return err
	}
	return cleared.Save()
}

// planResize returns the saved plan of resize, without the moves that are complete.
func (s *Supervisor) planResize(ctx context.Context, resize clusterfile.Resize, basePort int) (*clusterfile.Config, error) {
	s.RefreshPlacement(ctx)
	config := s.GetConfig()
	if pending := config.GetResize(); pending.IsEqual(resize) && !resize.IsEqual(clusterfile.Resize{}) {
		return config, nil
	} else if len(config.Incoming) > 0 {
		return nil, fmt.Errorf("%w: %s has %d pending moves; finish them with 'cluster %v', or run 'cluster cancel-moves'",
			ErrMoveInProgress, config.Path, len(config.Incoming), pending)
	}
	planned, err := config.PlanResize(resize, basePort)
	if err != nil {
		return nil, err
	}
	if err := s.checkNoOtherMove(ctx, config, true); err != nil {
		return nil, err
	}
	if planned.IsSecure() && len(resize.AddedHosts) > 0 {
		if err := planned.IssueNodeCertificate(); err != nil {
			return nil, err
		}
	}
	if err := planned.Save(); err != nil {
		return nil, err
	}
	s.ReloadConfig()
	return planned, nil
}

// checkNoOtherMove fails if a node is part of a move that config does not plan, or if isEveryNodeRequired
// and a node does not answer.
func (s *Supervisor) checkNoOtherMove(ctx context.Context, config *clusterfile.Config, isEveryNodeRequired bool) error {
	return forEachNode(config.GetAllNodes(), func(node wire.Address) error {
		status, err := s.GetHolderStatus(ctx, config.Nodes[node].GetEntry())
		switch planned := config.FindIncoming(node); {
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
func (s *Supervisor) reserveSources(ctx context.Context, planned *clusterfile.Config) error {
	_ = forEachNode(getAddresses(planned.Incoming), func(node wire.Address) error {
		return s.reserveSource(ctx, planned, node) // Each move repeats this, and reports a failure.
	})
	return s.checkNoOtherMove(ctx, planned, false)
}

func (s *Supervisor) reserveSource(ctx context.Context, planned *clusterfile.Config, node wire.Address) error {
	return s.callHolder(ctx, &planned.Nodes[node], func(ctx context.Context, source admin.Client) error {
		return source.ReserveMove(ctx, admin.Reservation{Destination: planned.FindIncoming(node).Location, PlannedMoveCount: len(planned.Incoming)})
	})
}

// callHolder calls action once the status has shown that holder, and no other process, is at its address.
func (s *Supervisor) callHolder(ctx context.Context, holder *clusterfile.Node, action func(context.Context, admin.Client) error) error {
	const callTimeout = 15 * time.Second
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := s.GetHolderStatus(ctx, holder.GetEntry()); err != nil {
		return err
	}
	return action(ctx, s.GetHolderClient(holder.Location))
}

// startLoopbackDestinations starts the destinations on loopback addresses that do not answer. They can
// only be on this machine.
func (s *Supervisor) startLoopbackDestinations(ctx context.Context, planned *clusterfile.Config) error {
	return s.StartDestinations(ctx, planned, slices.DeleteFunc(slices.Clone(planned.Incoming), func(destination clusterfile.Node) bool {
		if !clusterfile.IsLoopback(destination.Host) {
			return true
		}
		_, err := s.GetHolderStatus(ctx, destination.GetEntry())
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

// CancelMoves ends every move whose source is not sealed, whichever copy of the cluster file planned
// it, and saves the file without the plan. Replicas that have moved stay where they are. It returns
// the number of cancelled moves, and the hosts on which a process could not be told.
func (s *Supervisor) CancelMoves(ctx context.Context) (cancelledCount int, unreachedHosts []string, err error) {
	unlock, err := s.lockForResize()
	if err != nil {
		return 0, nil, err
	}
	defer unlock()
	s.RefreshPlacement(ctx)
	config := s.GetConfig()
	results := make([]cancellation, len(config.Nodes))
	_ = forEachNode(config.GetAllNodes(), func(node wire.Address) error {
		results[node] = s.cancelMove(ctx, config, node)
		return nil
	})
	if err := ctx.Err(); err != nil {
		return 0, nil, err
	}
	var sealed []placement.Entry
	for _, result := range results {
		sealed, unreachedHosts = append(sealed, result.sealed...), append(unreachedHosts, result.unreachedHosts...)
		if result.isCancelled {
			cancelledCount++
		}
	}
	if config, err = config.MergeEntries(sealed); err != nil {
		return 0, nil, err
	}
	slices.Sort(unreachedHosts)
	return cancelledCount, slices.Compact(unreachedHosts), saveWithoutResize(config)
}

// cancellation is the result of cancelMove.
type cancellation struct {
	isCancelled bool
	// sealed has the destination if the source has given the replica up.
	sealed         []placement.Entry
	unreachedHosts []string
}

// cancelMove asks the source first, because it decides between the seal and the cancellation.
func (s *Supervisor) cancelMove(ctx context.Context, config *clusterfile.Config, node wire.Address) (result cancellation) {
	cancelHolder := func(ctx context.Context, holder admin.Client) error { return holder.CancelMove(ctx) }
	source, destination := &config.Nodes[node], config.FindIncoming(node)
	status, err := s.GetHolderStatus(ctx, source.GetEntry())
	if err == nil && status.Move.Phase.IsSource() {
		destination = &clusterfile.Node{Address: node, Location: status.Move.Destination}
		if err = s.callHolder(ctx, source, cancelHolder); err != nil {
			if status, _ = s.GetHolderStatus(ctx, source.GetEntry()); status.Move.Phase != "" && status.Move.Phase != admin.MoveReserved {
				return cancellation{sealed: []placement.Entry{destination.GetEntry()}}
			}
		}
	}
	if destination == nil {
		return result
	}
	if result.isCancelled = true; err != nil {
		result.unreachedHosts = append(result.unreachedHosts, source.Host)
	}
	if err := s.callHolder(ctx, destination, cancelHolder); err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
		result.unreachedHosts = append(result.unreachedHosts, destination.Host)
	}
	return result
}
