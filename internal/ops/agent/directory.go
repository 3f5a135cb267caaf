package agent

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// The files of an agent in a cluster directory.
const (
	hostFileName     = "host.json"
	documentFileName = clusterfile.CatalogFileName
	lockFileName     = "agent.lock"
	fileMode         = 0o640
)

// directory is the absolute path of a cluster directory.
type directory string

func newDirectory(path string) (directory, error) {
	path, err := filepath.Abs(path)
	if filepath.Base(path) == clusterfile.FileName {
		path = filepath.Dir(path)
	}
	return directory(path), err
}

func (d directory) getPath(names ...string) string {
	return filepath.Join(string(d), filepath.Join(names...))
}

func (d directory) hasFile(name string) bool {
	_, err := os.Stat(d.getPath(name))
	return !errors.Is(err, fs.ErrNotExist)
}

// lock excludes other agents. Unless mayBeEmpty, the directory must belong to a cluster.
func (d directory) lock(mayBeEmpty bool) (unlock func(), _ error) {
	if !mayBeEmpty && !d.hasFile(clusterfile.FileName) && !d.hasFile(documentFileName) {
		return nil, fmt.Errorf("%s has no %s; copy a cluster directory there, or pass --join", d, clusterfile.FileName)
	}
	if err := fileutil.MakeDirectory(string(d), cluster.DirectoryMode); err != nil {
		return nil, err
	}
	unlock, err := fileutil.LockFile(d.getPath(lockFileName), os.O_RDWR|os.O_CREATE, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("an agent is running in %s", d)
	}
	return unlock, err
}

// hostRecord is the content of hostFileName.
type hostRecord struct {
	HostID catalog.HostID `json:"host_id"`
}

// saveHostID must precede any message with the ID.
func (d directory) saveHostID(id catalog.HostID) error {
	if saved, err := d.loadHostID(); err == nil && saved == id {
		return nil
	}
	content, err := json.Marshal(hostRecord{HostID: id})
	if err != nil {
		return err
	}
	return fileutil.WriteFile(d.getPath(hostFileName), content, fileMode)
}

// loadHostID returns the ID of the directory, or a new one if it has none.
func (d directory) loadHostID() (catalog.HostID, error) {
	path := d.getPath(hostFileName)
	content, err := os.ReadFile(path)
	// A new ID beside a document would make the agent believe that its host was removed.
	if errors.Is(err, fs.ErrNotExist) && d.hasFile(documentFileName) {
		return "", fmt.Errorf("%s has %s but no %s, so it is no host's directory; a new host needs an empty one, and 'cluster invite'", d, documentFileName, hostFileName)
	} else if errors.Is(err, fs.ErrNotExist) {
		return catalog.HostID(rand.Text()), nil
	}
	var record hostRecord
	if err == nil {
		err = json.Unmarshal(content, &record)
	}
	if err == nil && record.HostID == "" {
		err = errors.New("host_id is empty")
	}
	if err != nil {
		return "", fmt.Errorf("load %s: %w", path, err)
	}
	return record.HostID, nil
}

func (d directory) loadDocument() (*catalog.Document, error) {
	content, err := os.ReadFile(d.getPath(documentFileName))
	if err != nil {
		return nil, err
	}
	document, err := catalog.DecodeFile(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; copy that file from another host", d.getPath(documentFileName), err)
	}
	return document, nil
}

func (d directory) saveDocument(document *catalog.Document) error {
	content, err := document.EncodeFile()
	if err != nil {
		return err
	}
	return writeIfChanged(d.getPath(documentFileName), content)
}

func saveClusterFile(config *clusterfile.Config) error {
	content, err := config.Encode()
	if err != nil {
		return err
	}
	return writeIfChanged(config.Path, content)
}

// writeIfChanged needs no free space for a file that has content already, so a full disk does not keep an agent from starting.
func writeIfChanged(path string, content []byte) error {
	mode := fs.FileMode(fileMode)
	if info, err := os.Stat(path); err == nil {
		mode = info.Mode().Perm()
	}
	if current, err := os.ReadFile(path); err == nil && bytes.Equal(current, content) {
		return nil
	}
	if err := fileutil.MakeDirectory(filepath.Dir(path), cluster.DirectoryMode); err != nil {
		return err
	}
	return fileutil.WriteFile(path, content, mode)
}

// measureDiskSpace returns FreeBytes and TotalBytes of controller.HostStatus. It fails while the data disk is not mounted.
func measureDiskSpace(config *clusterfile.Config) (freeBytes, totalBytes uint64, _ error) {
	if err := node.CheckDataDiskIsMounted(config); err != nil {
		return 0, 0, fmt.Errorf("cannot receive a replica: %w", err)
	}
	// The data directory of a new host does not exist yet.
	for path := config.ResolvePath(config.GetDataPath()); ; path = filepath.Dir(path) {
		if usage, err := vfs.Default.GetDiskUsage(path); err == nil || path == filepath.Dir(path) {
			return usage.AvailBytes, usage.TotalBytes, nil
		}
	}
}

// listCatalogDirectories returns the cluster directory of each catalog that the host has known.
func (d directory) listCatalogDirectories() (paths []string) {
	entries, _ := os.ReadDir(d.getPath(catalog.DirectoryName)) // It is absent before the adoption.
	for _, entry := range entries {
		paths = append(paths, d.getPath(catalog.DirectoryName, entry.Name()))
	}
	return paths
}

// ListClusterDirectories returns the cluster directories of a host's catalogs, and then path, which is that of the host.
func ListClusterDirectories(path string) []string {
	return append(directory(path).listCatalogDirectories(), path)
}

// StopHostNodes stops all nodes in the cluster directory at path, those of the catalog included. It fails while an agent would restart them.
func StopHostNodes(path string) (stoppedCount int, _ error) {
	d, err := newDirectory(path)
	if err != nil {
		return 0, err
	}
	if !d.hasFile(hostFileName) {
		return 0, fmt.Errorf("agents run this cluster, and %s is no host's directory; stop the agent of a host, and run the command in its directory", d)
	}
	unlock, err := d.lock(false)
	if err != nil {
		return 0, fmt.Errorf("%w; stop it first, or it restarts the nodes", err)
	}
	defer unlock()
	return d.stopAllNodes()
}
