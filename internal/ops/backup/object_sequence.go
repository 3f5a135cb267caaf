package backup

import (
	"context"
	"errors"
	"io"
)

// objectSequence reads objects one after another. It opens the next ones meanwhile, which hides the latency of object storage.
type objectSequence struct {
	// startNext starts to open another object, and returns nil after the last one.
	startNext   func() chan openedObject
	concurrency int
	cancel      context.CancelFunc
	pending     []chan openedObject
	current     openedObject
}

type openedObject struct {
	reader io.ReadCloser
	err    error
}

func newObjectSequence[T any](ctx context.Context, objects []T, concurrency int, open func(context.Context, T) (io.ReadCloser, error)) *objectSequence {
	ctx, cancel := context.WithCancel(ctx)
	return &objectSequence{concurrency: concurrency, cancel: cancel, startNext: func() chan openedObject {
		if len(objects) == 0 {
			return nil
		}
		object, result := objects[0], make(chan openedObject, 1)
		objects = objects[1:]
		go func() {
			if reader, err := open(ctx, object); err != nil {
				result <- openedObject{err: err}
			} else {
				result <- openedObject{reader: reader}
			}
		}()
		return result
	}}
}

func (s *objectSequence) Read(buffer []byte) (int, error) {
	for s.current.err == nil {
		if s.current.reader == nil {
			s.current = s.waitForNext()
			continue
		}
		byteCount, err := s.current.reader.Read(buffer)
		if !errors.Is(err, io.EOF) {
			return byteCount, err
		}
		if s.current = (openedObject{err: s.current.reader.Close()}); byteCount > 0 {
			return byteCount, nil
		}
	}
	return 0, s.current.err
}

func (s *objectSequence) waitForNext() openedObject {
	for len(s.pending) < s.concurrency {
		result := s.startNext()
		if result == nil {
			break
		}
		s.pending = append(s.pending, result)
	}
	if len(s.pending) == 0 {
		return openedObject{err: io.EOF}
	}
	next := <-s.pending[0]
	s.pending = s.pending[1:]
	return next
}

func (s *objectSequence) Close() (err error) {
	s.cancel()
	for {
		if s.current.reader != nil {
			err = errors.Join(err, s.current.reader.Close())
		}
		if s.current = (openedObject{err: io.ErrClosedPipe}); len(s.pending) == 0 {
			return err
		}
		s.current, s.pending = <-s.pending[0], s.pending[1:]
	}
}
