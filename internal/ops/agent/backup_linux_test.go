package agent_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
	"github.com/puckett-rail/puckett/kv"
)

// waitForBackupWriter returns the machine whose agent has stored a restore point that began after the call.
func (c *testCluster) waitForBackupWriter() (writer *machine) {
	c.t.Helper()
	start := time.Now()
	c.waitUntil(func() error {
		var status struct{ Managed agent.Overview }
		output, _ := c.runCommand("status", "--json") // It fails while a host is down.
		if err := json.Unmarshal([]byte(output), &status); err != nil {
			return err
		}
		for _, host := range status.Managed.Hosts {
			if host.Status != nil && host.Status.Backup != nil && host.Status.Backup.LastPoint.After(start) {
				writer = c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address == host.Address })]
				return nil
			}
		}
		return errors.New("no agent has a new restore point: " + output)
	})
	return writer
}

// requireRestoredRows runs `puckett restore` with restoreArguments, which begin with the location.
func (c *testCluster) requireRestoredRows(environment []string, shardCount, rowCount int, restoreArguments ...string) {
	t := c.t
	restored := filepath.Join(t.TempDir(), "restored")
	ports, err := cluster.ReservePorts(3 * shardCount * clusterfile.PortsPerNode)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	restore := exec.CommandContext(t.Context(), cmp.Or(c.executable, clustertest.GetExecutable(t)), slices.Concat([]string{"restore"}, restoreArguments, []string{restored, "--base-port", fmt.Sprint(ports.BasePort)})...)
	restore.Env = environment
	if output, err := restore.CombinedOutput(); err != nil {
		t.Fatalf("restore has error %v and output %q", err, output)
	}
	config, err := clusterfile.Load(restored)
	requireNoError(t, err)
	clustertest.WatchDirectory(t, restored)
	restoredCluster := &testCluster{t: t, directory: restored, executable: c.executable}
	defer restoredCluster.requireCommand("down")
	restoredCluster.requireCommand("up")
	page, err := clienttest.Open(t, config.Path).Scan(t.Context(), client.ScanRequest{Limit: 2 * rowCount})
	if err != nil || len(page.Entries) != rowCount || config.ShardCount != shardCount {
		t.Errorf("the restored cluster has %d rows on %d shards with error %v, expected %d on %d", len(page.Entries), config.ShardCount, err, rowCount, shardCount)
	}
}

// The short backup_copy_interval makes full copies overlap the migrations.
func TestBackupOfAgentsFollowsTheShardCount(t *testing.T) {
	const location, rowsPerStep = "s3://" + s3test.Bucket + "/prod", 20
	c, server := startUnmanagedCluster(t, 2, 3), s3test.StartMock(t)
	for _, m := range c.machines {
		m.environment = server.GetEnvironment()
	}
	c.adoptCluster()
	store := clienttest.Open(t, c.directory)
	for _, setting := range []string{"backup_encryption_key_file=none", "backup_copy_interval=1s", "backup_location=" + location} {
		c.requireCommand("set", setting)
	}
	c.waitForBackupWriter()
	for step, shardCount := range []int{4, 1} {
		c.requireCommand("reshard", "--shards", fmt.Sprint(shardCount))
		for index := range rowsPerStep {
			clienttest.Commit(t, store, kv.Put(fmt.Sprint(step, "/", index), nil))
		}
		c.waitForBackupWriter()
		c.requireRestoredRows(server.GetEnvironment(), shardCount, (step+1)*rowsPerStep, location, "--no-encryption")
	}
}

// The feed of a location is also that of its copies, so its deletion must leave them writable.
func TestChangedBackupLocationLeavesOneFeed(t *testing.T) {
	c, server := startUnmanagedCluster(t, 1, 3), s3test.StartMock(t)
	for _, m := range c.machines {
		m.environment = server.GetEnvironment()
	}
	c.adoptCluster()
	store := clienttest.Open(t, c.directory)
	c.requireCommand("set", "backup_encryption_key_file=none")
	var feeds []kv.FeedStatus
	listFeeds := func() (err error) {
		feeds, err = store.ListFeeds(t.Context())
		return err
	}
	var previousName string
	for _, prefix := range []string{"first", "second"} {
		c.requireCommand("set", "backup_location=s3://"+s3test.Bucket+"/"+prefix)
		c.waitUntil(func() error {
			err := listFeeds()
			index := slices.IndexFunc(feeds, func(feed kv.FeedStatus) bool { return feed.Name != previousName })
			if err != nil || index < 0 {
				return errors.Join(err, fmt.Errorf("the feeds are %+v, expected one for location %s", feeds, prefix))
			}
			previousName = feeds[index].Name
			return nil
		})
		c.waitForBackupWriter()
	}
	// Further restore points leave time for a deletion.
	for range 3 {
		c.waitForBackupWriter()
	}
	c.waitUntil(listFeeds)
	var violation error
	if !slices.ContainsFunc(feeds, func(feed kv.FeedStatus) bool { return feed.Name == previousName }) {
		t.Fatalf("the feeds are %+v, expected %s of the second location among them", feeds, previousName)
	}
	if len(feeds) != 1 {
		violation = fmt.Errorf("%d feeds, expected only that of the second location", len(feeds))
	}
	knownbug.ExpectFailure(t, "A changed `backup_location` leaves the old feed", violation)
}

func TestAgentsPauseABackupWhoseFeedExpiresDuringEachCopy(t *testing.T) {
	c, server := startUnmanagedCluster(t, 1, 3), s3test.StartMock(t)
	for _, m := range c.machines {
		m.environment = server.GetEnvironment()
	}
	c.adoptCluster()
	store := clienttest.Open(t, c.directory)
	var copyCount atomic.Int32
	server.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/manifest.json") {
			copyCount.Add(1)
			for range 3 {
				if _, err := store.Commit(request.Context(), client.NewTransactionID(), kv.Put("large", make([]byte, 20_000))); err != nil {
					s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
					return
				}
			}
		}
		next.ServeHTTP(writer, request)
	})
	for _, setting := range []string{"backup_encryption_key_file=none", "backup_max_bytes=10000", "backup_location=s3://" + s3test.Bucket + "/prod"} {
		c.requireCommand("set", setting)
	}
	c.waitUntil(func() error {
		if output, _ := c.runCommand("status"); strings.Count(output, "raise backup_max_bytes") < len(c.machines) {
			return fmt.Errorf("the status after %d copies is %q, expected a pause on each host", copyCount.Load(), output)
		}
		return nil
	})
	c.requireCommand("set", "backup_max_bytes=")
	c.waitForBackupWriter()
}

func (c *testCluster) queryBackupHosts() (pausedCount int, writerAddress string) {
	var status struct{ Managed agent.Overview }
	output, _ := c.runCommand("status", "--json") // It fails while a host has a problem.
	_ = json.Unmarshal([]byte(output), &status)   // The callers repeat the query.
	for _, host := range status.Managed.Hosts {
		if host.Status != nil && strings.Contains(strings.Join(host.Status.Problems, " "), "raise backup_max_bytes") {
			pausedCount++
		} else if host.Status != nil && host.Status.Backup != nil {
			writerAddress = host.Address
		}
	}
	return pausedCount, writerAddress
}

func TestPausedAgentsReplaceAWriterThatDiesDuringItsCopy(t *testing.T) {
	c, server := startUnmanagedCluster(t, 1, 3), s3test.StartMock(t)
	for _, m := range c.machines {
		m.environment = server.GetEnvironment()
	}
	c.adoptCluster()
	store := clienttest.Open(t, c.directory)
	var isCopyBlocked, isWriterDead atomic.Bool
	server.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/manifest.json") && !isWriterDead.Load() {
			if pausedCount, _ := c.queryBackupHosts(); pausedCount == 2 {
				isCopyBlocked.Store(true)
				s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
				return
			}
			for range 3 {
				if _, err := store.Commit(request.Context(), client.NewTransactionID(), kv.Put("large", make([]byte, 20_000))); err != nil {
					s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
					return
				}
			}
		}
		next.ServeHTTP(writer, request)
	})
	for _, setting := range []string{"backup_encryption_key_file=none", "backup_max_bytes=10000", "backup_location=s3://" + s3test.Bucket + "/prod"} {
		c.requireCommand("set", setting)
	}
	var writerAddress string
	c.waitUntil(func() error {
		if _, writerAddress = c.queryBackupHosts(); !isCopyBlocked.Load() || writerAddress == "" {
			return errors.New("no agent writes beside two paused ones")
		}
		return nil
	})
	time.Sleep(3 * time.Second) // A paused agent polls every 2 s.
	c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.address == writerAddress })].killAgent()
	isWriterDead.Store(true)
	c.waitForBackupWriter()
	var log []byte
	for _, m := range c.machines {
		content, err := os.ReadFile(filepath.Join(m.directory, "..", "agent.log"))
		requireNoError(t, err)
		log = append(log, content...)
	}
	if !strings.Contains(string(log), "the writer of the continuous backup does not answer") {
		t.Errorf("the pauses have lasted until their deadlines, expected one to end with the writer: %s", log)
	}
}

func TestAgentsShareTheBackupAndMoveIt(t *testing.T) {
	const location, shardCount = "s3://" + s3test.Bucket + "/prod", 3
	c, server := startUnmanagedCluster(t, shardCount, 3, "--tls"), s3test.StartMock(t)
	for _, m := range c.machines {
		m.environment = server.GetEnvironment()
	}
	c.adoptCluster()
	store, keyPath := clienttest.Open(t, c.directory), filepath.Join(t.TempDir(), "backup.key")
	putKeys := func(prefix string) {
		for index := range 20 {
			clienttest.Commit(t, store, kv.Put(fmt.Sprint(prefix, index), []byte("value")))
		}
	}
	putKeys("copied/")

	c.expectFailure("backup_location needs backup_encryption_key_file", "set", "backup_location="+location)
	c.requireCommand("set", "backup_encryption_key_file="+keyPath)
	c.expectFailure("expected s3://BUCKET/PREFIX", "set", "backup_location=/backups")
	c.expectFailure("expected a duration", "set", "backup_keep=7")
	c.requireCommand("set", "backup_location="+location)
	c.waitForCommand("cannot run the continuous backup: open "+keyPath, "status")
	requireNoError(t, os.WriteFile(keyPath, []byte(strings.Repeat("5a", 32)), 0o600))

	first := c.waitForBackupWriter()
	for _, m := range c.machines {
		if log, err := os.ReadFile(filepath.Join(m.directory, "..", "agent.log")); err != nil || !strings.Contains(string(log), "POST /agent/backup-part") ||
			strings.Contains(string(log), "uploading another host's share") {
			t.Errorf("the agent of %s has not uploaded exactly its share (error %v): %s", m.address, err, log)
		}
	}
	c.waitForCommand(first.address+" writes the backup in "+location, "status")
	putKeys("before/")
	first.losePower()
	putKeys("after/")
	if second := c.waitForBackupWriter(); second == first {
		t.Fatalf("the dead host %s still writes the backup", first.address)
	}

	c.requireRestoredRows(server.GetEnvironment(), shardCount, 60, location, "--encryption-key-file", keyPath)

	c.requireCommand("set", "backup_location=")
	c.waitUntil(func() error {
		if output, _ := c.runCommand("status"); strings.Contains(output, "backup in") { // It fails while a host is down.
			return errors.New("the backup still runs: " + output)
		}
		return nil
	})
}
