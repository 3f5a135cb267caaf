package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// moveFileName is the file of a data directory with an admin.Move. Unless its phase is
// admin.MoveReserved, the replica must not run on the directory.
const moveFileName = "move"

// retirementFileName is the file of a sealed source with the record that will replace moveFileName. The source
// must retire before it deletes its files, and its disk may be full by then.
const retirementFileName = "move-retired"

// generationFileName is the file of a data directory with the generation of the destination that completed a move there.
const generationFileName = "generation"

// replicaDirectoryNames are the subdirectories of a data directory that a move copies.
var replicaDirectoryNames = []string{LogDirectoryName, StoreDirectoryName}

// prepareMove continues the move that the data directory or the cluster file describes, if any.
func (n *node) prepareMove() error {
	if err := n.loadMove(); err != nil {
		return err
	}
	n.source = newMoveSource(n)
	if n.getMove().Phase.IsDestination() {
		n.destination = newMoveDestination(n)
	}
	return nil
}

// readMove returns the record in directory, or the zero value if it has none.
func readMove(directory string) (move admin.Move, err error) {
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

func canRunReplica(phase admin.MovePhase) bool { return phase == "" || phase == admin.MoveReserved }

// loadMove reads the record of this instance, and creates that of a destination that has no files yet.
func (n *node) loadMove() error {
	move, err := readMove(n.directory.getPath())
	if err != nil {
		return err
	}
	own := n.getInstance().Location
	hasFiles := slices.ContainsFunc(replicaDirectoryNames, func(name string) bool { return hasEntry(n.directory.getPath(), name) })
	isReceiving, source := move.Phase.IsDestination(), n.configured.Nodes[n.Self].Location
	switch isIncoming := source != own; {
	case isReceiving && move.Destination == own, move.Phase.IsSource() && move.Source.Generation == own.Generation:
	case isIncoming && !isReceiving && hasFiles && !hasCompletedMove(n.directory.getPath(), n.getInstance()):
		// On these files the destination would supersede a source that is not sealed, and a copy would delete them.
		return fmt.Errorf("data directory %s has files that generation %d of node %v has not received; delete its subdirectories %v, or set another data_directory in %s",
			n.directory.getPath(), own.Generation, n.Self, replicaDirectoryNames, n.configured.Path)
	case isIncoming && (move.Phase != "" || n.directory.isEmpty()):
		return n.saveMove(admin.Move{Phase: admin.MoveCopying, Source: source, Destination: own})
	case isReceiving:
		// The files are an incomplete copy for another instance.
		return errors.Join(n.removeReplicaFiles(), n.saveMove(admin.Move{}))
	case move.Phase != "":
		// The directory is that of an earlier instance, and so an old disk.
		return n.saveMove(admin.Move{})
	}
	n.move.Store(&move)
	return nil
}

func (n *node) getMove() admin.Move { return *n.move.Load() }

// saveMove replaces the record durably. The zero value removes it.
func (n *node) saveMove(move admin.Move) (err error) {
	path := n.directory.getPath(moveFileName)
	if move.Phase == "" {
		err = errors.Join(os.RemoveAll(path), n.directory.file.Sync())
	} else {
		err = writeMove(path, move)
	}
	if err != nil {
		return fmt.Errorf("save the phase %q of a move: %w", move.Phase, err)
	}
	n.move.Store(&move)
	return nil
}

func writeMove(path string, move admin.Move) error {
	content, err := json.Marshal(move)
	if err != nil {
		return err
	}
	return fileutil.WriteFile(path, append(content, '\n'), 0o600)
}

func getRetiredMove(move admin.Move) admin.Move {
	move.Phase = admin.MoveRetired
	return move
}

// saveRetirement durably gives the record move of a sealed source the phase admin.MoveRetired. The
// record stays, so that an outdated cluster file cannot start the replica here.
func (d dataDirectory) saveRetirement(move admin.Move) error {
	err := os.Rename(d.getPath(retirementFileName), d.getPath(moveFileName))
	switch {
	case move.Phase == admin.MoveRetired:
		err = nil
	case errors.Is(err, fs.ErrNotExist):
		// An earlier release has sealed the source.
		err = writeMove(d.getPath(moveFileName), getRetiredMove(move))
	}
	if err != nil {
		return fmt.Errorf("save the phase %q of a move: %w", admin.MoveRetired, err)
	}
	return d.file.Sync()
}

// completeMove makes the data directory of a destination that of the instance.
func (n *node) completeMove() error {
	if err := fileutil.WriteFile(n.directory.getPath(generationFileName), fmt.Appendln(nil, n.getInstance().Generation), 0o600); err != nil {
		return fmt.Errorf("save the generation after a move: %w", err)
	}
	return n.saveMove(admin.Move{})
}

func hasCompletedMove(directory string, instance *clusterfile.Node) bool {
	content, err := os.ReadFile(filepath.Join(directory, generationFileName))
	return err == nil && string(content) == fmt.Sprintln(instance.Generation)
}

func (n *node) saveMovePhase(phase admin.MovePhase) error {
	move := n.getMove()
	move.Phase, move.IsSealConfirmed = phase, move.IsSealConfirmed && phase == admin.MoveFinishing
	return n.saveMove(move)
}

func (n *node) removeReplicaFiles() error { return n.directory.removeReplicaFiles(n.fs.FS.RemoveAll) }

func (d dataDirectory) removeReplicaFiles(removeAll func(path string) error) (err error) {
	for _, name := range replicaDirectoryNames {
		err = errors.Join(err, removeAll(d.getPath(name)))
	}
	return errors.Join(err, d.file.Sync())
}

// explainMove returns why the phase of a move keeps the replica from running, or "".
func (n *node) explainMove() string {
	switch move := n.getMove(); move.Phase {
	case admin.MoveSealed, admin.MoveRetired:
		return "the replica is moving to " + move.Destination.Host
	case admin.MoveCopying, admin.MoveFinishing:
		return *n.destination.activity.Load()
	default:
		return ""
	}
}
