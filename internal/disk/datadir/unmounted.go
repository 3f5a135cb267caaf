package datadir

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// ListRecordedNames returns the Instance.Name of each machine record.
func (m *Machine) ListRecordedNames() (names []string) {
	entries, _ := os.ReadDir(filepath.Join(m.getClusterDirectory(), RecordDirectoryName)) // It is absent before the first join.
	for _, entry := range entries {
		name, hasPrefix := strings.CutPrefix(entry.Name(), m.ClusterID+"-")
		if name, hasSuffix := strings.CutSuffix(name, ".record"); hasPrefix && hasSuffix {
			names = append(names, name)
		}
	}
	return names
}

// CheckParentIsMounted fails if the directory at dataPath, an Instance.DataPath, would be below the mount point of an absent
// disk. A new instance has no record, so the evidence is that of the sibling directory which an instance has written last.
func (m *Machine) CheckParentIsMounted(dataPath string) error {
	directory := resolveExistingPrefix(m.ResolvePath(dataPath))
	var latest Location
	var latestTime time.Time
	recordPaths := map[string][]string{}
	for _, name := range m.ListRecordedNames() {
		var record MachineRecord
		path := m.GetRecordPath(name)
		info, err := os.Stat(path)
		// The start of its instance reports an unreadable record.
		if err != nil || ReadJSONRecord(path, &Instance{}, &record) != nil {
			continue
		}
		location := record.GetLatestLocation()
		relativePath, err := filepath.Rel(location.MountPoint, directory)
		if err != nil || !filepath.IsLocal(relativePath) || filepath.Dir(m.ResolvePath(location.Path)) != filepath.Dir(m.ResolvePath(dataPath)) {
			continue
		}
		if recordPaths[location.MountPoint] = append(recordPaths[location.MountPoint], path); info.ModTime().After(latestTime) {
			latest, latestTime = location, info.ModTime()
		}
	}
	// The volume of the cluster directory is present, because it has the records.
	if latest.IsOnClusterVolume || findMountPoint(latest.MountPoint) == latest.MountPoint || latest.MountPoint == "" {
		return nil
	}
	return fmt.Errorf("%s was on the file system at %s, which is not mounted; mount that disk or an empty replacement, or delete %s",
		filepath.Dir(m.ResolvePath(dataPath)), latest.MountPoint, strings.Join(recordPaths[latest.MountPoint], " "))
}

// resolveExistingPrefix is FindRealPath for an absolute path whose last elements may be absent.
func resolveExistingPrefix(path string) string {
	if realPath := FindRealPath(path); realPath != "" || path == filepath.Dir(path) {
		return realPath
	}
	return filepath.Join(resolveExistingPrefix(filepath.Dir(path)), filepath.Base(path))
}
