package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

const (
	temporaryPrefix = "puckett-cluster-"
	// ownerFileName is the PID file of the process that created a temporary cluster.
	ownerFileName = "owner.pid"
)

// claimDirectory marks a temporary cluster as in use until the returned file is closed.
func claimDirectory(directory string) (*os.File, error) {
	file, err := lockPIDFile(filepath.Join(directory, ownerFileName))
	if err != nil {
		return nil, err
	}
	if err := writePID(file, os.Getpid()); err != nil {
		return nil, errors.Join(fmt.Errorf("write %s: %w", file.Name(), err), file.Close())
	}
	return file, nil
}

// removeAbandonedClusters deletes this user's temporary clusters in parentDirectory whose creator
// was killed before it could close them.
func removeAbandonedClusters(parentDirectory string) {
	directories, _ := filepath.Glob(filepath.Join(parentDirectory, temporaryPrefix+"*")) // A bad pattern matches nothing.
	for _, directory := range directories {
		if !isAbandoned(directory) {
			continue
		}
		if config, err := clusterfile.Load(directory); err == nil {
			if supervisor, err := NewSupervisor(config, Options{Credentials: NoCredentials}); err == nil {
				_ = supervisor.destroyCluster() // A failure affects only the old cluster, and the next call tries again.
			}
		}
	}
}

func isAbandoned(directory string) bool {
	var directoryInfo syscall.Stat_t
	if syscall.Lstat(directory, &directoryInfo) != nil || int(directoryInfo.Uid) != os.Geteuid() {
		return false
	}
	// The owner locks its file before it writes to it.
	ownerPath := filepath.Join(directory, ownerFileName)
	if ownerInfo, err := os.Stat(ownerPath); err != nil || ownerInfo.Size() == 0 {
		return false
	}
	pid, err := readLivePID(ownerPath)
	return pid == 0 && err == nil
}

// destroyCluster kills all nodes, and deletes their restart markers and the cluster directory.
func (s *Supervisor) destroyCluster() error {
	s.CloseConnections()
	nodes := s.config.GetAllNodes()
	return errors.Join(s.Kill(nodes...), s.RemoveMarkers(nodes...), KillAllInstances(s.config.GetDirectory()), os.RemoveAll(s.config.GetDirectory()))
}
