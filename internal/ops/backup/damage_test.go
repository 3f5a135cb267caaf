package backup_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
)

func TestUnreadableObjectIsDamage(t *testing.T) {
	t.Parallel()
	mock := s3test.StartMock(t)
	r := newRemoteBackup(t, &mock.Server)
	denyReads := func(pathPrefix string) {
		mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/"+s3test.Bucket+"/prod/"+pathPrefix) {
				s3test.WriteError(writer, http.StatusForbidden, "InvalidObjectState")
			} else {
				next.ServeHTTP(writer, request)
			}
		})
	}
	follower := r.startFollower()
	follower.waitForPoint()
	follower.stopProcess()

	denyReads("")
	if output, err := r.newCommand("backup", "--verify").CombinedOutput(); err == nil || strings.Contains(string(output), "damaged") {
		t.Errorf("error %v and output %q while no object can be read, expected an outage", err, output)
	}

	denyReads("shard-")
	r.requireOutput(false, "stays unreadable", "backup", "--verify")
	commitRound(t, r.client, 1)
	follower = r.startFollower()
	follower.waitForPoint()
	follower.stopProcess()
	r.requireRestoredState()
}

// writeTwoCopies returns once the last restore point follows a second full copy, whose directory it returns.
func writeTwoCopies(t *testing.T, r *remoteBackup) (lastDirectory string) {
	follower := r.startFollower("--copy-interval", "1s")
	waitUntil(t, "a second full copy exists", func() bool { return len(findFirstShardFiles(t, r.url)) > 0 })
	follower.stopProcess()
	follower = r.startFollower()
	waitUntil(t, "the last point needs only the last generation", func() bool {
		follower.waitForPoint()
		directories := findFiles(t, r.url, "generation-*")
		lastDirectory = directories[len(directories)-1]
		return r.newCommand("backup", "--verify").Run() == nil && len(findFirstShardFiles(t, r.url)) == len(directories)
	})
	follower.waitForPoint()
	follower.stopProcess()
	return lastDirectory
}

func TestEarlierCopyAndLaterDescriptorReplaceDamagedOnes(t *testing.T) {
	t.Parallel()
	r := newRemoteBackup(t, &s3test.StartMock(t).Server)
	r.url = t.TempDir()
	lastDirectory := writeTwoCopies(t, r)

	partPath := findFiles(t, lastDirectory, "shard-*")[0]
	invertLastBit(t, partPath)
	planDirectory := t.TempDir()
	r.requireOutput(true, "Planned", "restore", planDirectory, "--plan", "--hosts", strings.Join(restoreHosts[:3], ","))
	r.requireOutput(true, "are restored", "restore", planDirectory, "--host", restoreHosts[0])

	// A directory with the name of the part can be opened but not read, like a file with a media error.
	requireNoError(t, errors.Join(os.Remove(partPath), os.Mkdir(partPath, 0o700)))
	r.requireOutput(true, "Restored", "restore", t.TempDir())

	descriptorPath := filepath.Join(r.url, "backup.json")
	for _, damageFile := range []func(string) error{zeroFile, os.Remove} {
		requireNoError(t, damageFile(descriptorPath))
		r.requireOutput(false, descriptorPath, "backup", "--verify")
		r.requireOutput(true, "Restored", "restore", t.TempDir())
	}
	follower := r.startFollower()
	follower.waitForPoint()
	follower.stopProcess()
	_, err := os.Stat(descriptorPath)
	requireNoError(t, err)
	r.requireRestoredState()
}

func TestFollowerDetectsDamageWithoutAChangeOfMetadata(t *testing.T) {
	t.Parallel()
	source := clustertest.Start(t, 1).GetConfig()
	commitRound(t, clienttest.Open(t, source.Path), 0)
	var followers sync.WaitGroup
	defer followers.Wait()
	for _, pattern := range []string{"shard-*", "changes-*.log", "manifest.json"} {
		followers.Go(func() {
			t.Run(pattern, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				directory := t.TempDir()
				var changeErr error
				var newCopyReason string
				// The follower checks no metadata during the callback.
				damageFile := sync.OnceFunc(func() { changeErr = zeroFileWithSameMetadata(findFiles(t, directory, pattern)[0]) })
				err := backup.Follow(ctx, source, backup.Location{Path: directory}, backup.FollowOptions{
					OnRestorePoint: func(backup.RestorePoint) { damageFile() },
					OnNewCopy:      func(reason string) { newCopyReason = reason; cancel() },
				})
				if requireNoError(t, changeErr); !strings.Contains(newCopyReason, "damaged") {
					t.Errorf("the follower ended with %v and the reason %q for a new copy, expected damage", err, newCopyReason)
				}
			})
		})
	}
}

func zeroFileWithSameMetadata(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return errors.Join(zeroFile(path), os.Chtimes(path, info.ModTime(), info.ModTime()))
}
