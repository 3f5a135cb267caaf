package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"go.yaml.in/yaml/v4"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/base/retry"
)

const (
	callTimeout   = 2 * time.Second
	retryInterval = 100 * time.Millisecond
	// recoveryTimeout limits each step that must succeed while no fault is active.
	recoveryTimeout = 2 * time.Minute
)

type storeClient = puckettv1connect.StoreServiceClient

// clusterFile has the fields of cluster.yaml that a client needs.
type clusterFile struct {
	ClusterID            string `yaml:"cluster_id"`
	ShardCount           int    `yaml:"shard_count"`
	CredentialsDirectory string `yaml:"credentials_directory"`
	Hosts                []struct {
		Address string
		Nodes   []struct {
			ID       string
			HTTPPort string `yaml:"http_port"`
		}
	}
}

// readClusterFile also returns the API address of each node, by its SHARD.REPLICA.
func readClusterFile(directory string) (file clusterFile, addresses map[string]string, err error) {
	text, err := os.ReadFile(filepath.Join(directory, "cluster.yaml"))
	if err = errors.Join(err, yaml.Unmarshal(text, &file)); err != nil {
		return file, nil, err
	}
	addresses = map[string]string{}
	for _, host := range file.Hosts {
		for _, node := range host.Nodes {
			addresses[node.ID] = net.JoinHostPort(host.Address, node.HTTPPort)
		}
	}
	if len(addresses) == 0 {
		return file, nil, fmt.Errorf("cluster.yaml in %s has no nodes", directory)
	}
	return file, addresses, nil
}

// nodePool has a JSON and a gRPC client for each node, and follows moves through ListNodes.
type nodePool struct {
	shardCount    int
	scheme, token string
	transport     *http.Transport
	stopRefresh   context.CancelFunc

	mutex   sync.Mutex
	clients []storeClient
}

func openNodePool(ctx context.Context, directory string) (*nodePool, error) {
	file, addresses, err := readClusterFile(directory)
	if err != nil {
		return nil, err
	}
	p := &nodePool{shardCount: file.ShardCount, scheme: "http://", transport: &http.Transport{
		Protocols: new(http.Protocols), DialContext: (&net.Dialer{Timeout: callTimeout}).DialContext, TLSHandshakeTimeout: 5 * callTimeout,
		MaxConnsPerHost: 8, HTTP2: &http.HTTP2Config{SendPingTimeout: callTimeout},
	}}
	p.transport.Protocols.SetHTTP2(true)
	p.transport.Protocols.SetUnencryptedHTTP2(true)
	if credentials := file.CredentialsDirectory; credentials != "" {
		if !filepath.IsAbs(credentials) {
			credentials = filepath.Join(directory, credentials)
		}
		authority, authorityErr := os.ReadFile(filepath.Join(credentials, "ca.pem"))
		token, tokenErr := os.ReadFile(filepath.Join(credentials, "admin.token"))
		if err := errors.Join(authorityErr, tokenErr); err != nil {
			return nil, err
		}
		p.scheme, p.token, p.transport.TLSClientConfig = "https://", strings.TrimSpace(string(token)), &tls.Config{RootCAs: x509.NewCertPool()}
		p.transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	}
	for _, address := range addresses {
		p.addNode(address)
	}
	ctx, p.stopRefresh = context.WithCancel(ctx)
	go func() {
		for sleepFor(ctx, time.Second/2) {
			p.refreshNodes(ctx)
		}
	}()
	return p, nil
}

func (p *nodePool) closePool() {
	p.stopRefresh()
	p.transport.CloseIdleConnections()
}

// Do implements connect.HTTPClient.
func (p *nodePool) Do(request *http.Request) (*http.Response, error) {
	if p.token != "" {
		request.Header.Set("Authorization", "Bearer "+p.token)
	}
	return p.transport.RoundTrip(request)
}

func (p *nodePool) addNode(address string) {
	for _, protocol := range []connect.ClientOption{connect.WithProtoJSON(), connect.WithGRPC()} {
		p.clients = append(p.clients, puckettv1connect.NewStoreServiceClient(p, p.scheme+address, protocol))
	}
}

func (p *nodePool) refreshNodes(ctx context.Context) {
	response, err := callNode(ctx, p, storeClient.ListNodes, &api.ListNodesRequest{})
	if err != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clients = nil
	for _, node := range response.GetNodes() {
		p.addNode(node.GetAddress())
	}
}

func (p *nodePool) drawClient() storeClient {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.clients[rand.IntN(len(p.clients))]
}

// unaryMethod is a method expression of storeClient.
type unaryMethod[Request, Response any] func(storeClient, context.Context, *Request) (*Response, error)

// callNode makes one call to a random node.
func callNode[Request, Response any](ctx context.Context, p *nodePool, method unaryMethod[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return method(p.drawClient(), ctx, request)
}

// callUntilSuccess repeats callNode for up to recoveryTimeout.
func callUntilSuccess[Request, Response any](ctx context.Context, p *nodePool, method unaryMethod[Request, Response], request *Request) (response *Response, err error) {
	err = retryStep(ctx, func() (err error) {
		response, err = callNode(ctx, p, method, request)
		return err
	})
	return response, err
}

func retryStep(ctx context.Context, step func() error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return retry.RunUntilSuccess(ctx, retryInterval, step)
}
