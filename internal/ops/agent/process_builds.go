package agent

import (
	"fmt"
	"os"
	"sync"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// maxCachedExecutableCount exceeds the number of executables that a host's nodes run at one time.
const maxCachedExecutableCount = 16

// processBuildCache reads the executable of running processes once.
type processBuildCache struct {
	mutex sync.Mutex
	files []executableFile
}

type executableFile struct {
	info   os.FileInfo
	digest catalog.BuildDigest
}

// getBuild returns the build that the process with pid runs, or "" if it has ended or the system does not show that.
func (c *processBuildCache) getBuild(pid int) catalog.BuildDigest {
	return c.getDigest(fmt.Sprintf("/proc/%d/exe", pid))
}

// getDigest returns "" if path cannot be read.
func (c *processBuildCache) getDigest(path string) catalog.BuildDigest {
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files {
		if os.SameFile(file.info, info) && file.info.ModTime().Equal(info.ModTime()) {
			return file.digest
		}
	}
	digest, err := ComputeDigest(path)
	if err != nil {
		return ""
	}
	c.files = append(c.files[max(0, len(c.files)+1-maxCachedExecutableCount):], executableFile{info, digest})
	return digest
}
