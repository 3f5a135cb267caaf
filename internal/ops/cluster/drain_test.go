package cluster_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestStoppingNodeAnswersACallThatOutlastsItsDrain(t *testing.T) {
	supervisor := clustertest.Start(t, 1)
	config := supervisor.GetConfig()
	conn, err := net.Dial("tcp", config.Nodes[0].HTTPAddress)
	requireNoError(t, err)
	defer conn.Close()
	reader := bufio.NewReader(conn)
	sendRequest := func(headers, body string) {
		_, err := fmt.Fprintf(conn, "POST /puckett.v1.StoreService/Commit HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\nConnect-Timeout-Ms: 60000\r\nContent-Length: %d\r\n%s\r\n%s",
			config.Nodes[0].HTTPAddress, len(body), headers, body)
		requireNoError(t, err)
	}
	readResponse := func() string {
		response, err := http.ReadResponse(reader, nil)
		requireNoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		return string(body)
	}
	sendRequest("", `{"transaction_id":"first","operations":[{"delete":{"key":"row"}}]}`)
	readResponse()
	requireNoError(t, supervisor.Pause(1, 2))
	// The interim response shows that the call has started.
	sendRequest("Expect: 100-continue\r\n", `{"transaction_id":"second","operations":[{"delete":{"key":"row"}}]}`)
	readResponse()
	requireNoError(t, supervisor.Stop(0))
	if body := readResponse(); !strings.Contains(body, "unknown") && !strings.Contains(body, "refused") {
		t.Errorf("the response is %s, expected the status unknown or refused", body)
	}
}
