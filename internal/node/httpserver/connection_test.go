package httpserver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/puckett-rail/puckett/internal/net/connlimit"
)

func TestConnectionWithRequestInProgressIsNotEvicted(t *testing.T) {
	for name, usesHTTP2 := range map[string]bool{"HTTP 1": false, "HTTP 2": true} {
		t.Run(name, func(t *testing.T) {
			started, released := make(chan struct{}), make(chan struct{})
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				close(started)
				<-released
			}))
			server.Listener, server.Config.ConnState, server.EnableHTTP2 = newLimitingListener(server.Listener, 2), updateGracePeriod, usesHTTP2
			server.StartTLS()
			defer server.Close()
			result := make(chan error, 1)
			go func() {
				response, err := server.Client().Get(server.URL)
				if err == nil {
					err = response.Body.Close()
				}
				result <- err
			}()
			<-started

			var idle [2]net.Conn
			for index := range idle {
				var err error
				if idle[index], err = net.Dial("tcp", server.Listener.Addr().String()); err != nil {
					t.Fatal(err)
				}
				defer idle[index].Close()
			}
			evicted := make(chan error, 1)
			go func() {
				_, err := idle[0].Read(make([]byte, 1))
				evicted <- err
			}()
			select {
			case err := <-result:
				close(released)
				t.Fatalf("the request in progress ended with error %v", err)
			case err := <-evicted:
				close(released)
				if requestErr := <-result; !errors.Is(err, io.EOF) || requestErr != nil {
					t.Errorf("idle connection: error %v, expected EOF; request: error %v, expected none", err, requestErr)
				}
			}
		})
	}
}

func TestConnectionAboveTheLimitIsClosedWhileAllAreBusy(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	server.Listener, server.Config.ConnState = newLimitingListener(server.Listener, 1), updateGracePeriod
	server.Start()
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	deadline := time.Now().Add(activeGracePeriod - time.Second)
	for range 20 {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil || connection.SetDeadline(deadline) != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("the new connection has the error %v, expected EOF", err)
		}
	}
}

func TestConnectionWithOnlyEarlyStreamsIsNotEvicted(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const delay = 2 * maxSlotWait
			c, limiter := newScriptedClient(t, delay), connlimit.New(1)
			acquireSlot := func() (*connlimit.Slot, error) {
				ctx, cancel := context.WithTimeout(t.Context(), maxSlotWait)
				defer cancel()
				return limiter.AcquireSlot(ctx, io.NopCloser(nil), idleGracePeriod)
			}
			slot, err := acquireSlot()
			c.requireSuccess(err)
			connection := &Connection{slot: slot}
			c.connection.Conn = connection
			AttachConnection(t.Context(), c.connection)
			c.connection.Conn = c
			c.openStream(1, earlyPath, true)
			c.expectPassedFrames("")
			updateGracePeriod(connection, http.StateIdle)
			if _, err := acquireSlot(); err == nil {
				t.Fatal("the connection was evicted before its early response")
			}
			if isCanceled {
				c.requireSuccess(c.WriteRSTStream(1, http2.ErrCodeCancel))
				c.expectPassedFrames("")
			} else {
				c.expectOutputAfter(delay, "HEADERS:1 DATA:1 HEADERS:1")
			}
			if _, err := acquireSlot(); err != nil {
				t.Errorf("with isCanceled %t, the idle connection was not evicted: %v", isCanceled, err)
			}
		})
	}
}
