package objectstore_test

import (
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/objectstore"
	"github.com/puckett-rail/puckett/internal/tester/s3test"
)

func startMock(t *testing.T) *s3test.Mock {
	mock := s3test.StartMock(t)
	mock.SetEnvironment(t)
	return mock
}

func newErrorInterceptor(status int, code string) s3test.Interceptor {
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.Header().Set("ETag", `"unstored"`)
		s3test.WriteError(writer, status, code)
	}
}

// resetConnection lets the request take effect, and sends half of the response's body.
func resetConnection(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	recorder := httptest.NewRecorder()
	if next.ServeHTTP(recorder, request); recorder.Body.Len() > 0 {
		maps.Copy(writer.Header(), recorder.Header())
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(recorder.Body.Bytes()[:recorder.Body.Len()/2])
		_ = http.NewResponseController(writer).Flush()
	}
	panic(http.ErrAbortHandler)
}

func TestFailedRequestIsRepeated(t *testing.T) {
	mock, content := startMock(t), generateContent(1<<20)
	for name, fault := range map[string]s3test.Interceptor{
		"throttling":       newErrorInterceptor(http.StatusServiceUnavailable, "SlowDown"),
		"expired token":    newErrorInterceptor(http.StatusBadRequest, "ExpiredToken"),
		"error inside 200": newErrorInterceptor(http.StatusOK, "InternalError"),
		"reset connection": resetConnection,
	} {
		t.Run(name, func(t *testing.T) {
			var faultCount atomic.Int32
			mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if faultCount.Add(-1) >= 0 {
					fault(writer, request, next)
				} else {
					next.ServeHTTP(writer, request)
				}
			})
			store := openStore(t, bucketURL+"/"+name)
			faultCount.Store(1)
			version := putObject(t, store, "object", content, objectstore.Absent)
			faultCount.Store(2)
			requireContent(t, store, "object", content, version)
			faultCount.Store(2)
			requireListing(t, store, "", objectstore.Entry{Name: "object", Version: version})
		})
	}
}

func TestFailedRequestIsNoAbsentObject(t *testing.T) {
	mock := startMock(t)
	mock.SetInterceptor(newErrorInterceptor(http.StatusForbidden, "AccessDenied"))
	_, _, deniedErr := openStore(t, bucketURL).Open(t.Context(), "object")
	mock.SetInterceptor(nil)
	_, _, bucketErr := openStore(t, "s3://absent").Open(t.Context(), "object")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	_, _, credentialsErr := openStore(t, bucketURL).Open(t.Context(), "object")
	for expected, err := range map[string]error{"AccessDenied": deniedErr, "NoSuchBucket": bucketErr, "no credentials": credentialsErr} {
		if !errors.Is(err, objectstore.ErrUnavailable) || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected ErrUnavailable with %q", err, expected)
		}
	}
}

func TestServerWithoutConditionalWritesIsRefused(t *testing.T) {
	mock := startMock(t)
	for _, header := range []string{"If-Match", "If-None-Match"} {
		mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			request.Header.Del(header)
			next.ServeHTTP(writer, request)
		})
		if _, err := openStore(t, bucketURL).LockWriter(t.Context()); err == nil || !strings.Contains(err.Error(), "conditional writes") {
			t.Errorf("error %v from a server that ignores %s, expected a refusal", err, header)
		}
	}
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	mock := startMock(t)
	for _, location := range []string{"s3://", "s3:///prefix", "s3://backups/a//b", "s3://backups/a/../b", "s3://backups/."} {
		if _, err := objectstore.Open(location); err == nil {
			t.Errorf("%q is accepted, expected an error", location)
		}
	}
	for _, endpoint := range []string{strings.TrimPrefix(mock.URL, "http://"), mock.URL + "/path"} {
		t.Setenv("AWS_ENDPOINT_URL", endpoint)
		if _, err := objectstore.Open(bucketURL); err == nil || !strings.Contains(err.Error(), "AWS_ENDPOINT_URL") {
			t.Errorf("endpoint %q has error %v, expected one that names AWS_ENDPOINT_URL", endpoint, err)
		}
	}
}

func TestProxyWithoutBackendIsAnOutage(t *testing.T) {
	mock := startMock(t)
	store, content := openStore(t, bucketURL), []byte("content")
	var faultCount atomic.Int32
	mock.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if faultCount.Add(-1) >= 0 {
			http.NotFound(writer, request)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	faultCount.Store(2)
	version := putObject(t, store, "object", content, objectstore.AnyVersion)
	faultCount.Store(2)
	requireContent(t, store, "object", content, version)
}

// A directory bucket lists only prefixes that end with a slash.
func TestPinsInADirectoryBucket(t *testing.T) {
	startMock(t).SetInterceptor(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if prefix := request.URL.Query().Get("prefix"); prefix != "" && !strings.HasSuffix(prefix, "/") {
			s3test.WriteError(writer, http.StatusBadRequest, "InvalidRequest")
			return
		}
		next.ServeHTTP(writer, request)
	})
	testPins(t, bucketURL+"/backup")
}
