package server_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

// largeRowCount rows of kv.MaxValueBytes are the most that one shard returns for one read.
const largeRowCount = kv.MaxReadBytes / kv.MaxValueBytes

// isolationCluster has two shards. Its heavy clients all use node 0.0, the leader of shard 0.
type isolationCluster struct {
	tb         testing.TB
	config     *clusterfile.Config
	store      *client.Client
	httpClient *http.Client
	// largeKeys are the keys of the large rows, all on shard 0.
	largeKeys []string
}

func startIsolationCluster(tb testing.TB) *isolationCluster {
	tb.Helper()
	c := &isolationCluster{tb: tb, config: clustertest.Start(tb, 2).GetConfig()}
	c.store = c.openClient()
	c.httpClient = &http.Client{Timeout: time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}
	tb.Cleanup(c.httpClient.CloseIdleConnections)
	for index := range largeRowCount {
		key := c.getShardKey(fmt.Sprint("large/", index), 0)
		c.largeKeys = append(c.largeKeys, key)
		_, err := c.store.Commit(tb.Context(), key, kv.Put(key, []byte(strings.Repeat("x", kv.MaxValueBytes))))
		c.requireNoError(err)
	}
	return c
}

func (c *isolationCluster) requireNoError(err error) {
	c.tb.Helper()
	if err != nil {
		c.tb.Fatal(err)
	}
}

func (c *isolationCluster) openClient() *client.Client {
	store, err := client.Open(c.config.Path, client.Config{})
	c.requireNoError(err)
	c.tb.Cleanup(store.Close)
	return store
}

// getShardKey returns a key or transaction ID on shard that starts with prefix.
func (c *isolationCluster) getShardKey(prefix string, shard keyspace.ShardID) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(prefix, "/", index); c.config.GetKeyspace().GetShard(key) == shard {
			return key
		}
	}
}

// callMethod returns the body of an HTTP/JSON call, or of its error.
func (c *isolationCluster) callMethod(ctx context.Context, method string, body io.Reader) string {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.config.GetURL(0)+servicePath+method, body)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return string(content)
}

// getMetric returns a metric of node, or 0 if the node does not answer.
func (c *isolationCluster) getMetric(node wire.Address, name string) float64 {
	ctx, cancel := context.WithTimeout(c.tb.Context(), 5*time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, c.config.GetURL(node)+"/metrics", nil)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	match := regexp.MustCompile(`(?m)^` + name + `\S* (\S+)$`).FindSubmatch(content)
	if match == nil {
		return 0
	}
	value, _ := strconv.ParseFloat(string(match[1]), 64)
	return value
}

// encodeLargeRead returns a request for 16 MiB of values, which repeats rowCount rows.
func (c *isolationCluster) encodeLargeRead(rowCount int) string {
	body, _ := json.Marshal(map[string][]string{"keys": slices.Repeat(c.largeKeys[:rowCount], 4*largeRowCount/rowCount)})
	return string(body)
}

// openStalledConnection sends text to the HTTP port, and then neither reads nor writes.
func (c *isolationCluster) openStalledConnection(text []byte) {
	connection, err := new(net.Dialer).DialContext(c.tb.Context(), "tcp", c.config.Nodes[0].HTTPAddress)
	c.requireNoError(err)
	c.tb.Cleanup(func() { _ = connection.Close() })
	go func() { _, _ = connection.Write(text) }() // The node may close the connection.
}

func formatRequest(method string, contentLength int, body string) []byte {
	const format = "POST %s%s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
	return fmt.Appendf(nil, format, servicePath, method, contentLength, body)
}

func (c *isolationCluster) startUnreadResponses(connectionCount int) {
	for index := range connectionCount {
		body := c.encodeLargeRead([]int{1, largeRowCount}[index%2])
		c.openStalledConnection(formatRequest("Read", len(body), body))
	}
}

// startStalledUploads sends 63 MiB in nine unfinished bodies, and then 200 requests without a body.
func (c *isolationCluster) startStalledUploads() {
	request := formatRequest("Commit", 8<<20, strings.Repeat(" ", 7<<20))
	for range 9 {
		c.openStalledConnection(request)
	}
	time.Sleep(time.Second)
	for range 200 {
		c.openStalledConnection(formatRequest("Commit", 100, ""))
	}
}

type discardingHandler struct{}

func (discardingHandler) HandleMessage(wire.Address, []byte) {}
func (discardingHandler) HandleDisconnect(wire.Address)      {}

// openStalledBinaryConnection sends messages to the binary port, as far as the socket accepts them
// at once, and then neither reads nor writes.
func (c *isolationCluster) openStalledBinaryConnection(messages ...[]byte) {
	network, err := transport.New(transport.Config{ClusterID: c.config.ClusterID.String(), Placement: c.config.NewPlacementTable()})
	c.requireNoError(err)
	c.tb.Cleanup(network.Close)
	for !network.IsConnected(0) {
		network.Poll(time.Millisecond, discardingHandler{})
	}
	for _, message := range messages {
		network.Send(0, message)
	}
	network.Flush()
}

func (c *isolationCluster) startUnreadBinaryResponses(connectionCount int) {
	request := wire.Request{Timeout: time.Minute, Body: &wire.FetchRequest{Keys: c.largeKeys, Lock: wire.LockShared, IsConfirmed: true}}
	for range connectionCount {
		c.openStalledBinaryConnection(slices.Repeat([][]byte{request.Append(nil)}, 4)...)
	}
}
