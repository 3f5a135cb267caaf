package agent

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const (
	// DescribeBuildCommand is the subcommand that prints the result of DescribeOwnBuild as JSON. Every later build must keep it.
	DescribeBuildCommand = "describe-build"
	describeTimeout      = time.Minute
	// copyRetryInterval keeps a copy that does not fit from filling the disk of the nodes continuously.
	copyRetryInterval  = time.Minute
	buildDirectoryName = "bin"
	// incomingName starts the name of a copy in progress, which a crash can leave.
	incomingName   = "incoming"
	executableMode = 0o750
	// maxEarlierBuildCount limits the builds that a host keeps for a rollback before the catalog names the previous one.
	maxEarlierBuildCount = 2
)

// Build describes a puckett binary.
type Build struct {
	Digest  catalog.BuildDigest `json:"digest,omitempty"`
	Version string              `json:"version"`
	// MinFormat and MaxFormat bound the active format of a cluster in which the build can replace another without a full stop.
	MinFormat     format.Version         `json:"min_format"`
	MaxFormat     format.Version         `json:"max_format"`
	NodeProtocols transport.VersionRange `json:"node_protocols"`
}

// DescribeOwnBuild omits the digest.
func DescribeOwnBuild(version string) Build {
	return Build{Version: version, MinFormat: format.MinPeerVersion, MaxFormat: format.CurrentVersion, NodeProtocols: transport.GetSupportedVersions()}
}

// ComputeDigest returns the digest of the binary at path.
func ComputeDigest(path string) (catalog.BuildDigest, error) { return copyBinary(io.Discard, path) }

func copyBinary(output io.Writer, path string) (catalog.BuildDigest, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(output, hash), file)
	return catalog.BuildDigest(hex.EncodeToString(hash.Sum(nil))[:catalog.DigestLength]), err
}

// HostBuilds has the builds of one host.
type HostBuilds struct {
	// Running is the build of the agent, and Installed that at the path from which the operator has started it.
	Running   catalog.BuildDigest `json:"running"`
	Installed catalog.BuildDigest `json:"installed"`
	// Nodes are the builds of the running nodes, while the catalog has no target build and as far as the system shows them.
	Nodes  []catalog.BuildDigest `json:"nodes,omitempty"`
	Stored []Build               `json:"stored"`
}

// FindBuild returns nil unless the host has stored the build with digest.
func (h *HostBuilds) FindBuild(digest catalog.BuildDigest) *Build {
	if index := slices.IndexFunc(h.Stored, func(build Build) bool { return build.Digest == digest }); index >= 0 {
		return &h.Stored[index]
	}
	return nil
}

// buildStore keeps a copy of each binary that the host may need, because an installation overwrites the previous one.
// Only getPath, getBuilds and processBuilds are safe for concurrent use.
type buildStore struct {
	directory, installedPath string
	// installedFile describes installedPath at copyTime, which is that of the last attempt to copy it.
	installedFile os.FileInfo
	copyTime      time.Time
	copyErr       error
	processBuilds processBuildCache
	builds        HostBuilds
	published     atomic.Pointer[HostBuilds]
}

func (s *buildStore) getPath(digest catalog.BuildDigest) string {
	return filepath.Join(s.directory, string(digest))
}

func (s *buildStore) getBuilds() HostBuilds {
	if builds := s.published.Load(); builds != nil {
		return *builds
	}
	return HostBuilds{}
}

// updateBuilds stores the installed binary, and deletes those that neither the agent, its nodes, release nor a rollback needs.
func (s *buildStore) updateBuilds(ctx context.Context, release catalog.Release) error {
	err := s.storeInstalledBinary()
	needed := append([]catalog.BuildDigest{s.builds.Running, s.builds.Installed, release.TargetBuild, release.PreviousBuild}, s.builds.Nodes...)
	entries, _ := os.ReadDir(s.directory) // storeInstalledBinary reports an absent directory.
	if release.TargetBuild == "" {
		needed = append(needed, listEarlierBuilds(entries, s.builds.Installed)...)
	}
	var stored []Build
	for _, entry := range entries {
		digest := catalog.BuildDigest(entry.Name())
		switch known := s.builds.FindBuild(digest); {
		case digest.Validate() != nil && !strings.HasPrefix(entry.Name(), incomingName): // The file is not the agent's.
		case !slices.Contains(needed, digest):
			err = errors.Join(err, os.Remove(s.getPath(digest)))
		case known != nil:
			stored = append(stored, *known)
		default:
			build, describeErr := s.describeBinary(ctx, digest)
			if err = errors.Join(err, describeErr); describeErr == nil {
				stored = append(stored, build)
			}
		}
	}
	s.builds.Stored = stored
	s.published.Store(new(s.builds))
	return err
}

// listEarlierBuilds returns the most recently stored builds among entries, other than installed.
func listEarlierBuilds(entries []os.DirEntry, installed catalog.BuildDigest) []catalog.BuildDigest {
	storeTimes := map[catalog.BuildDigest]time.Time{}
	for _, entry := range entries {
		digest := catalog.BuildDigest(entry.Name())
		if info, err := entry.Info(); err == nil && digest != installed && digest.Validate() == nil {
			storeTimes[digest] = info.ModTime()
		}
	}
	digests := slices.SortedFunc(maps.Keys(storeTimes), func(a, b catalog.BuildDigest) int { return storeTimes[b].Compare(storeTimes[a]) })
	return digests[:min(len(digests), maxEarlierBuildCount)]
}

// recordNodeBuilds sets HostBuilds.Nodes to the builds of the processes with pids.
func (s *buildStore) recordNodeBuilds(pids []int) {
	var digests []catalog.BuildDigest
	for _, pid := range pids {
		if digest := s.processBuilds.getBuild(pid); digest != "" && !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	s.builds.Nodes = digests
}

func (s *buildStore) storeInstalledBinary() error {
	info, err := os.Stat(s.installedPath)
	if err != nil {
		return err
	}
	last := s.installedFile
	isUnchanged := last != nil && os.SameFile(last, info) && last.Size() == info.Size() && last.ModTime().Equal(info.ModTime())
	if !isUnchanged || s.copyErr != nil && time.Since(s.copyTime) > copyRetryInterval {
		s.installedFile, s.copyTime, s.copyErr = info, time.Now(), s.copyInstalledBinary()
	}
	return s.copyErr
}

// copyInstalledBinary writes nothing for a stored build, because the nodes' syncs may share the disk.
func (s *buildStore) copyInstalledBinary() error {
	if digest, err := ComputeDigest(s.installedPath); err != nil {
		return err
	} else if storedDigest, _ := ComputeDigest(s.getPath(digest)); storedDigest == digest { // An absent copy has no digest.
		s.builds.Installed = digest
		return nil
	}
	if err := fileutil.MakeDirectory(s.directory, cluster.DirectoryMode); err != nil {
		return err
	}
	// The digest is that of the copy, because the original may change meanwhile.
	var digest catalog.BuildDigest
	copyPath := filepath.Join(s.directory, incomingName)
	err := fileutil.ReplaceFile(copyPath, executableMode, func(output io.Writer) (err error) {
		digest, err = copyBinary(output, s.installedPath)
		return err
	})
	if err == nil {
		err = errors.Join(os.Rename(copyPath, s.getPath(digest)), fileutil.SyncDirectory(s.directory))
	}
	if err == nil {
		s.builds.Installed = digest
	}
	return err
}

func (s *buildStore) describeBinary(ctx context.Context, digest catalog.BuildDigest) (build Build, _ error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, s.getPath(digest), DescribeBuildCommand).Output()
	if err == nil {
		err = json.Unmarshal(output, &build)
	}
	if err != nil {
		return build, fmt.Errorf("run '%s %s': %w", s.getPath(digest), DescribeBuildCommand, err)
	}
	build.Digest = digest
	return build, nil
}
