package node

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/node/move"
)

// countPendingCopyBytes returns what the other nodes on this node's disk have yet to copy from their peers.
// It follows from their statuses and files, so no reservation can be lost in a crash, or outlast its copy.
func (n *node) countPendingCopyBytes(ctx context.Context, observer *monitor.Monitor) uint64 {
	var pendingBytes atomic.Uint64
	var queries sync.WaitGroup
	for _, other := range move.ListNodesOnDisk(observer.GetConfig().Nodes, n.getInstance().Host, n.directory.GetPath()) {
		if other.Address != n.Self {
			queries.Go(func() { pendingBytes.Add(estimateMissingBytes(ctx, observer, &other)) })
		}
	}
	queries.Wait()
	return pendingBytes.Load()
}

// estimateMissingBytes returns by how much the files of other are smaller than those of its intact peer. Files that it is about to
// quarantine do not count. An announcement ends after the quarantine, so the status must be read before the directory.
func estimateMissingBytes(ctx context.Context, observer *monitor.Monitor, other *clusterfile.Node) (missingBytes uint64) {
	status, err := observer.GetStatus(ctx, other.Address)
	if err == nil && status.IsReady {
		return 0
	}
	source, err := findCopySource(ctx, observer, other.Address, false)
	if err != nil {
		return 0
	}
	for name, expectedBytes := range map[string]uint64{StoreDirectoryName: source.Storage.DiskBytes, datadir.LogDirectoryName: uint64(source.LogBytes)} {
		if missingBytes += expectedBytes; !status.FileScrub.IsRepairing {
			missingBytes -= min(expectedBytes, sumFileBytes(filepath.Join(other.DataDirectory, name)))
		}
	}
	return missingBytes
}

// sumFileBytes returns the size of the files below directory. It omits those that cannot be listed.
func sumFileBytes(directory string) (byteCount uint64) {
	// The trailing separator follows a symbolic link. The callback returns no error.
	_ = filepath.WalkDir(directory+string(filepath.Separator), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				byteCount += uint64(info.Size())
			}
		}
		return nil
	})
	return byteCount
}
