package wal

import (
	"io"
	"os"
	"regexp"
	"runtime"
	"testing"
	"time"
)

// newPipeWriter returns a writer without its goroutine, and a request that exceeds the capacity of a pipe.
// io_submit blocks until output has been read, as it does on a frozen or synchronous file system.
func newPipeWriter(t *testing.T) (w *writer, request writeRequest, output *os.File) {
	output, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	w = &writer{aio: openAIO(func(int) error { return nil }), requests: make(chan writeRequest, 1)}
	if w.aio == nil {
		t.Fatal("cannot allocate an AIO context")
	}
	t.Cleanup(func() {
		_, _ = output.Close(), input.Close()
		w.aio.close()
	})
	return w, writeRequest{segment: &segment{aioFile: input}, data: make([]byte, 2<<20)}, output
}

func TestBlockedSubmitLetsTheRuntimeStopTheWorld(t *testing.T) {
	w, request, output := newPipeWriter(t)
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		w.submitWrite(request)
	}()
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	stacks := make([]byte, 1<<20)
	stacks = stacks[:runtime.Stack(stacks, true)]
	if !regexp.MustCompile(`\[syscall[^\n]*\n([^\n]+\n)*[^\n]*aioContext\)\.submitWrite`).Match(stacks) {
		t.Errorf("the runtime does not know that io_submit is in progress:\n%s", stacks)
	}
	_ = output.Close()
	<-isDone
}

func TestSynchronousSubmitsMoveWritesToTheGoroutine(t *testing.T) {
	w, request, output := newPipeWriter(t)
	go func() {
		for data := make([]byte, len(request.data)); ; {
			if _, err := output.Read(data[:1]); err != nil {
				return
			}
			time.Sleep(2 * slowSubmitDuration)
			_, _ = io.ReadFull(output, data[1:]) // The next read reports a failure.
		}
	}()
	for range maxSlowSubmitCount {
		w.submitWrite(request)
		w.aio.readCompletion()
	}
	if len(w.requests) != 0 {
		t.Fatalf("one of the first %d writes did not use AIO", maxSlowSubmitCount)
	}
	if w.submitWrite(request); len(w.requests) != 1 {
		t.Errorf("a write used AIO after %d slow submits, expected the goroutine", maxSlowSubmitCount)
	}
}
