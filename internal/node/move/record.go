package move

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// moveFileName is the file of a data directory with an admin.Move. Unless its phase is
// admin.MoveReserved, the replica must not run on the directory.
const moveFileName = "move"

// retirementFileName is the file of a sealed source with the record that will replace moveFileName. The source
// must retire before it deletes its files, and its disk may be full by then.
const retirementFileName = "move-retired"

// ReadRecord returns the record in directory, or the zero value if it has none.
func ReadRecord(directory string) (move admin.Move, err error) {
	path := filepath.Join(directory, moveFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &move)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return move, fmt.Errorf("read %s: %w; delete the data directory, so that the node copies the data from its peers", path, err)
	}
	return move, nil
}

// CanRunReplica is datadir.Machine.CanRunReplica.
func CanRunReplica(directory string) bool {
	move, err := ReadRecord(directory)
	return err == nil && (move.Phase == "" || move.Phase == admin.MoveReserved)
}

// loadMove reads the record of this instance, and creates that of a destination that has no files yet.
func (m *Mover) loadMove() error {
	move, err := ReadRecord(m.Directory.GetPath())
	if err != nil {
		return err
	}
	own := m.getInstance().Location
	hasFiles, receivedGeneration := datadir.HasReplicaFiles(m.Directory.GetPath()), m.Machine.FindManifest(m.Directory.GetPath()).ReceivedGeneration
	isReceiving, source := move.Phase.IsDestination(), m.Configured.Nodes[m.Self].Location
	switch isIncoming := source != own; {
	case isReceiving && move.Destination == own, move.Phase.IsSource() && move.Source.Generation == own.Generation:
	case isIncoming && !isReceiving && hasFiles && receivedGeneration != own.Generation:
		// On these files the destination would supersede a source that is not sealed, and a copy would delete them.
		return fmt.Errorf("data directory %s has files that generation %d of node %v has not received; delete its subdirectories %v, or set another data_directory in %s",
			m.Directory.GetPath(), own.Generation, m.Self, datadir.ReplicaDirectoryNames, m.Configured.Path)
	case isIncoming && (move.Phase != "" || m.Directory.IsEmpty()):
		return m.saveMove(admin.Move{Phase: admin.MoveCopying, Source: source, Destination: own})
	case isReceiving:
		// The files are an incomplete copy for another instance.
		return errors.Join(m.removeReplicaFiles(), m.saveMove(admin.Move{}))
	case move.Phase != "":
		// The directory is that of an earlier instance, and so an old disk.
		return m.saveMove(admin.Move{})
	}
	m.move.Store(&move)
	return nil
}

func (m *Mover) getMove() admin.Move { return *m.move.Load() }

// saveMove replaces the record durably. The zero value removes it.
func (m *Mover) saveMove(move admin.Move) (err error) {
	path := m.Directory.GetPath(moveFileName)
	if move.Phase == "" {
		err = errors.Join(os.RemoveAll(path), m.Directory.Sync())
	} else {
		err = writeMove(path, move)
	}
	if err != nil {
		return fmt.Errorf("save the phase %q of a move: %w", move.Phase, err)
	}
	m.move.Store(&move)
	return nil
}

func writeMove(path string, move admin.Move) error {
	content, err := json.Marshal(move)
	if err != nil {
		return err
	}
	return fileutil.WriteFile(path, append(content, '\n'), datadir.FileMode)
}

func getRetiredMove(move admin.Move) admin.Move {
	move.Phase = admin.MoveRetired
	return move
}

// saveRetirement durably gives the record move of a sealed source the phase admin.MoveRetired. The
// record stays, so that an outdated cluster file cannot start the replica here.
func saveRetirement(d *datadir.Directory, move admin.Move) error {
	err := os.Rename(d.GetPath(retirementFileName), d.GetPath(moveFileName))
	switch {
	case move.Phase == admin.MoveRetired:
		err = nil
	case errors.Is(err, fs.ErrNotExist):
		// An earlier release has sealed the source.
		err = writeMove(d.GetPath(moveFileName), getRetiredMove(move))
	}
	if err != nil {
		return fmt.Errorf("save the phase %q of a move: %w", admin.MoveRetired, err)
	}
	return d.Sync()
}

// completeMove makes the data directory of a destination that of the instance.
func (m *Mover) completeMove() error {
	if err := m.Directory.UpdateManifest(func(manifest *datadir.Manifest) { manifest.ReceivedGeneration = m.getInstance().Generation }); err != nil {
		return fmt.Errorf("save the generation after a move: %w", err)
	}
	return m.saveMove(admin.Move{})
}

func (m *Mover) saveMovePhase(phase admin.MovePhase) error {
	move := m.getMove()
	move.Phase, move.IsSealConfirmed = phase, move.IsSealConfirmed && phase == admin.MoveFinishing
	return m.saveMove(move)
}

func (m *Mover) removeReplicaFiles() error { return m.Directory.RemoveReplicaFiles(m.FS.FS.RemoveAll) }

func (m *Mover) removeMarker() error {
	return m.Machine.LocateMarker(m.getInstance().GetName()).Remove()
}

// explainMove returns why the phase of a move keeps the replica from running, or "".
func (m *Mover) explainMove() string {
	switch move := m.getMove(); move.Phase {
	case admin.MoveSealed, admin.MoveRetired:
		return "the replica is moving to " + move.Destination.Host
	case admin.MoveCopying, admin.MoveFinishing:
		return *m.destination.activity.Load()
	default:
		return ""
	}
}
