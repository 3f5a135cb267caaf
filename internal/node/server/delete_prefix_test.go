package server_test

import (
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// beginDeletion returns the request of the first page that deletes rows.
func (e endpoint) beginDeletion(prefix string) string {
	response := e.expectCall("DeletePrefix", fmt.Sprintf(`{"prefix":%q}`, prefix), http.StatusOK, `"deleted_count":0`)
	return fmt.Sprintf(`{"prefix":%q,"page_token":%q}`, prefix, findField(e.t, "next_page_token", response))
}

func TestRepeatedDeletePrefixRequestsKeepNewerRows(t *testing.T) {
	testCluster := clustertest.Start(t, 2)
	config := testCluster.GetConfig()
	e := newEndpoint(t, config)
	e.expectCommit("old", `{"put":{"key":"d/1","value":"old"}},{"put":{"key":"d/2","value":"old"}},{"put_counter":{"key":"d/3"}}`, http.StatusOK, "committed")
	page := e.beginDeletion("d/")
	e.expectCommit("meanwhile", `{"put":{"key":"d/2","value":"replaced"}},{"add":{"key":"d/3","delta":1}}`, http.StatusOK, "committed")
	e.expectCall("DeletePrefix", page, http.StatusOK, `"deleted_count":2`, `"next_page_token":""`)
	e.expectCommit("new", `{"put":{"key":"d/1","value":"new"}}`, http.StatusOK, "committed")

	e.beginDeletion("d/")
	e.expectCall("DeletePrefix", page, http.StatusOK, `"deleted_count":0`)
	e.expectCall("Read", `{"keys":["d/1","d/2","d/3"]}`, http.StatusOK, `"value":"new"`, `"value":"replaced"`, `"key":"d/3","exists":false`)
	e.expectCall("DeletePrefix", strings.Replace(page, `"d/"`, `"d"`, 1), http.StatusBadRequest, "belongs to a deletion of the prefix")
	e.expectCall("DeletePrefix", `{"prefix":"d/","page_token":"x"}`, http.StatusBadRequest, "malformed")

	requireNoError(t, testCluster.Stop(0)) // This flushes the log.
	log, err := os.ReadFile(filepath.Join(filepath.Dir(config.Path), "logs", "0.0.log"))
	// The node logs the two first pages and the page token that it has not issued.
	if expected := `action="delete-prefix d/" allowed=true remote=`; strings.Count(string(log), expected) != 3 {
		t.Errorf("the log is %q with error %v, expected %q 3 times", log, err, expected)
	}
}

func TestDeletionWithAConstructedPageTokenIsLogged(t *testing.T) {
	testCluster := clustertest.Start(t, 1)
	config := testCluster.GetConfig()
	e := newEndpoint(t, config)
	e.expectCommit("old", `{"put":{"key":"d/1","value":"old"}}`, http.StatusOK, "committed")
	pageToken := session.Deletion{Prefix: "d/", Timestamp: math.MaxUint64}.EncodeToken(uint64(config.ClusterID))
	e.expectCall("DeletePrefix", fmt.Sprintf(`{"prefix":"d/","page_token":%q}`, base64.RawURLEncoding.EncodeToString(pageToken)), http.StatusOK, `"deleted_count":1`)

	requireNoError(t, testCluster.Stop(0)) // This flushes the log.
	log, err := os.ReadFile(filepath.Join(config.GetDirectory(), "logs", "0.0.log"))
	if expected := `action="delete-prefix d/"`; !strings.Contains(string(log), expected) {
		t.Errorf("the log is %q with error %v, expected %q", log, err, expected)
	}
}

func TestRepeatedDeletionsFillOnlyTheDeletionFileOfANode(t *testing.T) {
	const requestCount = 200
	testCluster := clustertest.Start(t, 1)
	config := testCluster.GetConfig()
	e := newEndpoint(t, config)
	for range requestCount {
		e.beginDeletion("absent/")
	}
	requireNoError(t, testCluster.Stop(0)) // This flushes the log.
	countEntries := func(fileName string) int {
		log, err := os.ReadFile(filepath.Join(config.GetDirectory(), "logs", fileName))
		requireNoError(t, err)
		return strings.Count(string(log), "delete-prefix absent/")
	}
	mainLogCount, deletionFileCount := countEntries("0.0.log"), countEntries("0.0.log.audit.deletions")
	if mainLogCount >= requestCount || deletionFileCount < requestCount {
		t.Errorf("the main log has %d entries and the deletion file %d, expected only the latter to reach %d", mainLogCount, deletionFileCount, requestCount)
	}
}

func TestRepeatedDeletionsWithoutRowsDoNotFloodTheLog(t *testing.T) {
	const requestCount = 200
	testCluster, logDirectory := clustertest.Start(t, 1), t.TempDir()
	// The gateway's standard error is a temporary file.
	t.Setenv("TMPDIR", logDirectory)
	gateway, e := startGateway(t, testCluster)
	for range requestCount {
		e.beginDeletion("absent/")
	}
	gateway.EndWithSignal(syscall.SIGTERM) // This flushes the log.
	logPaths, err := filepath.Glob(filepath.Join(logDirectory, "puckett-gateway-*.log"))
	if err != nil || len(logPaths) != 1 {
		t.Fatalf("the gateway's logs are %q with error %v, expected one", logPaths, err)
	}
	log, err := os.ReadFile(logPaths[0])
	requireNoError(t, err)
	if entryCount := strings.Count(string(log), "delete-prefix absent/"); entryCount >= requestCount || !strings.Contains(string(log), `prefixes="[\"absent/\"]"`) {
		t.Errorf("%d identical requests wrote %d log entries, expected fewer and a summary", requestCount, entryCount)
	}
}
