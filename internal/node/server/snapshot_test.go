package server_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

func findField(t *testing.T, name, response string) string {
	t.Helper()
	match := regexp.MustCompile(`"` + name + `":"([^"]+)"`).FindStringSubmatch(response)
	if match == nil {
		t.Fatalf("response %s lacks the field %s", response, name)
	}
	return match[1]
}

func testSnapshot(t *testing.T, config *clusterfile.Config) {
	e, other := newEndpoint(t, config), newEndpoint(t, config)
	other.baseURL = config.GetURL(4)
	e.expectCommit("before-snapshot", `{"put":{"key":"snap/1","value":"one"}},{"put":{"key":"snap/2","value":"two"}}`, http.StatusOK, "committed")
	e.expectCall("Commit", `{"transaction_id":"snapshot-hold","hold":{"timeout":"3600s"},"operations":[{"add":{"key":"held","delta":-2,"create":true,"min":-9}}]}`, http.StatusOK, "committed")
	snapshotID := findField(t, "snapshot", e.expectCall("OpenSnapshot", `{}`, http.StatusOK, "timestamp"))
	withSnapshot := func(fields string) string { return fmt.Sprintf(`{"snapshot":%q,%s}`, snapshotID, fields) }
	e.expectCall("DeletePrefix", e.beginDeletion("snap/"), http.StatusOK, `"deleted_count":2`, `"next_page_token":""`)
	e.expectCall("DeletePrefix", `{}`, http.StatusBadRequest, "prefix is empty")
	e.expectCall("Scan", `{"prefix":"snap/"}`, http.StatusOK, `"rows":[]`)

	other.expectCall("Read", withSnapshot(`"keys":["snap/2","snap/3"]`), http.StatusOK, `"value":"two"`, `"key":"snap/3","exists":false`)
	other.expectCall("ScanHolds", withSnapshot(`"page_token":""`), http.StatusOK, `"transaction_id":"snapshot-hold"`, `"reversal":[{"key":"held","delta":"2"`)
	pageToken := findField(t, "next_page_token", other.expectCall("Scan", withSnapshot(`"prefix":"snap/","limit":1`), http.StatusOK, `"value":"one"`))
	nextPage := `"prefix":"snap/","page_token":"` + pageToken + `"`
	e.expectCall("Scan", withSnapshot(nextPage), http.StatusOK, `"value":"two"`)
	e.expectCall("Scan", "{"+nextPage+"}", http.StatusBadRequest, "belongs to a scan with the snapshot")
	e.expectCall("Read", `{"snapshot":"7","keys":["a"]}`, http.StatusBadRequest, "malformed")
	e.expectCall("Read", withSnapshot(`"keys":["a"],"min_timestamp":"999999999999999"`), http.StatusBadRequest, "above the snapshot's timestamp")

	// A close and a read each wait for the leader for leaderTimeout. Only if that has passed may the read succeed.
	const leaderTimeout, maxCloseCount = time.Second, 20
	for closeCount := 1; ; closeCount++ {
		start := time.Now()
		other.expectCall("CloseSnapshot", `{"snapshot":"`+snapshotID+`"}`, http.StatusOK, "{}")
		code, response := e.sendRequest(http.MethodPost, servicePath+"Read", withSnapshot(`"keys":["snap/1"]`))
		if code == http.StatusBadRequest && strings.Contains(response, "failed_precondition") && strings.Contains(response, "snapshot expired") {
			return
		}
		if elapsed := time.Since(start); code != http.StatusOK || elapsed < leaderTimeout || closeCount == maxCloseCount {
			t.Fatalf("%v after close %d, Read returned %d %s, expected an expired snapshot", elapsed, closeCount, code, response)
		}
	}
}
