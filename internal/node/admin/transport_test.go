package admin

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"
)

func TestHandshakeWithSilentPeerEndsAfterItsRequest(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := Client{BaseURL: "https://" + listener.Addr().String(), HTTPClient: NewHTTPClient(&tls.Config{MinVersion: tls.VersionTLS13}, time.Minute)}
	requestErrors := make(chan error, 1)
	go func() { requestErrors <- client.CheckReadiness(ctx) }()
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if cancel(); <-requestErrors == nil {
		t.Fatal("the request succeeded, expected its cancellation")
	}
	if err := connection.SetReadDeadline(time.Now().Add(30 * time.Second)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.Copy(io.Discard, connection); err != nil {
		t.Errorf("the read ended with %v, expected the client to close the connection", err)
	}
}
