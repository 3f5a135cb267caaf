package move

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/filesync"
)

const (
	movePollInterval = 200 * time.Millisecond
	// retirementTimeout is how long a superseded source waits for the new instance to rejoin. It then
	// exits and keeps its files.
	retirementTimeout = 30 * time.Second
)

// moveSource is the side of a move that gives the replica up.
//
// The seal is the commit point of a move. Before it, the move can be cancelled. After it, the source
// never runs the replica again, so its files have all that the replica has ever acknowledged, and a
// destination that copies them loses nothing.
type moveSource struct {
	*Mover
	// phaseMutex serializes the changes of the source's phase.
	phaseMutex sync.Mutex
	// sealed is closed to stop the replica, and replicaStopped once its files are closed.
	sealed, replicaStopped chan struct{}
	describer              filesync.Describer
}

func newMoveSource(m *Mover) *moveSource {
	return &moveSource{Mover: m, sealed: make(chan struct{}), replicaStopped: make(chan struct{})}
}

// runUntilMoved runs the replica unless it is sealed, and then serves its files. It returns ErrMoved
// once there is a later instance.
func (s *moveSource) runUntilMoved(ctx context.Context) error {
	var err error
	if s.explainMove() == "" {
		err = s.runUntilSealed(ctx)
	}
	if err != nil || ctx.Err() != nil {
		return err
	}
	close(s.replicaStopped)
	if s.explainMove() == "" {
		return s.checkIsLatestInstance()
	}
	return s.retireAfterTakeover(ctx)
}

func (s *moveSource) runUntilSealed(ctx context.Context) error {
	ctx, stopReplica := context.WithCancel(ctx)
	defer stopReplica()
	go func() {
		_ = s.waitUntilSuperseded(ctx) // runUntilMoved repeats the check.
		stopReplica()
	}()
	go func() {
		select {
		case <-s.sealed:
			stopReplica()
		case <-ctx.Done():
		}
	}()
	return s.Node.RunReplica(ctx)
}

// retireAfterTakeover deletes the files once a later instance has rejoined, which means that its own
// disk has all that the replica has acknowledged.
func (s *moveSource) retireAfterTakeover(ctx context.Context) error {
	observer := s.NewMonitor()
	defer observer.CloseConnections()
	instance := placement.Entry{Node: s.Self, Location: s.getMove().Destination}
	for lastCurrentTime := time.Now(); s.getMove().Phase != admin.MoveRetired; {
		if status, err := observer.GetInstanceStatus(ctx, instance); err != nil {
			s.refreshLocations(ctx, observer)
		} else if status.HasRejoined {
			break
		}
		if err := s.checkIsLatestInstance(); err == nil {
			lastCurrentTime = time.Now()
		} else if instance = s.Locations.GetRevision().GetEntry(s.Self); time.Since(lastCurrentTime) > retirementTimeout {
			return fmt.Errorf("%w; it has not rejoined, so %s is kept", err, s.Directory.GetPath())
		}
		if err := retry.Sleep(ctx, movePollInterval); err != nil {
			return err
		}
	}
	s.Locations.MergeEntries([]placement.Entry{instance})
	if err := s.FS.RetryOperation(func() error { return saveRetirement(s.Directory, s.getMove()) }); err != nil {
		return err
	}
	s.move.Store(new(getRetiredMove(s.getMove())))
	if err := errors.Join(s.removeReplicaFiles(), s.removeMarker()); err != nil {
		s.Logger.Warn("cannot delete the files of the moved replica", "error", err)
	}
	return s.checkIsLatestInstance()
}

// ReserveMove implements admin.Mover.
func (m *Mover) ReserveMove(_ context.Context, reservation admin.Reservation) error {
	own, destination := m.getInstance().Location, reservation.Destination
	if err := destination.Validate(); err != nil {
		return fmt.Errorf("destination: %w", err)
	}
	m.source.phaseMutex.Lock()
	defer m.source.phaseMutex.Unlock()
	switch {
	case m.getMove().Phase != "":
		return m.checkIsSourceFor(destination)
	case destination.Generation <= own.Generation:
		return fmt.Errorf("the destination has generation %d, expected at least %d", destination.Generation, own.Generation+1)
	}
	return m.saveMove(admin.Move{Phase: admin.MoveReserved, Source: own, Destination: destination, PlannedMoveCount: reservation.PlannedMoveCount})
}

func (m *Mover) checkIsSourceFor(destination placement.Location) error {
	switch move := m.getMove(); {
	case move.Phase == "":
		return fmt.Errorf("node %v is not reserved for a move", m.Self)
	case !move.Phase.IsSource() || move.Destination != destination:
		return fmt.Errorf("node %v is part of another move, to %s", m.Self, move.Destination.GetHTTPAddress())
	}
	return nil
}

func (s *moveSource) releaseReservation() error {
	s.phaseMutex.Lock()
	defer s.phaseMutex.Unlock()
	if move := s.getMove(); move.Phase != "" && move.Phase != admin.MoveReserved {
		return fmt.Errorf("node %v has already given its replica to %s", s.Self, move.Destination.Host)
	}
	return s.saveMove(admin.Move{})
}

// SealReplica implements admin.Mover.
func (m *Mover) SealReplica(ctx context.Context, destination placement.Location) ([]filesync.File, error) {
	if err := m.source.recordSeal(destination); err != nil {
		return nil, err
	}
	select {
	case <-m.source.replicaStopped:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	logFileNames := m.Node.ListClosedLogFiles()
	if logFileNames == nil {
		// The process has restarted since the seal, so it does not know which segments are spare.
		entries, err := os.ReadDir(m.Directory.GetPath(datadir.LogDirectoryName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			logFileNames = append(logFileNames, entry.Name())
		}
	}
	files, err := m.describeFiles(logFileNames, func(error) bool { return false })
	if m.getMove().Phase != admin.MoveSealed {
		return nil, fmt.Errorf("node %v has deleted its files", m.Self)
	}
	return files, err
}

// recordSeal hands over leadership, and makes the seal durable before it stops the replica.
func (s *moveSource) recordSeal(destination placement.Location) error {
	s.phaseMutex.Lock()
	defer s.phaseMutex.Unlock()
	if err := s.checkIsSourceFor(destination); err != nil || s.getMove().Phase != admin.MoveReserved {
		return err
	}
	if err := writeMove(s.Directory.GetPath(retirementFileName), getRetiredMove(s.getMove())); err != nil {
		return err
	}
	return s.Node.HandOverReplica(func() error {
		if err := s.saveMovePhase(admin.MoveSealed); err != nil {
			return err
		}
		s.Logger.Info("sealed the replica for a move", "destination", destination.Host)
		close(s.sealed)
		return nil
	})
}

// ListFiles implements admin.Mover.
func (m *Mover) ListFiles(ctx context.Context) ([]filesync.File, error) {
	logFileNames, err := m.Node.ListLogFiles(ctx)
	if err != nil {
		return nil, err
	}
	return m.describeFiles(logFileNames, func(err error) bool { return errors.Is(err, fs.ErrNotExist) })
}

// describeFiles describes the named files of the log and those of the store. It omits a file whose
// error passes isIgnored.
func (m *Mover) describeFiles(logFileNames []string, isIgnored func(error) bool) (files []filesync.File, err error) {
	storePaths, err := storage.ListFiles(m.Directory.GetPath(datadir.StoreDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// The log comes last, because its files are outdated soonest.
	for index, path := range slices.Concat(storePaths, logFileNames) {
		subdirectory := datadir.LogDirectoryName
		if index < len(storePaths) {
			subdirectory = datadir.StoreDirectoryName
		}
		if file, err := m.source.describer.DescribeFile(m.Directory.GetPath(), filepath.Join(subdirectory, path)); err == nil {
			files = append(files, file)
		} else if !isIgnored(err) {
			return nil, err
		}
	}
	return files, nil
}

// ReadChunk implements admin.Mover.
func (m *Mover) ReadChunk(_ context.Context, request admin.ChunkRequest) ([]byte, error) {
	switch {
	case !m.getMove().Phase.IsSource():
		return nil, fmt.Errorf("node %v is not reserved for a move", m.Self)
	case !filesync.IsInSubdirectories(request.Path, datadir.ReplicaDirectoryNames):
		return nil, fmt.Errorf("path is %q, expected one in %v", request.Path, datadir.ReplicaDirectoryNames)
	}
	return filesync.ReadChunk(m.Directory.GetPath(), request.Path, request.Offset)
}
