package backup_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
)

// remoteBackup runs the commands for one encrypted backup of a cluster of its own.
type remoteBackup struct {
	t            *testing.T
	environment  []string
	url, keyPath string
	source       *clusterfile.Config
	client       *client.Client
}

func newRemoteBackup(t *testing.T, server *s3test.Server) *remoteBackup {
	r := &remoteBackup{t: t, environment: server.GetEnvironment(), url: "s3://" + s3test.Bucket + "/prod", keyPath: writeKeyFile(t, testKey+"\n")}
	r.source = clustertest.Start(t, 1).GetConfig()
	r.client = clienttest.Open(t, r.source.Path)
	commitRound(t, r.client, 0)
	return r
}

func (r *remoteBackup) newCommand(subcommand string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(r.t.Context(), clustertest.GetExecutable(r.t), append([]string{subcommand, r.url, "--encryption-key-file", r.keyPath}, arguments...)...)
	command.Env = append(slices.Clone(r.environment), "PUCKETT_CLUSTER="+r.source.Path)
	return command
}

func (r *remoteBackup) requireOutput(expectsSuccess bool, expected, subcommand string, arguments ...string) {
	r.t.Helper()
	if output, err := r.newCommand(subcommand, arguments...).CombinedOutput(); (err == nil) != expectsSuccess || !strings.Contains(string(output), expected) {
		r.t.Fatalf("%s %q has error %v and output %q, expected %q and success: %v", subcommand, arguments, err, output, expected, expectsSuccess)
	}
}

func reservePorts(t *testing.T, portCount int) int {
	ports, err := cluster.ReservePorts(portCount)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	return ports.BasePort
}

// requireRestoredState compares a restored cluster with the source.
func (r *remoteBackup) requireRestoredState() {
	r.t.Helper()
	directory := r.t.TempDir()
	r.requireOutput(true, "Restored", "restore", directory, "--base-port", fmt.Sprint(reservePorts(r.t, 3*clusterfile.PortsPerNode)))
	restored := clienttest.Open(r.t, clustertest.StartExisting(r.t, directory).GetConfig().Path)
	if actual, expected := describeState(r.t, restored), describeState(r.t, r.client); actual != expected {
		r.t.Errorf("the restored cluster has:\n%s\nexpected:\n%s", actual, expected)
	}
}

type remoteFollower struct {
	*exec.Cmd
	t           *testing.T
	metricsURL  string
	waitForExit func() error
}

func (r *remoteBackup) startFollower(flags ...string) *remoteFollower {
	address := fmt.Sprint("127.0.0.1:", reservePorts(r.t, 1))
	f := &remoteFollower{Cmd: r.newCommand("backup", append(flags, "--follow", "--metrics", address)...), t: r.t, metricsURL: "http://" + address + "/metrics"}
	f.Stderr, f.waitForExit = r.t.Output(), sync.OnceValue(f.Wait)
	requireNoError(r.t, f.Start())
	r.t.Cleanup(func() { _ = f.waitForExit() }) // It is killed.
	return f
}

func (f *remoteFollower) stopProcess() {
	requireNoError(f.t, errors.Join(f.Process.Signal(os.Interrupt), f.waitForExit()))
}

var lagPattern = regexp.MustCompile(`(?m)^puckett_backup_lag_seconds (\S+)$`)

func (f *remoteFollower) readLagSeconds() (float64, error) {
	response, err := http.Get(f.metricsURL)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(string(lagPattern.FindSubmatch(metrics)[1]), 64)
}

func waitUntil(t *testing.T, description string, isTrue func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for !isTrue() {
		if retry.Sleep(ctx, 50*time.Millisecond) != nil {
			t.Fatalf("timeout, expected that %s", description)
		}
	}
}

// waitForPoint returns once the follower reports a restore point that began after the call.
func (f *remoteFollower) waitForPoint() {
	f.t.Helper()
	start := time.Now()
	waitUntil(f.t, "the follower reports a new restore point", func() bool {
		elapsed := time.Since(start)
		lagSeconds, err := f.readLagSeconds()
		return err == nil && lagSeconds < elapsed.Seconds()
	})
}

func TestPausedFollowerIsFencedAndReplaced(t *testing.T) {
	t.Parallel()
	for name, startServer := range map[string]func(*testing.T) *s3test.Server{
		"mock": func(t *testing.T) *s3test.Server { return &s3test.StartMock(t).Server }, "SeaweedFS": s3test.StartSeaweedFS,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRemoteBackup(t, startServer(t))
			paused := r.startFollower()
			paused.waitForPoint()
			r.requireOutput(false, "another 'backup --follow'", "backup", "--follow")
			requireNoError(t, paused.Process.Signal(syscall.SIGSTOP))
			commitRound(t, r.client, 1)
			successor := r.startFollower("--copy-interval", "2s", "--keep", "1s")
			successor.waitForPoint()
			requireNoError(t, paused.Process.Signal(syscall.SIGCONT))
			if err := paused.waitForExit(); paused.ProcessState.ExitCode() != 1 {
				t.Errorf("the paused follower ended with %v, expected exit code 1", err)
			}
			for round := 2; round < 6; round++ {
				commitRound(t, r.client, round)
				successor.waitForPoint()
			}
			successor.stopProcess()
			r.requireOutput(true, " restore points, from ", "backup", "--verify")
			r.requireRestoredState()
		})
	}
}

func isSegmentRequest(request *http.Request, method string) bool {
	return request.Method == method && strings.HasPrefix(path.Base(request.URL.Path), "changes-")
}

func TestRestorePointCountsOnlyOnceItsObjectsAreStored(t *testing.T) {
	t.Parallel()
	mock := s3test.StartMock(t)
	r := newRemoteBackup(t, &mock.Server)
	var uploadCount, refusedSegmentCount atomic.Int32
	var refusesSegments atomic.Bool
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case refusesSegments.Load() && isSegmentRequest(request, http.MethodPut):
			refusedSegmentCount.Add(1)
			writer.Header().Set("ETag", `"unstored"`)
			s3test.WriteError(writer, http.StatusOK, "InternalError")
		case request.Method == http.MethodPut && uploadCount.Add(1)%3 == 0:
			s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
		default:
			next.ServeHTTP(writer, request)
		}
	})
	follower := r.startFollower()
	follower.waitForPoint()
	refusesSegments.Store(true)
	outageStart := time.Now()
	commitRound(t, r.client, 1)
	// This exceeds the attempts of several uploads.
	waitUntil(t, "the uploads are repeated", func() bool { return refusedSegmentCount.Load() > 50 })
	outageSeconds := time.Since(outageStart).Seconds()
	if lagSeconds, err := follower.readLagSeconds(); err != nil || lagSeconds < outageSeconds {
		t.Errorf("lag of %v s with error %v, expected at least the %v s without a stored segment", lagSeconds, err, outageSeconds)
	}
	// The next follower finds the changes only if this one has not acknowledged them.
	follower.stopProcess()
	refusesSegments.Store(false)
	r.startFollower().waitForPoint()
	r.requireRestoredState()
	if objects := mock.GetObjects("prod/generation-"); len(objects) > 0 {
		t.Errorf("the backup has %q, expected no new full copy", slices.Collect(maps.Keys(objects)))
	}
}

var restoredPointPattern = regexp.MustCompile(`the changes up to \S+`)

func TestReadErrorIsNotTheEndOfTheBackup(t *testing.T) {
	t.Parallel()
	mock := s3test.StartMock(t)
	r := newRemoteBackup(t, &mock.Server)
	follower := r.startFollower("--copy-interval", "1s")
	waitUntil(t, "a second full copy exists", func() bool { return len(mock.GetObjects("prod/generation-000001/manifest.json")) > 0 })
	commitRound(t, r.client, 1)
	follower.waitForPoint()
	follower.stopProcess()

	// Each read of a restore fails in turn, with all its repetitions. The uploads are those of its pin, which it does not need.
	// The restore must then fail, or reach the same restore point with other objects.
	intactOutput, err := r.newCommand("restore", t.TempDir()).CombinedOutput()
	requireNoError(t, err)
	expectedPoint := restoredPointPattern.FindString(string(intactOutput))
	var reads sync.Map
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodGet {
			reads.Store(request.URL.String(), nil)
		}
		next.ServeHTTP(writer, request)
	})
	r.requireRestoredState()
	for failedURL := range reads.Range {
		mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.URL.String() == failedURL {
				s3test.WriteError(writer, http.StatusForbidden, "AccessDenied")
			} else {
				next.ServeHTTP(writer, request)
			}
		})
		directory := filepath.Join(t.TempDir(), "restored")
		output, err := r.newCommand("restore", directory).CombinedOutput()
		if err == nil && expectedPoint != "" && restoredPointPattern.FindString(string(output)) == expectedPoint {
			r.requireRestoredState()
			continue
		}
		isListing := strings.Contains(failedURL.(string), "?")
		if _, statErr := os.Stat(directory); err == nil || statErr == nil || !strings.Contains(string(output), "AccessDenied") || isListing && strings.Contains(string(output), "damaged") {
			t.Errorf("a restore that cannot read %s has error %v and output %q, expected AccessDenied and no directory", failedURL, err, output)
		}
	}

	// Each object has a reset connection, then status 500, and then its content.
	var requestCounts sync.Map
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		requestCount, _ := requestCounts.LoadOrStore(request.URL.String(), new(atomic.Int32))
		switch requestCount.(*atomic.Int32).Add(1) % 3 {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			s3test.WriteError(writer, http.StatusInternalServerError, "InternalError")
		default:
			next.ServeHTTP(writer, request)
		}
	})
	r.requireRestoredState()
}

func TestFollowerLoadsRotatedCredentials(t *testing.T) {
	t.Parallel()
	mock, credentialsPath := s3test.StartMock(t), filepath.Join(t.TempDir(), "credentials")
	r := newRemoteBackup(t, &mock.Server)
	r.environment = append(r.environment, "AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_SHARED_CREDENTIALS_FILE="+credentialsPath)
	var validToken atomic.Int32
	writeCredentials := func() {
		content := fmt.Sprintf("[default]\naws_access_key_id = key\naws_secret_access_key = secret\naws_session_token = %d\n", validToken.Load())
		requireNoError(t, fileutil.WriteFile(credentialsPath, []byte(content), 0o600))
	}
	var rejectionCount atomic.Int32
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		// The first token expires during the full copy.
		if strings.Contains(request.URL.Path, "/shard-") {
			validToken.CompareAndSwap(0, 1)
		}
		if request.Header.Get("X-Amz-Security-Token") == fmt.Sprint(validToken.Load()) {
			next.ServeHTTP(writer, request)
			return
		}
		rejectionCount.Add(1)
		s3test.WriteError(writer, http.StatusBadRequest, "ExpiredToken")
	})
	writeCredentials()
	follower := r.startFollower()
	waitUntil(t, "the first token is rejected repeatedly", func() bool { return rejectionCount.Load() > 10 })
	writeCredentials()
	follower.waitForPoint()

	validToken.Add(1)
	commitRound(t, r.client, 1)
	waitUntil(t, "the lag rises", func() bool {
		lagSeconds, err := follower.readLagSeconds()
		return err == nil && lagSeconds > 4
	})
	writeCredentials()
	follower.waitForPoint()
	r.requireRestoredState()
}

func TestPruningReachesNoOtherBackup(t *testing.T) {
	t.Parallel()
	mock := s3test.StartMock(t)
	pruned := newRemoteBackup(t, &mock.Server)
	follower := pruned.startFollower("--copy-interval", "1s", "--keep", "1s")
	follower.waitForPoint()
	other, expected := newRemoteBackup(t, &mock.Server), map[string][]byte{}
	other.requireOutput(false, "is a backup of cluster", "backup", "--follow")
	other.url = pruned.url + "/generation-000999"
	other.requireOutput(false, "has the name of one", "backup")
	for _, suffix := range []string{"-eu", "/test", "/generation-000001/test"} {
		other.url = pruned.url + suffix
		other.requireOutput(true, "Verified backup", "backup")
		maps.Copy(expected, mock.GetObjects("prod"+suffix+"/"))
	}
	other.url = "s3://" + s3test.Bucket
	other.requireOutput(false, "is not empty", "backup", "--follow")

	waitUntil(t, "the first backup sets are pruned", func() bool {
		return len(mock.GetObjects("prod/changes"))+len(mock.GetObjects("prod/generation-000001/changes")) == 0
	})
	follower.stopProcess()
	objects := mock.GetObjects("")
	for key, content := range expected {
		if !slices.Equal(objects[key], content) {
			t.Errorf("%s is deleted or changed, expected the object of the other backup", key)
		}
	}
	pruned.requireOutput(true, " restore points, from ", "backup", "--verify")
}

func TestFollowerReplacesADeletedRemoteCopy(t *testing.T) {
	t.Parallel()
	mock := s3test.StartMock(t)
	r := newRemoteBackup(t, &mock.Server)
	follower := r.startFollower()
	follower.waitForPoint()
	for key := range mock.GetObjects("prod/shard-") {
		mock.DeleteObject(key)
	}
	waitUntil(t, "a new full copy exists", func() bool { return len(mock.GetObjects("prod/generation-000001/manifest.json")) > 0 })
	follower.waitForPoint()
	r.requireRestoredState()
}

func TestObjectStorageRequiresAChoiceOfEncryption(t *testing.T) {
	t.Parallel()
	mock := s3test.StartMock(t)
	r := newRemoteBackup(t, &mock.Server)
	for _, c := range []struct {
		flag, expected string
		isStored       bool
	}{{"--attempts=1", "needs --encryption-key-file", false}, {"--encryption-key-file=", "--encryption-key-file", false}, {"--no-encryption", "Verified backup", true}} {
		command := r.newCommand("backup")
		command.Args = []string{command.Path, "backup", r.url, c.flag}
		if output, err := command.CombinedOutput(); (err == nil) != c.isStored || len(mock.GetObjects("")) > 0 != c.isStored || !strings.Contains(string(output), c.expected) {
			t.Errorf("%s has error %v and output %q, expected %q and stored objects: %v", c.flag, err, output, c.expected, c.isStored)
		}
	}
	r.requireOutput(false, "is not encrypted", "restore", t.TempDir())
}
