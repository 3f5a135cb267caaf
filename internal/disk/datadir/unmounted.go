package datadir

import (
	"cmp"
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

// getDiskRecordPath returns the path of the record of RecordParentDisk.
func (m *Machine) getDiskRecordPath() string {
	return filepath.Join(m.getClusterDirectory(), RecordDirectoryName, m.ClusterID+".disk")
}

// RecordParentDisk is CheckParentIsMounted that also leaves evidence for later checks, which a machine lacks until it has run
// an instance. It writes only if the directory is on a disk of its own, or was when it last wrote.
func (m *Machine) RecordParentDisk(dataPath string) error {
	directory := filepath.Dir(m.ResolvePath(dataPath))
	for FindRealPath(directory) == "" && directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
	}
	// In the other order, a disk that is unmounted in between would be forgotten.
	location, err := m.readLocation(&Instance{DataPath: dataPath, Directory: directory})
	if err = cmp.Or(m.CheckParentIsMounted(dataPath), err); err != nil {
		return err
	}
	var record MachineRecord
	_ = ReadJSONRecord(m.getDiskRecordPath(), &Instance{}, &record) // An unreadable record is no evidence, like an absent one.
	if recorded := record.GetLatestLocation(); recorded == location || recorded == (Location{}) && location.IsOnClusterVolume {
		return nil
	}
	return WriteMachineRecord(m.getDiskRecordPath(), MachineRecord{Locations: []Location{location}})
}

// CheckParentIsMounted fails if the directory at dataPath, an Instance.DataPath, would be below the mount point of an absent
// disk. A new instance has no record, so the evidence is that of the sibling directory which an instance has written last,
// or a later one of RecordParentDisk.
func (m *Machine) CheckParentIsMounted(dataPath string) error {
	if err := checkLinksHaveTargets(filepath.Dir(m.ResolvePath(dataPath))); err != nil {
		return err
	}
	directory := resolveExistingPrefix(m.ResolvePath(dataPath))
	var latest Location
	var latestTime time.Time
	recordPaths := map[string][]string{}
	paths := []string{m.getDiskRecordPath()}
	for _, name := range m.ListRecordedNames() {
		paths = append(paths, m.GetRecordPath(name))
	}
	for _, path := range paths {
		var record MachineRecord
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

// checkLinksHaveTargets fails if directory or one of its ancestors is a symbolic link without a target.
func checkLinksHaveTargets(directory string) error {
	for path := directory; path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Readlink(path); err == nil && FindRealPath(path) == "" {
			return fmt.Errorf("%s is a symbolic link without a target; mount its disk, or delete the link", path)
		}
	}
	return nil
}
