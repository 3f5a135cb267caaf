package apiclient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
)

// httpEndpoint keeps a stack of idle HTTP/1.1 connections.
type httpEndpoint struct {
	target
	// fixedHeaders is the request line and the headers that all calls share.
	fixedHeaders string

	mutex           sync.Mutex
	idleConnections []*httpConnection
}

type httpConnection struct {
	socket net.Conn
	reader *bufio.Reader
	buffer []byte
}

func newHTTPEndpoint(node target) endpoint {
	headers := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\n", puckettv1connect.StoreServiceCommitProcedure, node.address)
	if token := node.credentials.Token; token != "" {
		headers += "Authorization: Bearer " + token + "\r\n"
	}
	return &httpEndpoint{target: node, fixedHeaders: headers}
}

func (e *httpEndpoint) sendCommit(ctx context.Context, request []byte) (*puckettv1.Outcome, error) {
	connection, err := e.acquireConnection(ctx)
	if err != nil {
		return nil, err
	}
	statusCode, body, err := connection.sendRequest(ctx, e.fixedHeaders, request)
	if err != nil {
		// The idle connections have probably failed too.
		e.closeConnections()
		return nil, errors.Join(err, connection.socket.Close())
	}
	e.mutex.Lock()
	e.idleConnections = append(e.idleConnections, connection)
	e.mutex.Unlock()

	switch statusCode {
	case http.StatusOK:
		outcome := new(puckettv1.Outcome)
		return outcome, protojson.Unmarshal(body, outcome)
	case http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return nil, fmt.Errorf("HTTP status %d: %s", statusCode, body)
	default:
		return nil, fmt.Errorf("%w with HTTP status %d: %s", errPermanent, statusCode, body)
	}
}

func (e *httpEndpoint) acquireConnection(ctx context.Context) (*httpConnection, error) {
	e.mutex.Lock()
	if lastIndex := len(e.idleConnections) - 1; lastIndex >= 0 {
		defer e.mutex.Unlock()
		connection := e.idleConnections[lastIndex]
		e.idleConnections = e.idleConnections[:lastIndex]
		return connection, nil
	}
	e.mutex.Unlock()
	socket, err := e.openConnection(ctx, "http/1.1", func(socket net.Conn) net.Conn { return socket })
	if err != nil {
		return nil, err
	}
	return &httpConnection{socket: socket, reader: bufio.NewReader(socket)}, nil
}

func (e *httpEndpoint) closeConnections() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, connection := range e.idleConnections {
		_ = connection.socket.Close() // An idle connection has no unsent data.
	}
	e.idleConnections = nil
}

func (c *httpConnection) sendRequest(ctx context.Context, fixedHeaders string, requestBody []byte) (statusCode int, body []byte, err error) {
	deadline, _ := ctx.Deadline()
	if err := c.socket.SetDeadline(deadline); err != nil {
		return 0, nil, err
	}
	c.buffer = fmt.Appendf(c.buffer[:0], "%sConnect-Timeout-Ms: %d\r\nContent-Length: %d\r\n\r\n", fixedHeaders, getRemainingMillis(ctx), len(requestBody))
	c.buffer = append(c.buffer, requestBody...)
	if _, err := c.socket.Write(c.buffer); err != nil {
		return 0, nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}
