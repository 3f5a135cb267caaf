package server_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

const servicePath = "/puckett.v1.StoreService/"

// endpoint calls the HTTP port of a cluster's first node, as curl does.
type endpoint struct {
	t          *testing.T
	baseURL    string
	httpClient *http.Client
}

func newEndpoint(t *testing.T, config *clusterfile.Config) endpoint {
	credentials, err := config.LoadClientCredentials()
	requireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: credentials.DialTLS.Clone()}
	if config.IsSecure() {
		transport.TLSClientConfig.ServerName = "" // Verify the address in the URL.
	}
	t.Cleanup(transport.CloseIdleConnections)
	return endpoint{t, config.GetURL(0), &http.Client{Transport: transport}}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sendRequest returns the status code and the body, with JSON compacted. headers holds "Name: value" lines.
func (e endpoint) sendRequest(method, path, body string, headers ...string) (int, string) {
	e.t.Helper()
	request, err := http.NewRequestWithContext(e.t.Context(), method, e.baseURL+path, strings.NewReader(body))
	requireNoError(e.t, err)
	request.Header.Set("Content-Type", "application/json")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		if request.Header.Set(name, value); name == "Host" {
			request.Host = value
		}
	}
	response, err := e.httpClient.Do(request)
	requireNoError(e.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(e.t, err)
	var compacted bytes.Buffer
	if json.Compact(&compacted, content) == nil {
		content = compacted.Bytes()
	}
	return response.StatusCode, string(content)
}

// expectCall calls an API method, and checks the status code and that the body has all fragments.
func (e endpoint) expectCall(method, body string, expectedCode int, expectedFragments ...string) string {
	e.t.Helper()
	code, response := e.sendRequest(http.MethodPost, servicePath+method, body)
	for _, fragment := range expectedFragments {
		if code != expectedCode || !strings.Contains(response, fragment) {
			e.t.Errorf("%s %.200s: %d %.400s, expected %d with %s", method, body, code, response, expectedCode, fragment)
		}
	}
	return response
}

func (e endpoint) expectCommit(transactionID, operations string, expectedCode int, expectedFragments ...string) string {
	e.t.Helper()
	return e.expectCall("Commit", `{"transaction_id":"`+transactionID+`","operations":[`+operations+`]}`, expectedCode, expectedFragments...)
}
