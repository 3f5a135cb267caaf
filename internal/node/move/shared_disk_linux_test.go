package move

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// The test only reads the attributes of /dev/shm and /proc, which are two file systems without a mount of its own.
func TestMoveReservesSpaceOnlyForNodesOnItsDisk(t *testing.T) {
	const sharedMemoryDirectory = "/dev/shm"
	for name, testCase := range map[string]struct {
		host, directory string
		expectedCount   uint64
	}{
		"same disk":                        {"a", sharedMemoryDirectory, 1},
		"absent directory on the disk":     {"a", sharedMemoryDirectory + "/absent/0.1", 1},
		"another disk":                     {"a", "/proc", 0},
		"absent directory on another disk": {"a", "/proc/absent/0.1", 0},
		"unknown disk":                     {"a", "/dev/null/0.1", 1},
		"another host":                     {"b", sharedMemoryDirectory, 0},
	} {
		var other clusterfile.Node
		other.Host, other.DataDirectory = testCase.host, testCase.directory
		if nodeCount := uint64(len(ListNodesOnDisk([]clusterfile.Node{other}, "a", sharedMemoryDirectory))); nodeCount != testCase.expectedCount {
			t.Errorf("%s: ListNodesOnDisk returned %d nodes, expected %d", name, nodeCount, testCase.expectedCount)
		}
	}
}
