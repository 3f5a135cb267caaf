package transport

import (
	"errors"
	"net"
	"time"
)

const (
	// maxHandshakeCount limits the incoming connections that have not completed their handshake.
	maxHandshakeCount = 1024
	// acceptRetryInterval is the pause after a failed accept, such as at the descriptor limit.
	acceptRetryInterval = 100 * time.Millisecond
	// refusalLogInterval limits the rate at which a misconfigured peer causes log lines.
	refusalLogInterval = 5 * time.Second
)

// acceptConnections runs until the listener is closed.
func (t *Transport) acceptConnections() {
	semaphore := make(chan struct{}, maxHandshakeCount)
	for {
		conn, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && t.ctx.Err() != nil {
			return
		}
		if err != nil {
			t.config.Logger.Warn("cannot accept connection", "error", err)
			t.sleep(acceptRetryInterval)
			continue
		}
		semaphore <- struct{}{}
		t.goroutines.Go(func() {
			t.serveHandshake(conn.(*net.TCPConn))
			<-semaphore
		})
	}
}

// serveHandshake passes a connection to the node's or the relay's endpoint, as its hello asks.
func (t *Transport) serveHandshake(conn *net.TCPConn) {
	h := &handshake{config: &t.config, conn: conn}
	if err := runHandshake(t.ctx, h, h.respond); err != nil {
		if isRefusal(err) {
			t.recordRefusal(conn.RemoteAddr(), err)
		}
		return
	}
	destination := t.endpoint
	if isRelay(h.local) {
		r, err := t.startRelay()
		if err != nil {
			t.config.Logger.Warn("cannot start relay", "error", err)
			h.abort()
			return
		}
		destination = r.endpoint
	}
	destination.post(func() { destination.adoptConnection(h) })
}

func (t *Transport) recordRefusal(remote net.Addr, err error) {
	refusalCount := t.counters.refusedConnections.Add(1)
	now, nextLogTime := int64(readClock()), t.nextRefusalLogTime.Load()
	if now >= nextLogTime && t.nextRefusalLogTime.CompareAndSwap(nextLogTime, now+int64(refusalLogInterval)) {
		t.config.Logger.Warn("refusing connection", "remote", remote.String(), "error", err, "refusal_count", refusalCount)
	}
}
