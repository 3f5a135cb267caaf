package objectstore

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// maxIdleConnectionCount is above the concurrent uploads of a full copy of 48 shards.
const maxIdleConnectionCount = 64

// newS3Client configures a client from the AWS_* variables.
func newS3Client(signingCredentials *credentials.Credentials) (*minio.Core, error) {
	text := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected http://HOST[:PORT] or https://HOST[:PORT]", text)
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnectionCount
	if path := os.Getenv("AWS_CA_BUNDLE"); path != "" && isSecure {
		bundle, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
		}
		if transport.TLSClientConfig.RootCAs = x509.NewCertPool(); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(bundle) {
			return nil, fmt.Errorf("AWS_CA_BUNDLE %s has no certificate in PEM format", path)
		}
	}
	// Without a region, the client requests that of the bucket. Its own retries would not reload the credentials.
	return minio.NewCore(endpoint.Host, &minio.Options{
		Creds: signingCredentials, Secure: isSecure, Transport: errorDocumentTransport{transport}, MaxRetries: 1,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
}

// newCredentials returns the credentials of the first source that has any, in the order of the AWS SDKs.
func newCredentials() *credentials.Credentials {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	// The library ignores AWS_EC2_METADATA_DISABLED. It queries the instance metadata service unless one of these is set.
	roleSource := cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"))
	if roleSource != "" || !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		providers = append(providers, &credentials.IAM{})
	}
	return credentials.New(&credentialChain{providers: providers})
}

var errNoCredentials = errors.New("no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or provide a credentials file or a role")

// credentialChain replaces credentials.Chain, which discards the errors of its providers and then sends unsigned requests.
type credentialChain struct {
	providers []credentials.Provider
	current   credentials.Provider
}

func (c *credentialChain) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	failure := errNoCredentials
	for _, provider := range c.providers {
		if value, err := provider.RetrieveWithCredContext(credentialContext); err != nil {
			failure = fmt.Errorf("%w; %s", failure, err.Error())
		} else if value.AccessKeyID != "" && value.SecretAccessKey != "" {
			c.current = provider
			return value, nil
		}
	}
	return credentials.Value{}, failure
}

func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialChain) IsExpired() bool { return c.current == nil || c.current.IsExpired() }

// errorDocumentTransport gives status 500 to a response with status 200 and an error document, which S3 sends if a
// request fails after the header. The library would take it for a stored object or an empty listing. It gives status 502 to
// one with status 404 and no error document, which comes from a proxy without a backend. The library would take it for an absent object.
type errorDocumentTransport struct{ http.RoundTripper }

func (t errorDocumentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	const inspectedBytes = 4096
	response, err := t.RoundTripper.RoundTrip(request)
	isDownload := request.Method == http.MethodGet && request.URL.RawQuery == ""
	if err != nil || response.StatusCode != http.StatusNotFound && (isDownload || response.StatusCode != http.StatusOK) {
		return response, err
	}
	body := bufio.NewReaderSize(response.Body, inspectedBytes)
	start, err := body.Peek(inspectedBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, errors.Join(err, response.Body.Close())
	}
	switch hasErrorDocument := bytes.Contains(start, []byte("<Error>")) || bytes.Contains(start, []byte("<Error ")); {
	case response.StatusCode == http.StatusOK && hasErrorDocument:
		response.StatusCode = http.StatusInternalServerError
	case response.StatusCode == http.StatusNotFound && !hasErrorDocument:
		response.StatusCode = http.StatusBadGateway
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{body, response.Body}
	return response, nil
}
