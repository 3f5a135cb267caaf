package server_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestGatewayLogsEveryDeletionOfATokenOrRefusesIt(t *testing.T) {
	const maxRequestCount = 5000
	testCluster, logDirectory := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}), t.TempDir()
	token, err := tokens.ReadSecret(testCluster.GetConfig().GetTokenDirectory().GetRolePath(wire.RoleWrite))
	requireNoError(t, err)
	// The gateway's standard error is a temporary file.
	t.Setenv("TMPDIR", logDirectory)
	gateway, e := startGateway(t, testCluster)
	var prefixes []string
	for index := range maxRequestCount {
		prefix := fmt.Sprintf("%d/%s", index, strings.Repeat("x", 1000))
		code, body := e.sendRequest(http.MethodPost, servicePath+"DeletePrefix", fmt.Sprintf(`{"prefix":%q}`, prefix), "Authorization: Bearer "+token)
		if code == http.StatusOK {
			prefixes = append(prefixes, prefix)
		} else if code == http.StatusServiceUnavailable && strings.Contains(body, "audit log") {
			break
		}
	}
	gateway.EndWithSignal(syscall.SIGTERM) // This flushes the log.
	logPaths, err := filepath.Glob(filepath.Join(logDirectory, "puckett-gateway-*.log"))
	if err != nil || len(logPaths) != 1 || len(prefixes) == 0 {
		t.Fatalf("the gateway's logs are %q with error %v after %d deletions, expected one log and some deletions", logPaths, err, len(prefixes))
	}
	content, err := os.ReadFile(logPaths[0])
	requireNoError(t, err)
	log := string(content)
	for index, prefix := range prefixes {
		if !strings.Contains(log, prefix) {
			t.Fatalf("the log lacks deletion %d of %d", index, len(prefixes))
		}
	}
}

func TestLeaderRefusesDeletionsThatItCannotLog(t *testing.T) {
	// A few more than the log retains of one token.
	const maxRequestCount = 5000
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true})
	config := testCluster.GetConfig()
	for _, node := range config.GetAllNodes() {
		// A named pipe without a reader blocks its open, as a stalled file system does.
		requireNoError(t, syscall.Mkfifo(filepath.Join(config.GetDirectory(), "logs", node.String()+".log.audit.write.deletions"), 0o600))
	}
	store, err := client.Open(config.Path, client.Config{TokenFile: config.GetTokenDirectory().GetRolePath(wire.RoleWrite), Timeout: time.Second})
	requireNoError(t, err)
	defer store.Close()
	var acceptedCount atomic.Int64
	var callers sync.WaitGroup
	const callerCount = 50
	for range callerCount {
		callers.Go(func() {
			for range maxRequestCount / callerCount {
				if _, _, err := store.DeletePage(t.Context(), strings.Repeat("x", 1000), ""); err != nil && acceptedCount.Load() > maxRequestCount/2 {
					return
				} else if err == nil {
					acceptedCount.Add(1)
				}
			}
		})
	}
	callers.Wait()
	if count := acceptedCount.Load(); count == maxRequestCount {
		t.Errorf("the leader has begun all %d deletions beside a stalled audit file, expected refusals", count)
	}
	clienttest.Commit(t, store.WithOptions(client.CallOptions{Timeout: time.Minute}), kv.Put("key", nil))
}
