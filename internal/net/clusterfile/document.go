package clusterfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.yaml.in/yaml/v4"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/strictyaml"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// FormatVersion is that of the files that this build writes.
const FormatVersion = 2

// Content is the YAML form of a cluster file. Relative paths start at the file's directory.
type Content struct {
	FormatVersion int    `yaml:"format_version"`
	ClusterID     string `yaml:"cluster_id"`
	// ShardCount is that of the cluster's creation.
	ShardCount           int       `yaml:"shard_count"`
	RestorePoint         time.Time `yaml:"restore_point,omitempty"`
	Sources              []Source  `yaml:"restored_from,omitempty"`
	DataDirectory        string    `yaml:"data_directory"`
	CredentialsDirectory string    `yaml:"credentials_directory,omitempty"`
	// CredentialsClusterID is set in the file of a catalog, which has the credentials of the cluster that it describes.
	CredentialsClusterID ID                                        `yaml:"credentials_cluster_id,omitempty"`
	Tuning               map[string]string                         `yaml:"tuning,omitempty"`
	Resize               Resize                                    `yaml:"resize,omitempty"`
	Sharding             *Sharding                                 `yaml:"sharding,omitempty"`
	RecoveryEpochs       map[keyspace.ShardID]format.RecoveryEpoch `yaml:"histories,omitempty"`
	Hosts                []HostEntry                               `yaml:"hosts"`
}

// HostEntry is a host of a cluster file.
type HostEntry struct {
	Address string `yaml:"address"`
	// Zone is the replica number of all nodes of the host. A single host has none.
	Zone *int `yaml:"zone,omitempty"`
	// ListenAddress is the IP address to bind if it differs from Address, as behind NAT.
	ListenAddress string      `yaml:"listen_address,omitempty"`
	Nodes         []NodeEntry `yaml:"nodes"`
	// Incoming has the nodes that will move to the host. Each is in Nodes of another host.
	Incoming []NodeEntry `yaml:"incoming,omitempty"`
}

func (h *HostEntry) getLocation(entry NodeEntry) placement.Location {
	return placement.Location{Generation: entry.Generation, Host: h.Address, HTTPPort: entry.HTTPPort, BinaryPort: entry.BinaryPort}
}

// NodeEntry is an instance of a replica in a cluster file.
type NodeEntry struct {
	ID         string             `yaml:"id"`
	HTTPPort   int                `yaml:"http_port"`
	BinaryPort int                `yaml:"binary_port"`
	Generation replica.Generation `yaml:"generation,omitempty"`
	// DataDirectory overrides the default, which is Node.GetName inside the cluster's data directory.
	DataDirectory string `yaml:"data_directory,omitempty"`
	// AcceptedEpoch is that of replica.Recovered. A later generation must not inherit it.
	AcceptedEpoch format.RecoveryEpoch `yaml:"accepted_history,omitempty"`
}

func (e NodeEntry) usesPort(port int) bool { return e.HTTPPort == port || e.BinaryPort == port }

// Load reads and validates a cluster file, and applies the moves that SaveMoves has recorded beside
// it. path is the file or its directory.
func Load(path string) (*Config, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, fmt.Errorf("resolve cluster file path: %w", err)
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, FileName)
	}
	content, err := readContent(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	config, err := parseContent(path, content)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return config, nil
}

// Reload returns the current content of the cluster file, in which nodes may have moved.
// It returns c itself if the file is unchanged, is invalid, or describes another cluster.
func (c *Config) Reload() *Config {
	content, err := readContent(c.Path)
	if err != nil || content.computeHash() == c.contentHash {
		return c
	}
	config, err := parseContent(c.Path, content)
	if err != nil || config.ClusterID != c.ClusterID || config.InitialShardCount != c.InitialShardCount {
		return c
	}
	return config
}

// CheckFileMatches fails unless a process that loads the cluster file now gets the content of c.
func (c *Config) CheckFileMatches() error {
	current, err := Load(c.Path)
	if err != nil {
		return err
	}
	actual, actualErr := current.Encode()
	expected, expectedErr := c.Encode()
	if err := errors.Join(actualErr, expectedErr); err != nil || bytes.Equal(actual, expected) {
		return err
	}
	return fmt.Errorf("cluster file %s has changed since this command read it", c.Path)
}

// fileContent is the content of a cluster file and of its moveCache.
type fileContent struct{ document, moves []byte }

func readContent(path string) (content fileContent, err error) {
	content.moves, _ = os.ReadFile(getMoveCachePath(path)) // See applyMoveCache.
	content.document, err = os.ReadFile(path)
	return content, err
}

func (f fileContent) computeHash() uint64 { return xxhash.Sum64(slices.Concat(f.document, f.moves)) }

func parseConfig(path string, content []byte) (*Config, error) {
	var parsed Content
	if err := strictyaml.Decode(content, &parsed); err != nil {
		return nil, err
	}
	parsed.migrateVersion1()
	return Build(path, &parsed)
}

func parseContent(path string, content fileContent) (*Config, error) {
	config, err := parseConfig(path, content.document)
	if err != nil {
		return nil, err
	}
	config.contentHash = content.computeHash()
	return config.applyMoveCache(content.moves), nil
}

// Save writes the cluster file to c.Path, replacing an existing one atomically.
func (c *Config) Save() error {
	content, err := c.Encode()
	if err != nil {
		return err
	}
	return fileutil.WriteFile(c.Path, content, publicFileMode)
}

// Encode returns the text that Save writes.
func (c *Config) Encode() ([]byte, error) {
	var root yaml.Node
	if err := root.Encode(c.document); err != nil {
		return nil, fmt.Errorf("encode cluster file: %w", err)
	}
	setFlowStyle(&root)
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(&root), encoder.Close()); err != nil {
		return nil, fmt.Errorf("encode cluster file: %w", err)
	}
	return content.Bytes(), nil
}

// setFlowStyle puts each node entry below element on one line.
func setFlowStyle(element *yaml.Node) {
	if element.Kind == yaml.MappingNode && len(element.Content) > 0 && element.Content[0].Value == "id" {
		element.Style = yaml.FlowStyle
	}
	for _, child := range element.Content {
		setFlowStyle(child)
	}
}

const publicFileMode = 0o644
