package server_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

// openWatchLines calls Watch as curl does, and returns a function that reads the next line.
func (e endpoint) openWatchLines(body string) (readLine func() []byte) {
	request, err := http.NewRequestWithContext(e.t.Context(), http.MethodPost, e.baseURL+servicePath+"Watch", strings.NewReader(body))
	requireNoError(e.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := e.httpClient.Do(request)
	requireNoError(e.t, err)
	e.t.Cleanup(func() { _ = response.Body.Close() })
	reader := bufio.NewReader(response.Body)
	return func() []byte {
		line, err := reader.ReadBytes('\n')
		requireNoError(e.t, err)
		return line
	}
}

// describeNextChange skips heartbeats, and returns text such as "reset a=1 b=absent".
func describeNextChange(readUpdate func() *puckettv1.WatchUpdate) (description, position string) {
	update := readUpdate()
	for !update.Reset_ && len(update.Rows) == 0 {
		update = readUpdate()
	}
	if description = "change"; update.Reset_ {
		description = "reset"
	}
	for _, row := range update.Rows {
		if description += " " + row.Key + "=" + row.GetValue(); !row.Exists {
			description += "absent"
		}
	}
	return description, update.Position
}

func TestWatchInEveryProtocol(t *testing.T) {
	t.Parallel()
	node := newEndpoint(t, clustertest.Start(t, 2).GetConfig())
	openStream := func(options ...connect.ClientOption) func(*puckettv1.WatchRequest) func() *puckettv1.WatchUpdate {
		return func(request *puckettv1.WatchRequest) func() *puckettv1.WatchUpdate {
			stream, err := puckettv1connect.NewStoreServiceClient(node.httpClient, node.baseURL, options...).Watch(t.Context(), request)
			requireNoError(t, err)
			return func() *puckettv1.WatchUpdate {
				if !stream.Receive() {
					t.Fatalf("the stream has ended with the error %v", stream.Err())
				}
				return stream.Msg()
			}
		}
	}
	openLines := func(request *puckettv1.WatchRequest) func() *puckettv1.WatchUpdate {
		readLine := node.openWatchLines(protojson.Format(request))
		return func() *puckettv1.WatchUpdate {
			update := new(puckettv1.WatchUpdate)
			requireNoError(t, protojson.Unmarshal(readLine(), update))
			return update
		}
	}
	for name, openWatch := range map[string]func(*puckettv1.WatchRequest) func() *puckettv1.WatchUpdate{
		"binary": openStream(), "json": openStream(connect.WithProtoJSON()), "grpc-web": openStream(connect.WithGRPCWeb()), "lines": openLines,
	} {
		prefix := "{" + name + "}"
		expectChange := func(readUpdate func() *puckettv1.WatchUpdate, expected string) (position string) {
			description, position := describeNextChange(readUpdate)
			// A reader that a busy machine has delayed gets a reset.
			if expected = strings.ReplaceAll(expected, "{}", prefix); !strings.Contains(expected+"|", description+"|") {
				t.Fatalf("%s: the update is %q, expected %q", name, description, expected)
			}
			return position
		}
		readUpdate := openWatch(&puckettv1.WatchRequest{Prefix: prefix})
		firstPosition := expectChange(readUpdate, "reset")
		node.expectCommit(name+"1", fmt.Sprintf(`{"put":{"key":"%sb","value":"2"}},{"put":{"key":"%[1]sa","value":"1"}},{"put":{"key":"x%[1]s","value":"3"}}`, prefix), 200, "committed")
		expectChange(readUpdate, "change {}a=1 {}b=2|reset {}a=1 {}b=2")
		node.expectCommit(name+"2", fmt.Sprintf(`{"delete":{"key":"%sa"}}`, prefix), 200, "committed")
		position := expectChange(readUpdate, "change {}a=absent|reset {}b=2")
		if position <= firstPosition {
			t.Errorf("%s: position %s follows %s", name, position, firstPosition)
		}
		expectChange(openWatch(&puckettv1.WatchRequest{Prefix: prefix, MinPosition: position}), "reset {}b=2")
		if heartbeat := readUpdate(); heartbeat.Position < position || heartbeat.Staleness == nil {
			t.Errorf("%s: the heartbeat is %v, expected a staleness and at least the position %s", name, heartbeat, position)
		}
	}
}

func TestWatchErrors(t *testing.T) {
	t.Parallel()
	node := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	node.expectCall("Watch", `{"prefix":"seats/"}`, 400, "invalid_argument", "no complete hash tag")
	node.expectCall("Watch", `{"prefix":"{t}`+strings.Repeat("x", kv.MaxKeyBytes)+`"}`, 400, "the limit is 1024")
	node.expectCall("Watch", `{"prefix":"{t}","min_position":"12"}`, 400, "min_position")
	node.expectCall("Watch", `{"prefx":"{t}"}`, 400, "prefx")

	readLine := node.openWatchLines(`{"prefix":"{t}"}`)
	readLine()
	for index := range 5 {
		node.expectCommit(fmt.Sprint(index), fmt.Sprintf(`{"put":{"key":"{t}%d","value":"%s"}}`, index, strings.Repeat("x", kv.MaxValueBytes)), 200, "committed")
	}
	line := readLine()
	for !bytes.HasPrefix(line, []byte(`{"error"`)) {
		line = readLine()
	}
	if expected := `"code":"invalid_argument"`; !bytes.Contains(line, []byte(expected)) || !bytes.Contains(line, []byte("exceeds the limit of a watch")) {
		t.Errorf("the last line is %s, expected %s and the limit", line, expected)
	}
}

// More watches than a connection has streams, or than the memory of Subscribe's class would hold.
func TestManyWatchesOnOneClient(t *testing.T) {
	t.Parallel()
	const watchCount = 2000
	node := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	service := puckettv1connect.NewStoreServiceClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}, node.baseURL, connect.WithGRPC())
	var group errgroup.Group
	for index := range watchCount {
		stream, err := service.Watch(t.Context(), &puckettv1.WatchRequest{Prefix: "{t}"})
		requireNoError(t, err)
		if !stream.Receive() {
			t.Fatalf("watch %d has no update: %v", index, stream.Err())
		}
		group.Go(func() error {
			for stream.Receive() {
				if len(stream.Msg().Rows) == 1 {
					return stream.Close()
				}
			}
			return fmt.Errorf("watch %d has ended: %w", index, stream.Err())
		})
	}
	node.expectCommit("1", `{"put":{"key":"{t}","value":"v"}}`, 200, "committed")
	requireNoError(t, group.Wait())
}
