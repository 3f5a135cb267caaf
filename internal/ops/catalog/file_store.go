package catalog

import (
	"context"
	"fmt"
	"reflect"
	"sync"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// FileStore is the Store of a cluster without agents. Only the placement and the tuning are durable, because they
// are all that a cluster file has. The caller excludes other operations from the file, but an operator may edit it.
type FileStore struct {
	// LockFile excludes the other writers of the file during a swap, unless it is nil.
	LockFile func(context.Context) (unlock func(), _ error)
	path     string

	mutex   sync.Mutex
	current *Document
	// config is the content of the file from which current derives.
	config *clusterfile.Config
}

// NewFileStore returns the store of the cluster file of config. settings has those that the file lacks.
func NewFileStore(config *clusterfile.Config, settings Settings) *FileStore {
	s := &FileStore{path: config.Path, current: NewDocument(config), config: config}
	settings.Tuning = s.current.Settings.Tuning
	s.current.Settings = settings
	return s
}

// Load implements Store.
func (s *FileStore) Load(context.Context) (*Document, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.reloadFile(); err != nil {
		return nil, err
	}
	return s.current.Clone(), nil
}

// reloadFile makes an edit of the file, or a move that a node has saved beside it, a new revision.
func (s *FileStore) reloadFile() error {
	config, err := clusterfile.Load(s.path)
	switch {
	case err != nil || reflect.DeepEqual(config.CloneContent(), s.config.CloneContent()):
		return err
	case config.ClusterID != s.config.ClusterID || config.InitialShardCount != s.config.InitialShardCount:
		return fmt.Errorf("%s now has cluster_id %v and shard_count %d, expected %v and %d", s.path, config.ClusterID, config.InitialShardCount, s.config.ClusterID, s.config.InitialShardCount)
	}
	s.current.Version.Revision++
	s.adoptConfig(config, s.current)
	return nil
}

// adoptConfig derives the current document from config, and from previous for what a file cannot record.
func (s *FileStore) adoptConfig(config *clusterfile.Config, previous *Document) {
	document := NewDocument(config)
	tuning := document.Settings.Tuning
	document.Version, document.Settings = previous.Version, previous.Settings
	document.Settings.Tuning = tuning
	for address, earlier := range previous.Data.Replicas {
		operation := &document.Data.Replicas[address].Operation
		if operation.Phase != "" && earlier.Operation.Phase.IsMove() && document.GetLocation(operation.Destination) == previous.GetLocation(earlier.Operation.Destination) {
			operation.Phase = earlier.Operation.Phase
		}
	}
	s.config, s.current = config, document
}

// CompareAndSwap implements Store.
func (s *FileStore) CompareAndSwap(ctx context.Context, next *Document) error {
	if s.LockFile != nil {
		unlock, err := s.LockFile(ctx)
		if err != nil {
			return err
		}
		defer unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.reloadFile(); err != nil {
		return err
	}
	stored, err := prepareSwap(s.current, next)
	if err != nil {
		return err
	}
	for address, replica := range stored.Data.Replicas {
		if phase := replica.Operation.Phase; phase != "" && !phase.IsMove() {
			return fmt.Errorf("replica %v has the phase %s, which needs agents", wire.Address(address), phase)
		}
	}
	config, err := stored.BuildUnmanagedConfig(s.config, s.config.GetResize())
	if err == nil && !reflect.DeepEqual(config.CloneContent(), s.config.CloneContent()) {
		err = config.Save()
	}
	if err == nil {
		s.adoptConfig(config, stored)
		next.Version = stored.Version
	}
	return err
}
