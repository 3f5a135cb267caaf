package logfile

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBacklogBytes limits the unwritten entries of one token.
	maxBacklogBytes = 4 << 20
	// auditTimeout is how long WriteAuditEntry waits for a destination. A longer wait would keep an operator from repairing a full disk.
	auditTimeout = time.Second
)

// ErrAuditLogFull means that the log cannot take another entry of a token now. The caller must not perform the action.
var ErrAuditLogFull = errors.New("the server's audit log cannot take another entry of this token, because the log is stalled or the token begins too many deletions; retry later")

// receipt is in the context of an entry whose action is refused unless the log takes the entry.
type receipt struct {
	// written is closed once the entry is at its destinations. It is nil if there is nothing to wait for.
	written chan struct{}
}

type receiptKey struct{}

// QueueAuditEntry is logger.Info for an entry with the attributes "token" and "action". It does not block.
// Unless it returns ErrAuditLogFull, the log retains the entry until it is written.
func QueueAuditEntry(logger *slog.Logger, message string, arguments ...any) error {
	_, err := queueAuditEntry(logger, message, arguments)
	return err
}

// WriteAuditEntry is QueueAuditEntry, and then waits for the write unless the destination is stalled, so that a crash does not lose the entry.
func WriteAuditEntry(logger *slog.Logger, message string, arguments ...any) error {
	written, err := queueAuditEntry(logger, message, arguments)
	if written != nil {
		select {
		case <-written:
		case <-time.After(auditTimeout):
		}
	}
	return err
}

func queueAuditEntry(logger *slog.Logger, message string, arguments []any) (written <-chan struct{}, _ error) {
	record, result := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0), &receipt{}
	record.Add(arguments...)
	err := logger.Handler().Handle(context.WithValue(context.Background(), receiptKey{}, result), record)
	if !errors.Is(err, ErrAuditLogFull) {
		return result.written, nil // As with logger.Info, only a Log can refuse an entry.
	}
	return nil, err
}

// auditBacklogs counts the unwritten entries of each token, so that no token can displace those of another. The zero value is ready.
type auditBacklogs struct {
	mutex   sync.Mutex
	byToken map[string]backlog
}

type backlog struct {
	byteCount int
	// progressTime is that of the last write, or else of the first entry.
	progressTime time.Time
}

func (b *auditBacklogs) isFull(tokenName string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.byToken[tokenName].byteCount >= maxBacklogBytes
}

// addBytes takes a negative byteCount for a written entry.
func (b *auditBacklogs) addBytes(tokenName string, byteCount int) (isStalled bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byToken == nil {
		b.byToken = map[string]backlog{}
	}
	current := b.byToken[tokenName]
	if current.byteCount == 0 || byteCount < 0 {
		current.progressTime = time.Now()
	}
	current.byteCount += byteCount
	b.byToken[tokenName] = current
	return time.Since(current.progressTime) >= auditTimeout
}

// auditEntry is a formatted record that counts toward the backlog of its token until it has no reference.
type auditEntry struct {
	auditEvent
	content        []byte
	backlogs       *auditBacklogs
	referenceCount atomic.Int32
	written        chan struct{}
}

// retainEntry returns an entry with one reference.
func (b *auditBacklogs) retainEntry(content []byte, event auditEvent) *auditEntry {
	entry := &auditEntry{auditEvent: event, content: content, backlogs: b, written: make(chan struct{})}
	entry.referenceCount.Store(1)
	if isStalled := b.addBytes(event.tokenName, len(content)); event.receipt != nil && !isStalled {
		event.receipt.written = entry.written
	}
	return entry
}

func (e *auditEntry) releaseReference() {
	if e.referenceCount.Add(-1) == 0 {
		e.backlogs.addBytes(e.tokenName, -len(e.content))
		close(e.written)
	}
}

// enqueueCopy holds a reference until write, which runs on queue, has taken the whole entry.
func (e *auditEntry) enqueueCopy(queue *taskQueue, write func([]byte) (int, error)) {
	e.referenceCount.Add(1)
	content := e.content
	queue.enqueueWrite(func() error {
		byteCount, err := write(content)
		if err == nil {
			e.releaseReference()
		} else if byteCount > 0 {
			// The next attempt ends the partial line.
			content = append([]byte{'\n'}, e.content...)
		}
		return err
	})
}
