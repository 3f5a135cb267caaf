package server_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// extractField returns the JSON of the first field of response with the given name. Its value must
// be a string, or an object without nested objects.
func extractField(t *testing.T, response, name string) string {
	t.Helper()
	match := regexp.MustCompile(`"` + name + `":("[^"]*"|\{[^}]*\})`).FindStringSubmatch(response)
	if match == nil {
		t.Fatalf("response %s has no field %q", response, name)
	}
	return match[1]
}

// Two clusters that execute the same requests assign the same timestamps in the same terms.
func TestValuesOfAnotherClusterNeverMatch(t *testing.T) {
	source, target := newEndpoint(t, clustertest.Start(t, 1).GetConfig()), newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	for index, e := range []endpoint{source, target} {
		e.expectCommit("setup", fmt.Sprintf(`{"put":{"key":"k/1","value":"%d"}},{"put":{"key":"k/2","value":""}}`, index), 200, `"committed"`)
	}
	testForeignVersion(t, source, target)
	testForeignPageToken(t, source, target)
	testForeignTransactionToken(t, source, target)
}

func testForeignVersion(t *testing.T, source, target endpoint) {
	getVersion := func(e endpoint, method, request string) string {
		return extractField(t, e.expectCall(method, request, 200, `"version"`), "version")
	}
	formatCheck := func(version string) string { return `{"check":{"key":"k/1","version":` + version + `}}` }
	foreignVersion, ownVersion := getVersion(source, "Read", `{"keys":["k/1"]}`), getVersion(target, "Read", `{"keys":["k/1"]}`)
	timestamp := extractField(t, ownVersion, "timestamp")
	if foreignTimestamp := extractField(t, foreignVersion, "timestamp"); foreignTimestamp != timestamp {
		t.Fatalf("the test needs equal timestamps, but they are %s and %s", foreignTimestamp, timestamp)
	}
	untaggedVersion := `{"timestamp":` + timestamp + `}`
	target.expectCommit("foreign", formatCheck(foreignVersion), 200, `"version_mismatch"`)
	target.expectCommit("untagged", formatCheck(untaggedVersion), 200, `"version_mismatch"`)
	target.expectCommit("scanned", formatCheck(getVersion(target, "Scan", `{"prefix":"k/1"}`)), 200, `"committed"`)
	target.expectCommit("own", formatCheck(ownVersion), 200, `"status":"committed","duplicate":false`)
	// These are the retries of a request that committed before a restore, and before an upgrade.
	target.expectCommit("own", formatCheck(foreignVersion), 200, `"status":"committed","duplicate":true`)
	target.expectCommit("own", formatCheck(untaggedVersion), 200, `"status":"committed","duplicate":true`)
}

func testForeignTransactionToken(t *testing.T, source, target endpoint) {
	const fetchRequest = `{"keys":["k/1","absent"]}`
	formatCommit := func(token string) string {
		return `{"transaction_id":"token","token":` + token + `,"operations":[{"put":{"key":"written","value":""}}]}`
	}
	foreignToken := extractField(t, source.expectCall("Fetch", fetchRequest, 200), "token")
	target.expectCall("Validate", `{"transaction_id":"token","token":`+foreignToken+`}`, 200, `"valid":false`, `"conflict"`)
	extendedToken := extractField(t, target.expectCall("Fetch", `{"keys":["k/2"],"token":`+foreignToken+`}`, 200), "token")
	target.expectCall("Commit", formatCommit(extendedToken), 200, `"refusal":"conflict"`)
	retryToken := extractField(t, target.expectCall("Commit", formatCommit(foreignToken), 200, `"refusal":"conflict"`), "retry_token")
	ownToken := extractField(t, target.expectCall("Fetch", `{"keys":["k/1","absent"],"token":`+retryToken+`}`, 200), "token")
	target.expectCall("Commit", formatCommit(ownToken), 200, `"status":"committed","duplicate":false`)
	// The tokens differ only in their cluster, so this equals the retry of a commit after a restore.
	target.expectCall("Commit", formatCommit(foreignToken), 200, `"status":"committed","duplicate":true`, `"rerun":false`)
}

func testForeignPageToken(t *testing.T, source, target endpoint) {
	token := extractField(t, source.expectCall("Scan", `{"prefix":"k/","limit":1}`, 200, `"k/1"`), "next_page_token")
	source.expectCall("Scan", `{"prefix":"k/","page_token":`+token+`}`, 200, `{"rows":[{"key":"k/2"`, `"next_page_token":""`)
	target.expectCall("Scan", `{"prefix":"k/","page_token":`+token+`}`, 400, "another cluster")
	for _, prefix := range []string{"", "k", "k/1", "j/"} {
		source.expectCall("Scan", `{"prefix":"`+prefix+`","page_token":`+token+`}`, 400, "page_token belongs to a scan of the prefix")
	}
	source.expectCall("Scan", `{"prefix":"k/","page_token":"k/1"}`, 400, "page_token is malformed")
}
