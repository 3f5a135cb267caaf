package main

import (
	"bytes"
	"context"
	"io"
)

// interruptibleWriter fails once ctx has ended, even during a write to a full pipe, which a signal does not interrupt.
// That write continues until the process exits.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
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
		return 0, w.ctx.Err()
	}
}
