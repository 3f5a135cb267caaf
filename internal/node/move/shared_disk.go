package move

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// pooledFileSystemTypes has the f_type of Btrfs, ZFS, bcachefs, OverlayFS and NFS, on which different devices can share free space.
var pooledFileSystemTypes = []uint32{0x9123683e, 0x2fc12fc1, 0xca451a4e, 0x794c7630, 0x6969}

// ListNodesOnDisk returns those of nodes that are on host, and may share the free space of directory.
func ListNodesOnDisk(nodes []clusterfile.Node, host, directory string) (sharingNodes []clusterfile.Node) {
	ownDevice := findExclusiveDevice(directory)
	for index := range nodes {
		if nodes[index].Host != host {
			continue
		}
		if device := findExclusiveDevice(nodes[index].DataDirectory); device == ownDevice || device == 0 || ownDevice == 0 {
			sharingNodes = append(sharingNodes, nodes[index])
		}
	}
	return sharingNodes
}

// findExclusiveDevice returns the device on which path is or would be created. It returns 0 if that is unknown, or may share its space.
func findExclusiveDevice(path string) uint64 {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return findExclusiveDevice(parent)
	}
	var fileSystem unix.Statfs_t
	if err != nil || unix.Statfs(path, &fileSystem) != nil || slices.Contains(pooledFileSystemTypes, uint32(fileSystem.Type)) {
		return 0
	}
	return uint64(status.Dev) //nolint:unconvert // Dev is an int32 on Darwin.
}
