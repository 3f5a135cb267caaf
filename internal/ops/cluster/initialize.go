// Package cluster creates cluster directories, and starts, signals and stops the node processes of
// the local machine.
//
// Each node process inherits an exclusive lock on its PID file, so the lock is held exactly as long
// as the process lives. A PID is signalled only while its file is locked, never after its reuse.
package cluster

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
)

// DirectoryMode is the mode of a cluster directory.
const DirectoryMode = 0o750

// maxConcurrency limits the nodes on which one operation works at once.
const maxConcurrency = 64

// Initialize creates a cluster in directory, which must be empty or absent: the cluster file,
// credentials if the cluster uses TLS, and the data directory of every node. After a failure
// nothing is left.
func Initialize(directory string, layout clusterfile.Layout) (*clusterfile.Config, error) {
	return InitializeWithStores(directory, layout, func(*clusterfile.Config) error { return nil })
}

// InitializeWithStores is Initialize for a cluster that starts with rows. It calls buildStores
// while no node has a log.
func InitializeWithStores(directory string, layout clusterfile.Layout, buildStores func(*clusterfile.Config) error) (*clusterfile.Config, error) {
	return CreateDirectory(directory, layout, func(config *clusterfile.Config) error {
		if err := buildStores(config); err != nil {
			return err
		}
		return writeClusterFiles(config)
	})
}

// CreateDirectory is Initialize, but writes only the credentials, and leaves all other files to writeFiles.
func CreateDirectory(directory string, layout clusterfile.Layout, writeFiles func(*clusterfile.Config) error) (*clusterfile.Config, error) {
	if _, err := node.ParseTuning(layout.Tuning, nil); err != nil {
		return nil, err
	}
	config, err := clusterfile.New(directory, layout)
	if err != nil {
		return nil, err
	}
	err = fileutil.FillDirectory(directory, DirectoryMode, func() error {
		if err := writeCredentials(config, layout.SourceCredentials); err != nil {
			return err
		}
		return writeFiles(config)
	})
	if err != nil {
		return nil, err
	}
	return config, nil
}

func writeCredentials(config *clusterfile.Config, sourceDirectory string) error {
	switch {
	case sourceDirectory != "":
		return config.InheritCredentials(sourceDirectory)
	case config.IsSecure():
		return config.CreateCredentials()
	}
	return nil
}

// writeClusterFiles writes the cluster file last, so that its presence implies all the rest.
func writeClusterFiles(config *clusterfile.Config) error {
	err := forEachNode(config.GetAllNodes(), func(address wire.Address) error {
		return node.InitializeDirectory(config, address)
	})
	if err != nil {
		return err
	}
	return config.Save()
}

// forEachNode calls action concurrently for all nodes, even if some fail, and returns the first error.
func forEachNode(nodes []wire.Address, action func(wire.Address) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrency)
	for _, address := range nodes {
		group.Go(func() error {
			if err := action(address); err != nil {
				return fmt.Errorf("node %v: %w", address, err)
			}
			return nil
		})
	}
	return group.Wait()
}
