package s3test

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Interceptor handles a request in place of a mock. It can pass the request to next.
type Interceptor func(writer http.ResponseWriter, request *http.Request, next http.Handler)

// Mock is a bucket in memory. It checks no signature, and lists few keys on a page.
type Mock struct {
	Server
	interceptor atomic.Pointer[Interceptor]

	mutex   sync.Mutex
	objects map[string]object
}

type object struct {
	content          []byte
	eTag             string
	modificationTime time.Time
}

// StartMock returns a mock that ends with the test.
func StartMock(t *testing.T) *Mock {
	m := &Mock{objects: map[string]object{}}
	m.SetInterceptor(nil)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if interceptor := *m.interceptor.Load(); interceptor != nil {
			interceptor(writer, request, http.HandlerFunc(m.handleRequest))
		} else {
			m.handleRequest(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	m.URL = server.URL
	return m
}

// SetInterceptor applies to all later requests. It accepts nil.
func (m *Mock) SetInterceptor(interceptor Interceptor) { m.interceptor.Store(&interceptor) }

// GetObjects returns the content of each key that begins with prefix.
func (m *Mock) GetObjects(prefix string) map[string][]byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	contents := map[string][]byte{}
	for key, stored := range m.objects {
		if strings.HasPrefix(key, prefix) {
			contents[key] = stored.content
		}
	}
	return contents
}

// WriteError sends an error document.
func WriteError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "%s<Error><Code>%s</Code><Message>mock error</Message></Error>", xml.Header, code)
}

func (m *Mock) handleRequest(writer http.ResponseWriter, request *http.Request) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	content, err := io.ReadAll(request.Body)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored, isPresent := m.objects[key]
	switch expectedTag := request.Header.Get("If-Match"); {
	case err != nil:
		WriteError(writer, http.StatusBadRequest, "IncompleteBody")
	case bucket != Bucket:
		WriteError(writer, http.StatusNotFound, "NoSuchBucket")
	case key == "":
		_ = xml.NewEncoder(writer).Encode(m.listPage(request.FormValue("prefix"), request.FormValue("continuation-token"))) // The client notices a failure.
	case request.Method == http.MethodDelete:
		delete(m.objects, key)
		writer.WriteHeader(http.StatusNoContent)
	case !isPresent && (request.Method == http.MethodGet || expectedTag != ""):
		WriteError(writer, http.StatusNotFound, "NoSuchKey")
	case request.Method == http.MethodGet:
		writer.Header().Set("ETag", stored.eTag)
		http.ServeContent(writer, request, "", stored.modificationTime, bytes.NewReader(stored.content))
	case expectedTag != "" && expectedTag != stored.eTag, isPresent && request.Header.Get("If-None-Match") == "*":
		WriteError(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		m.objects[key] = object{content: content, eTag: fmt.Sprintf(`"%x"`, md5.Sum(content)), modificationTime: time.Now().UTC()}
		writer.Header().Set("ETag", m.objects[key].eTag)
	}
}

type listedObject struct {
	Key, ETag    string
	LastModified time.Time
}

type listedPrefix struct{ Prefix string }

type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	Contents              []listedObject
	CommonPrefixes        []listedPrefix
	IsTruncated           bool
	NextContinuationToken string
}

// listPage uses the delimiter "/". Its continuation token is the last key or prefix of the previous page.
func (m *Mock) listPage(prefix, token string) (page listing) {
	const pageEntryCount = 8
	for _, key := range slices.Sorted(maps.Keys(m.objects)) {
		suffix, hasPrefix := strings.CutPrefix(key, prefix)
		if index := strings.Index(suffix, "/"); index >= 0 {
			key = prefix + suffix[:index+1]
		}
		if !hasPrefix || key <= token {
			continue
		}
		if len(page.Contents)+len(page.CommonPrefixes) == pageEntryCount {
			page.IsTruncated, page.NextContinuationToken = true, token
			break
		}
		if token = key; strings.HasSuffix(key, "/") {
			page.CommonPrefixes = append(page.CommonPrefixes, listedPrefix{key})
		} else {
			page.Contents = append(page.Contents, listedObject{Key: key, ETag: m.objects[key].eTag, LastModified: m.objects[key].modificationTime})
		}
	}
	return page
}

// DeleteObject deletes key as another program would.
func (m *Mock) DeleteObject(key string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, key)
}
