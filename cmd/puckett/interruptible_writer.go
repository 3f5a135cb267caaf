package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"
)

// outputGracePeriod is how long a write of newGracefulWriter may block after a signal.
const outputGracePeriod = 3 * time.Second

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
	return interruptibleWriter{ctx: ctx, output: output, gracePeriod: outputGracePeriod}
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
