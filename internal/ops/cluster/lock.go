package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const lockPollInterval = 20 * time.Millisecond

// lockHosts excludes other commands from the hosts of nodes until unlock is called. Without it, a
// second StartHostNodes finds the nodes of the first half started, fails, and kills those that it launched.
// Each host has its own lock, because the start of one host can wait for that of another.
func (s *Supervisor) lockHosts(ctx context.Context, nodes []wire.Address) (unlock func(), err error) {
	var hostUnlocks []func()
	unlock = func() {
		for _, unlockHost := range hostUnlocks {
			unlockHost()
		}
	}
	// All commands lock in the order of the cluster file, so they cannot deadlock.
	for _, host := range s.config.GetHosts() {
		if !slices.ContainsFunc(nodes, func(node wire.Address) bool { return s.config.Nodes[node].Host == host }) {
			continue
		}
		unlockHost, err := s.acquireLock(ctx, "host-"+host)
		if err != nil {
			unlock()
			return nil, err
		}
		hostUnlocks = append(hostUnlocks, unlockHost)
	}
	return unlock, nil
}

// acquireLock waits until it has the exclusive lock called name.
func (s *Supervisor) acquireLock(ctx context.Context, name string) (unlock func(), _ error) {
	path := s.getRunPath(name + ".lock")
	if err := os.MkdirAll(filepath.Dir(path), DirectoryMode); err != nil {
		return nil, err
	}
	for isFirstAttempt := true; ; isFirstAttempt = false {
		if unlock, err := fileutil.LockFile(path, os.O_RDWR|os.O_CREATE, syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return unlock, err
		}
		if isFirstAttempt && s.options.OnLockWait != nil {
			s.options.OnLockWait(path)
		}
		if err := retry.Sleep(ctx, lockPollInterval); err != nil {
			return nil, fmt.Errorf("wait for the command that holds %s: %w", path, err)
		}
	}
}
