package wal

import "fmt"

// writeRequest is one frame to write and sync.
type writeRequest struct {
	segment     *segment
	data        []byte
	offset      int64
	isExtending bool
}

// writer performs one durable write at a time without blocking its caller. It uses AIO, which needs
// no second thread, where that is truly asynchronous: for direct writes within a file. A goroutine
// performs all other writes, and repeats any that AIO fails.
type writer struct {
	// aio is nil if it is disabled or unavailable.
	aio *aioContext

	current   writeRequest
	isAIODone bool
	requests  chan writeRequest
	results   chan error
}

func newWriter(config Config) *writer {
	w := &writer{requests: make(chan writeRequest, 1), results: make(chan error, 1)}
	if config.isAIOEnabled() {
		w.aio = openAIO(func(descriptor int) error { return config.WatchDescriptor(descriptor, w.handleAIOCompletion) })
	}
	go w.serveRequests(config.Wake)
	return w
}

func (w *writer) submitWrite(request writeRequest) {
	w.current = request
	target := request.segment
	canUseAIO := w.aio != nil && target.aioFile != nil && !request.isExtending &&
		(target.aioObserver == nil || target.aioObserver.BeginWrite(request.data, request.offset))
	if !canUseAIO || !w.aio.submitWrite(target.aioFile.Fd(), request.data, request.offset) {
		w.requests <- request
	}
}

func (w *writer) handleAIOCompletion() {
	writtenBytes, isDone := w.aio.readCompletion()
	switch {
	case !isDone:
	case writtenBytes == int64(len(w.current.data)):
		observer := w.current.segment.aioObserver
		w.isAIODone = observer == nil || observer.EndWrite()
	default:
		w.requests <- w.current
	}
}

// pollResult reports, once, that the submitted write has ended.
func (w *writer) pollResult() (isDone bool, err error) {
	if w.isAIODone {
		w.isAIODone = false
		return true, nil
	}
	select {
	case err := <-w.results:
		return true, err
	default:
		return false, nil
	}
}

func (w *writer) serveRequests(wake func()) {
	defer close(w.results)
	for request := range w.requests {
		w.results <- writeDurably(request)
		if wake != nil {
			wake()
		}
	}
}

func writeDurably(request writeRequest) error {
	file := request.segment.file
	_, err := file.WriteAt(request.data, request.offset)
	if err == nil {
		err = file.SyncData()
	}
	if err != nil {
		return fmt.Errorf("%d bytes at offset %d of %s: %w", len(request.data), request.offset, request.segment.path, err)
	}
	return nil
}

// close waits for the write in flight.
func (w *writer) close() error {
	close(w.requests)
	err := <-w.results
	if w.aio != nil {
		w.aio.close()
	}
	return err
}
