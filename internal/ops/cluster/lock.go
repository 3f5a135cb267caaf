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

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const lockPollInterval = 20 * time.Millisecond

// lockHosts excludes other commands from the hosts of nodes until unlock is called. Without it, a
// second StartHostNodes finds the nodes of the first half started, fails, and kills those that it launched.
// Each host has its own lock, because the start of one host can wait for that of another.
func (s *Supervisor) lockHosts(ctx context.Context, nodes []wire.Address) (unlock func(), err error) {
	var files []*os.File
	unlock = func() {
		for _, file := range files {
			_ = unlockFile(file) // The lock also ends with the process.
		}
	}
	// All commands lock in the order of the cluster file, so they cannot deadlock.
	for _, host := range s.config.GetHosts() {
		if !slices.ContainsFunc(nodes, func(node wire.Address) bool { return s.config.Nodes[node].Host == host }) {
			continue
		}
		file, err := s.acquireLock(ctx, "host-"+host)
		if err != nil {
			unlock()
			return nil, err
		}
		files = append(files, file)
	}
	return unlock, nil
}

// acquireLock waits until it has the exclusive lock called name, which unlockFile releases.
func (s *Supervisor) acquireLock(ctx context.Context, name string) (*os.File, error) {
	path := s.getRunPath(name + ".lock")
	if err := os.MkdirAll(filepath.Dir(path), DirectoryMode); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open lock file: %w", err)
	}
	for isFirstAttempt := true; ; isFirstAttempt = false {
		if isLocked, err := tryLock(file, syscall.LOCK_EX); err != nil {
			return nil, errors.Join(err, file.Close())
		} else if isLocked {
			return file, nil
		}
		if isFirstAttempt && s.options.OnLockWait != nil {
			s.options.OnLockWait(path)
		}
		if err := retry.Sleep(ctx, lockPollInterval); err != nil {
			return nil, errors.Join(fmt.Errorf("wait for the command that holds %s: %w", path, err), file.Close())
		}
	}
}

// unlockFile releases the lock of file and closes it. Closing alone is not sufficient: a child that
// is forked meanwhile shares the lock until it calls exec.
func unlockFile(file *os.File) error {
	return errors.Join(syscall.Flock(int(file.Fd()), syscall.LOCK_UN), file.Close())
}
