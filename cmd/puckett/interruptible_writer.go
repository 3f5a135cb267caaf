package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"
)

const (
	// outputGracePeriod is how long one chunk of newGracefulWriter may block after a signal.
	outputGracePeriod = 3 * time.Second
	// atomicPipeWriteBytes is PIPE_BUF of Linux: a pipe accepts all bytes of a write up to this size, or none.
	atomicPipeWriteBytes = 4096
)

// interruptibleWriter fails once ctx has ended, even during a write to a full pipe, which a signal does not interrupt.
// That write continues until the process exits.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
	// gracePeriod, if positive, is the timeout of each write after the end of ctx.
	gracePeriod time.Duration
}

// newGracefulWriter returns a writer that truncates no output after a signal unless its reader has stalled.
func newGracefulWriter(ctx context.Context, output io.Writer) io.Writer {
	return lineChunkWriter{output: interruptibleWriter{ctx: ctx, output: output, gracePeriod: outputGracePeriod}}
}

// lineChunkWriter splits data into writes of at most atomicPipeWriteBytes, and splits only the lines that are longer.
type lineChunkWriter struct{ output io.Writer }

func (w lineChunkWriter) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		chunk := data[offset:min(offset+atomicPipeWriteBytes, len(data))]
		if index := bytes.LastIndexByte(chunk, '\n'); index >= 0 {
			chunk = chunk[:index+1]
		}
		byteCount, err := w.output.Write(chunk)
		if offset += byteCount; err != nil {
			return offset, err
		}
	}
	return len(data), nil
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil && w.gracePeriod == 0 {
		return 0, err
	}
	var byteCount int
	var err error
	finished, dataCopy := make(chan struct{}), bytes.Clone(data)
	go func() {
		defer close(finished)
		byteCount, err = w.output.Write(dataCopy)
	}()
	select {
	case <-finished:
		return byteCount, err
	case <-w.ctx.Done():
		if w.gracePeriod == 0 {
			return 0, w.ctx.Err()
		}
	}
	select {
	case <-finished:
		return byteCount, err
	case <-time.After(w.gracePeriod):
		return 0, fmt.Errorf("the output is incomplete: a write was still blocked %v after the interruption", w.gracePeriod)
	}
}
