package main

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// slowOutput needs a third of outputGracePeriod for each atomicPipeWriteBytes, in the virtual time of synctest.
type slowOutput struct{ received bytes.Buffer }

func (o *slowOutput) Write(data []byte) (int, error) {
	<-time.After(outputGracePeriod / 3 * time.Duration(len(data)) / atomicPipeWriteBytes)
	return o.received.Write(data)
}

// stalledPipe accepts capacityBytes, and then blocks until closed is closed. Like a pipe, it splits only a write above atomicPipeWriteBytes.
type stalledPipe struct {
	received      bytes.Buffer
	capacityBytes int
	closed        <-chan struct{}
}

func (p *stalledPipe) Write(data []byte) (int, error) {
	freeBytes := p.capacityBytes - p.received.Len()
	if len(data) <= freeBytes {
		return p.received.Write(data)
	}
	if len(data) <= atomicPipeWriteBytes {
		freeBytes = 0
	}
	p.received.Write(data[:freeBytes])
	<-p.closed
	return freeBytes, io.ErrClosedPipe
}

func writeAfterSignal(t *testing.T, output io.Writer, text string) (int, error) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return io.WriteString(newGracefulWriter(ctx, output), text)
}

func TestSlowReaderGetsTheWholeOutputAfterASignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := strings.Repeat("short line\n", 5000) + strings.Repeat("x", 10*atomicPipeWriteBytes) + "\nno newline"
		var output slowOutput
		if byteCount, err := writeAfterSignal(t, &output, text); err != nil || byteCount != len(text) || output.received.String() != text {
			t.Errorf("wrote %d bytes with error %v, expected all %d unchanged", byteCount, err, len(text))
		}
	})
}

func TestStalledReaderGetsWholeLinesAfterASignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipe := stalledPipe{capacityBytes: 16 * atomicPipeWriteBytes, closed: t.Context().Done()}
		byteCount, err := writeAfterSignal(t, &pipe, strings.Repeat("short line\n", 10000))
		synctest.Wait()
		if received := pipe.received.String(); err == nil || byteCount != len(received) || !strings.HasSuffix(received, "\n") {
			t.Errorf("wrote %d bytes with error %v and the pipe has %d, expected an error after whole lines", byteCount, err, len(received))
		}
	})
}
