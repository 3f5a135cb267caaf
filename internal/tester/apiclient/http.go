package apiclient

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protojson"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
)

// initialConnectionCount connections are opened before the first call, as in the pool of a running application.
const initialConnectionCount = 128

// httpLink is a pool of HTTP/1.1 connections, each with a goroutine that reads its responses.
type httpLink struct {
	sender *sender[commitCall]
	group  *errgroup.Group
	// fixedHeaders is the request line and the headers that all calls share.
	fixedHeaders string
	callLimit    *semaphore.Weighted
	buffer       []byte

	mutex sync.Mutex
	// idleConnections is a stack, so that few connections are in use.
	idleConnections []*httpConnection
}

type httpConnection struct {
	socket net.Conn
	// index is that of the request in progress.
	index atomic.Uint64
}

func runHTTPLink(ctx context.Context, s *sender[commitCall], group *errgroup.Group) error {
	l := &httpLink{sender: s, group: group, callLimit: semaphore.NewWeighted(int64(s.server.maxCallCount))}
	l.fixedHeaders = fmt.Sprintf("POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: application/json\r\n", puckettv1connect.StoreServiceCommitProcedure, s.server.address)
	if token := s.server.credentials.Token; token != "" {
		l.fixedHeaders += "Authorization: Bearer " + token + "\r\n"
	}
	for range min(initialConnectionCount, s.server.maxCallCount) {
		connection, err := l.openConnection(ctx)
		if err != nil {
			return err
		}
		l.addIdleConnection(connection)
	}
	return s.sendBatches(ctx, func(requests iter.Seq[[]byte], index uint64, timeout time.Duration) error {
		for request := range requests {
			if err := l.sendCall(ctx, request, index, timeout); err != nil {
				return err
			}
			index++
		}
		return nil
	})
}

func (l *httpLink) openConnection(ctx context.Context) (*httpConnection, error) {
	socket, err := l.sender.server.openConnection(ctx, "http/1.1")
	if err != nil {
		return nil, err
	}
	connection := &httpConnection{socket: socket}
	l.group.Go(func() error { return l.readResponses(connection) })
	return connection, nil
}

func (l *httpLink) sendCall(ctx context.Context, body []byte, index uint64, timeout time.Duration) error {
	if err := l.callLimit.Acquire(ctx, 1); err != nil {
		return err
	}
	l.buffer = fmt.Appendf(l.buffer[:0], "%sConnect-Timeout-Ms: %d\r\nContent-Length: %d\r\n\r\n", l.fixedHeaders, timeout.Milliseconds(), len(body))
	l.buffer = append(l.buffer, body...)
	if connection := l.takeIdleConnection(); connection != nil {
		return connection.writeRequest(l.buffer, index)
	}
	request := bytes.Clone(l.buffer)
	l.group.Go(func() error {
		connection, err := l.openConnection(ctx)
		if err != nil {
			return err
		}
		return connection.writeRequest(request, index)
	})
	return nil
}

func (l *httpLink) addIdleConnection(connection *httpConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleConnections = append(l.idleConnections, connection)
}

func (l *httpLink) takeIdleConnection() (connection *httpConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lastIndex := len(l.idleConnections) - 1; lastIndex >= 0 {
		connection, l.idleConnections = l.idleConnections[lastIndex], l.idleConnections[:lastIndex]
	}
	return connection
}

func (c *httpConnection) writeRequest(request []byte, index uint64) error {
	c.index.Store(index)
	_, err := c.socket.Write(request)
	return err
}

// readResponses returns once the connection fails. If the server has closed it while it was idle, the link goes on.
func (l *httpLink) readResponses(connection *httpConnection) error {
	reader := bufio.NewReader(connection.socket)
	var body bytes.Buffer
	var outcome puckettv1.Outcome
	for {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return l.removeConnection(connection, err)
		}
		body.Reset()
		_, err = body.ReadFrom(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil {
			return err
		}
		err = decodeJSONResponse(response.StatusCode, body.Bytes(), &outcome)
		l.sender.finishRequest(connection.index.Load(), func(call commitCall, wasResent bool) { call.finishCall(&outcome, err, wasResent) })
		l.addIdleConnection(connection)
		l.callLimit.Release(1)
	}
}

// removeConnection returns err unless the connection was one of several idle ones.
func (l *httpLink) removeConnection(connection *httpConnection, err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.idleConnections, connection)
	if index < 0 || len(l.idleConnections) == 1 {
		return err
	}
	l.idleConnections = slices.Delete(l.idleConnections, index, index+1)
	return connection.socket.Close()
}

func decodeJSONResponse(statusCode int, body []byte, outcome *puckettv1.Outcome) error {
	if statusCode == http.StatusOK {
		return protojson.Unmarshal(body, outcome)
	}
	var failure struct{ Code, Message string }
	if json.Unmarshal(body, &failure) != nil {
		return fmt.Errorf("%w with HTTP status %d: %s", errPermanent, statusCode, body)
	}
	return decodeError(failure.Code, failure.Message, 0)
}
