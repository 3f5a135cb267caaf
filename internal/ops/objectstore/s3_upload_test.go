package objectstore

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// slowLink answers each request in the process. It has a buffer of bufferBytes, which it drains at bytesPerSecond.
type slowLink struct {
	bufferBytes, bytesPerSecond int64
	requestCount                int
}

func (l *slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	for l.requestCount++; ; {
		byteCount, _ := io.CopyN(io.Discard, request.Body, l.bufferBytes)
		if byteCount == 0 {
			return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {`"stored"`}}, Body: io.NopCloser(strings.NewReader(""))}, nil
		}
		select {
		case <-request.Context().Done():
			return nil, request.Context().Err()
		case <-time.After(time.Duration(byteCount/l.bytesPerSecond) * time.Second):
		}
	}
}

func TestUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	const contentBytes = 512 << 10
	for name, c := range map[string]struct {
		link                 slowLink
		expectedRequestCount int
	}{
		"small buffer":         {slowLink{bufferBytes: 32 << 10, bytesPerSecond: 2 << 10}, 1},
		"buffer for all bytes": {slowLink{bufferBytes: contentBytes, bytesPerSecond: 16 << 10}, 2},
		"stalled":              {slowLink{bufferBytes: 32 << 10, bytesPerSecond: 1}, maxAttemptCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, err := minio.NewCore("127.0.0.1:1", &minio.Options{Creds: credentials.NewStaticV4("key", "secret", ""), Transport: &c.link, MaxRetries: 1, Region: "test"})
			if err != nil {
				t.Fatal(err)
			}
			_, err = (&bucketStore{client: client, bucket: "backups"}).Put(t.Context(), "part", make([]byte, contentBytes), AnyVersion)
			if c.link.requestCount != c.expectedRequestCount || (err != nil) != (c.expectedRequestCount == maxAttemptCount) {
				t.Errorf("%s: error %v after %d requests, expected %d", name, err, c.link.requestCount, c.expectedRequestCount)
			}
		})
	}
}
