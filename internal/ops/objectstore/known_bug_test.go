package objectstore_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
)

// A backup prunes a copy only after ExcludePins has succeeded.
func TestKnownIssueDirectoryBucketRefusesTheListingOfPins(t *testing.T) {
	mock := startMock(t)
	store := openStore(t, bucketURL+"/backup")
	excludePins := func() error {
		release, err := store.ExcludePins(t.Context(), "backup.json")
		if err == nil {
			release()
		}
		return err
	}
	if err := excludePins(); err != nil {
		t.Fatal(err)
	}
	// A directory bucket lists only prefixes that end with a slash.
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if prefix := request.URL.Query().Get("prefix"); prefix != "" && !strings.HasSuffix(prefix, "/") {
			s3test.WriteError(writer, http.StatusBadRequest, "InvalidRequest")
			return
		}
		next.ServeHTTP(writer, request)
	})
	knownbug.ExpectFailure(t, "A backup can grow without limit", excludePins())
}
