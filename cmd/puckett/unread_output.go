package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const minConsumptionPollInterval, maxConsumptionPollInterval = 100 * time.Microsecond, 50 * time.Millisecond

var errOutputUnread = errors.New("the consumer has closed its input before reading all transactions, so the last batch is not acknowledged")

// waitUntilConsumed returns once the reader of output, if that is a pipe or a socket, has read all that was written.
// It waits for up to outputGracePeriod after the end of ctx.
func waitUntilConsumed(ctx context.Context, output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return err
	}
	var graceDeadline time.Time
	for interval := minConsumptionPollInterval; ; interval = min(2*interval, maxConsumptionPollInterval) {
		if isConsumed, err := isOutputConsumed(file, info.Mode()&fs.ModeSocket != 0); isConsumed || err != nil {
			return err
		}
		switch {
		case ctx.Err() == nil:
		case graceDeadline.IsZero():
			graceDeadline = time.Now().Add(outputGracePeriod)
		case time.Now().After(graceDeadline):
			return fmt.Errorf("the last batch is not acknowledged: it was still unread %v after the interruption", outputGracePeriod)
		}
		time.Sleep(interval)
	}
}

// isOutputConsumed fails with errOutputUnread if the remaining bytes of file can no longer be read.
func isOutputConsumed(file *os.File, isSocket bool) (bool, error) {
	descriptor := int(file.Fd())
	// The poll precedes the count, because a reader may read the rest and exit between them.
	events := []unix.PollFd{{Fd: int32(descriptor)}}
	if _, err := unix.Poll(events, 0); err != nil && !errors.Is(err, unix.EINTR) {
		return false, fmt.Errorf("poll %s: %w", file.Name(), err)
	}
	byteCount, err := countUnreadBytes(descriptor, isSocket)
	if err != nil {
		return false, fmt.Errorf("count the unread bytes of %s: %w", file.Name(), err)
	}
	if byteCount > 0 && events[0].Revents != 0 {
		return false, errOutputUnread
	}
	// The close of a socket discards its unread bytes, and sets ECONNRESET at the peer.
	if isSocket {
		if errno, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ERROR); err != nil || errno != 0 {
			return false, errors.Join(errOutputUnread, err)
		}
	}
	return byteCount == 0, nil
}
