package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// This file is for a container, to whose volume no operator can copy a directory, and in which nothing else starts the first nodes.

// copySeed installs the cluster file and the credentials of Config.SeedDirectory, unless the host has a catalog or an invitation.
func (a *agent) copySeed() error {
	if a.SeedDirectory == "" || a.Invitation != "" || a.directory.hasFile(documentFileName) {
		return nil
	}
	seed := os.DirFS(a.SeedDirectory)
	paths, _ := fs.Glob(seed, pki.DefaultDirectoryName+"/[^.]*") // The pattern is valid.
	if _, err := fs.Stat(seed, clusterfile.FileName); err != nil {
		return fmt.Errorf("%s has no catalog, and needs an invitation or a seed: %w", a.directory, err)
	}
	// An earlier manifest has left a mount point of another user there. Only an empty directory is removed.
	_ = os.Remove(a.directory.getPath(pki.DefaultDirectoryName))
	for _, path := range append(paths, clusterfile.FileName) {
		content, err := fs.ReadFile(seed, path)
		if err == nil {
			err = fileutil.MakeDirectory(filepath.Dir(a.directory.getPath(path)), cluster.DirectoryMode)
		}
		if err == nil {
			err = fileutil.WriteFile(a.directory.getPath(path), content, seedFileMode)
		}
		if err != nil {
			return fmt.Errorf("copy the seed %s: %w", a.SeedDirectory, err)
		}
	}
	return nil
}

const (
	seedFileMode = 0o600
	seedTask     = "start the nodes of the seed"
)

// startSeededNodes is reconcileProcesses before the adoption.
func (a *agent) startSeededNodes() error {
	if a.SeedDirectory == "" {
		return nil
	}
	config, err := clusterfile.Load(string(a.directory))
	if err != nil {
		return err
	}
	var flags []string
	if a.InitializesDirectories {
		flags = append(flags, "--initialize")
	}
	options := a.selectNodeOptions(catalog.Release{})
	for index := range config.Nodes {
		instance := &config.Nodes[index]
		key := processKey{string(a.directory), instance.GetName()}
		if instance.Host == a.address && cluster.GetInstancePID(key.clusterDirectory, key.name) == 0 && a.processes.reserveStart(key, time.Now()) {
			err = errors.Join(err, cluster.StartInstance(options, config, instance, flags...))
		}
	}
	return err
}

// serveReadiness answers 200 once each node of the host is ready, so that a rollout takes down one host at a time. It needs no token.
func (a *agent) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	current := a.current.Load()
	if current == nil {
		http.Error(writer, errNotAdopted.Error(), http.StatusServiceUnavailable)
		return
	}
	for _, id := range current.ListReplicas() {
		if current.GetReplica(id).Instance.HostID != a.hostID {
			continue
		}
		if status, err := current.getNodeStatus(request.Context(), id); err != nil || !status.IsReady {
			http.Error(writer, "not ready", http.StatusServiceUnavailable)
			return
		}
	}
	serveHealth(writer, request)
}

func serveHealth(writer http.ResponseWriter, _ *http.Request) {
	_, _ = fmt.Fprintln(writer, "ok") // Fails only if the caller has disconnected.
}

// stopAllNodes lets each node of the host hand over its leadership and exit.
func (d directory) stopAllNodes() (stoppedCount int, _ error) {
	var group errgroup.Group
	var count atomic.Int64
	for _, clusterDirectory := range ListClusterDirectories(string(d)) {
		group.Go(func() error {
			groupCount, err := cluster.StopAllInstances(clusterDirectory)
			count.Add(int64(groupCount))
			return err
		})
	}
	err := group.Wait()
	return int(count.Load()), err
}
