package objectstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"
)

// Buffers in the kernel and in proxies hide the progress of an upload. So its timeout includes the time for which they could be
// draining the whole content: at usualUploadBytesPerSecond, or after a timeout of its response at minUploadBytesPerSecond.
const usualUploadBytesPerSecond, minUploadBytesPerSecond = 64 << 10, 1 << 10

// upload ends an attempt only if it makes no progress, because concurrent uploads share a link of unknown bandwidth.
type upload struct {
	content []byte
	// hasResponseTimedOut is true once an attempt has timed out after the transport had read its whole body.
	hasResponseTimedOut bool
}

func (u *upload) getTimeout(bytesPerSecond int) time.Duration {
	return requestTimeout + time.Duration(len(u.content)/bytesPerSecond)*time.Second
}

// startAttempt returns the context and the body of a request. finishAttempt must follow that request.
func (u *upload) startAttempt(ctx context.Context) (_ context.Context, _ io.Reader, finishAttempt func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	body := &uploadBody{reader: bytes.NewReader(u.content), readTimeout: u.getTimeout(usualUploadBytesPerSecond), consumed: make(chan struct{})}
	if body.responseTimeout = body.readTimeout; u.hasResponseTimedOut {
		body.responseTimeout = u.getTimeout(minUploadBytesPerSecond)
	}
	body.timer = time.AfterFunc(body.readTimeout, func() { cancel(errTimeout) })
	return ctx, body, func() {
		body.timer.Stop()
		select {
		case <-body.consumed:
			u.hasResponseTimedOut = u.hasResponseTimedOut || errors.Is(context.Cause(ctx), errTimeout)
		default:
		}
		cancel(nil)
	}
}

// uploadBody restarts timer at each read. The transport reads it on a goroutine of its own.
type uploadBody struct {
	reader                       *bytes.Reader
	timer                        *time.Timer
	readTimeout, responseTimeout time.Duration
	// consumed is closed by the read of the last byte.
	consumed chan struct{}
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.reader.Read(buffer)
	if byteCount > 0 && b.reader.Len() > 0 {
		b.timer.Reset(b.readTimeout)
	} else if byteCount > 0 {
		b.timer.Reset(b.responseTimeout)
		close(b.consumed)
	}
	return byteCount, err
}
