package node

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/puckett-rail/puckett/internal/core/format"
)

// saveRecoveryEpoch is replica.Config.SaveRecoveryEpoch. It blocks the event loop, once for each accepted loss of data.
func (n *node) saveRecoveryEpoch(recoveryEpoch format.RecoveryEpoch) error {
	shard := n.Self.GetShard()
	return n.saveMachineRecord(fmt.Sprintf("history %d of shard %d", recoveryEpoch, shard), func() error { return n.Cluster.SaveRecoveryEpoch(shard, recoveryEpoch) })
}

// saveMachineRecord calls save, which records subject in the cluster directory. The replica must not continue after an error,
// because later starts would trust the outdated records. A read-only cluster directory without records is no error.
func (n *node) saveMachineRecord(subject string, save func() error) error {
	switch err := n.fs.retryOperation(save); {
	case err == nil:
	case isReadOnlyError(err) && !n.hasDirectoryHistory():
		n.Logger.Warn("the cluster directory is read-only, so later starts lack a record", "record", subject, "error", err)
	default:
		return fmt.Errorf("node %v cannot continue without recording %s in %s: %w", n.Self, subject, n.Cluster.GetDirectory(), err)
	}
	return nil
}

func isReadOnlyError(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}
