package batchconn

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
)

func TestBytesArriveInOrder(t *testing.T) {
	local, remote := net.Pipe()
	received := make(chan []byte)
	connection := New(local)
	random := rand.New(rand.NewPCG(1, 2))
	writes := make([][]byte, 300)
	for index := range writes {
		writes[index] = bytes.Repeat([]byte{byte(index)}, 1<<random.IntN(18))
	}
	expected := bytes.Join(writes, nil)
	go func() {
		content := make([]byte, len(expected))
		byteCount, _ := io.ReadFull(remote, content) // A short read fails the comparison.
		received <- content[:byteCount]
	}()
	for _, data := range writes {
		connection.callCount.Store(random.Int32N(2 * minBatchedCallCount))
		if _, err := connection.Write(data); err != nil {
			t.Fatal(err)
		}
	}
	if actual := <-received; !bytes.Equal(actual, expected) {
		t.Errorf("received %d bytes that differ from the %d written", len(actual), len(expected))
	}
}

func TestDelayedWriteReportsErrorLater(t *testing.T) {
	local, remote := net.Pipe()
	connection := New(local)
	for range minBatchedCallCount {
		connection.BeginCall()
	}
	if err := remote.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := connection.Write([]byte("delayed")); err != nil {
		t.Fatalf("delayed write: error %v, expected none", err)
	}
	connection.flushPending()
	if _, err := connection.Write([]byte("next")); err == nil {
		t.Error("the write after a failed one succeeded")
	}
}
