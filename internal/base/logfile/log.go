// Package logfile is the log of a server process. No call of a logger waits for a destination, or fails with it:
// goroutines do all I/O, and entries that a destination cannot take are counted and dropped. Files are rotated.
//
// Entries that name a token are the audit log. They are retained until they are written, up to a limit for each
// token, at which WriteAuditEntry and QueueAuditEntry tell their caller to refuse the action.
package logfile

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// ioTimeout limits the wait of Open and of Flush for a stalled destination.
const ioTimeout = 3 * time.Second

// Options configures Open.
type Options struct {
	// Output receives the log. It is normally os.Stderr.
	Output *os.File
	// Path, unless it is empty, is a file to which Output is redirected. Beside a regular file, audit entries have files of their own.
	Path string
	// IsJSON selects JSON objects instead of key=value lines.
	IsJSON bool
}

// Log lasts as long as the process. It is safe for concurrent use.
type Log struct {
	logger *slog.Logger
	// output belongs to the goroutine of queue.
	queue        *taskQueue
	output       io.Writer
	droppedCount atomic.Uint64
	// audit is nil unless the log is a regular file.
	audit atomic.Pointer[auditFiles]
	// summaries applies while audit is nil.
	summaries deletionSummaries
	backlogs  auditBacklogs
}

// Open fails only if options.Path cannot be opened. If that takes longer than ioTimeout, as with a named pipe that
// has no reader yet, it returns a log whose entries wait for the file.
func Open(options Options) (*Log, error) {
	// Without a subscriber, a write to a closed standard error ends the process. Children would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	l := &Log{queue: startTaskQueue(), output: options.Output}
	router := &entryRouter{log: l}
	handlerOptions := &slog.HandlerOptions{ReplaceAttr: fileutil.ResolveAttributePaths}
	var formatter slog.Handler = slog.NewTextHandler(router, handlerOptions)
	if options.IsJSON {
		formatter = slog.NewJSONHandler(router, handlerOptions)
	}
	l.logger = slog.New(routingHandler{formatter, router})
	if options.Path == "" {
		if options.Output == os.Stderr {
			l.output = unblockStandardError()
		}
		return l, nil
	}
	result := make(chan error, 1)
	l.queue.tryEnqueue(0, func() { result <- l.openFiles(options) })
	select {
	case err := <-result:
		return l, err
	case <-time.After(ioTimeout):
		return l, nil
	}
}

func (l *Log) openFiles(options Options) error {
	file, err := redirect(options.Output, options.Path)
	if err != nil {
		return err
	}
	if l.output = file; !file.isRegular && options.Output == os.Stderr {
		l.output = unblockStandardError()
	}
	// A symbolic link such as /dev/stderr may lead to a regular file, but its directory is not for logs.
	if info, err := os.Lstat(options.Path); err == nil && info.Mode().IsRegular() {
		l.audit.Store(openAuditFiles(l, options.Path+auditSuffix))
	}
	return nil
}

// GetLogger returns the logger that writes to l.
func (l *Log) GetLogger() *slog.Logger { return l.logger }

// Write queues a copy of whole lines for the main log, and always succeeds.
func (l *Log) Write(lines []byte) (int, error) {
	l.enqueueEntry(bytes.Clone(lines))
	return len(lines), nil
}

// enqueueEntry retains entry.
func (l *Log) enqueueEntry(entry []byte) {
	if !l.queue.tryEnqueue(len(entry), func() { l.writeEntry(entry) }) {
		l.droppedCount.Add(1)
	}
}

func (l *Log) enqueueAuditEntry(entry *auditEntry) { entry.enqueueCopy(l.queue, l.writeOutput) }

func (l *Log) writeEntry(entry []byte) {
	if _, err := l.writeOutput(entry); err != nil {
		l.droppedCount.Add(1)
	}
}

func (l *Log) writeOutput(entry []byte) (int, error) {
	byteCount, err := l.output.Write(entry)
	// In an empty queue, the warning is not dropped itself.
	if err == nil && l.queue.queuedBytes.Load() == 0 && l.droppedCount.Load() > 0 {
		l.logger.Warn("log entries were dropped, because their destination was stalled or failed", "count", l.droppedCount.Swap(0))
	}
	return byteCount, err
}

// Flush waits for up to ioTimeout until the earlier entries are written. Call it before the process exits.
func (l *Log) Flush() {
	ctx, cancel := context.WithTimeout(context.Background(), ioTimeout)
	defer cancel()
	l.summaries.writeAllSummaries()
	if audit := l.audit.Load(); audit != nil {
		audit.eventQueue.waitForTasks(ctx)
		audit.deletionQueue.waitForTasks(ctx)
	}
	l.queue.waitForTasks(ctx)
}

// entryRouter receives each formatted record, and queues it for its destinations.
type entryRouter struct {
	log *Log
	// mutex guards event, which describes the record of the next Write. It is never held during I/O.
	mutex sync.Mutex
	event auditEvent
}

func (r *entryRouter) Write(content []byte) (int, error) {
	if !r.event.hasToken {
		return r.log.Write(content)
	}
	entry := r.log.backlogs.retainEntry(bytes.Clone(content), r.event)
	defer entry.releaseReference()
	if audit := r.log.audit.Load(); audit != nil {
		audit.enqueueEntry(entry)
	} else {
		r.log.enqueueAuditEntry(entry)
	}
	return len(content), nil
}

// routingHandler is a formatter that writes to router.
type routingHandler struct {
	slog.Handler
	router *entryRouter
}

func (h routingHandler) Handle(ctx context.Context, record slog.Record) error {
	event, log := parseAuditEvent(&record), h.router.log
	event.receipt, _ = ctx.Value(receiptKey{}).(*receipt)
	// Entries without an action need no limit: they are changes of the tokens, and summaries of admitted deletions.
	if event.hasToken && event.hasAction && log.backlogs.isFull(event.tokenName) {
		if event.receipt == nil {
			log.droppedCount.Add(1)
		}
		return ErrAuditLogFull
	}
	if event.isDeletion && log.audit.Load() == nil {
		if isMerged, err := log.summaries.mergeDeletion(event, h); isMerged || err != nil {
			return err
		}
	}
	h.router.mutex.Lock()
	defer h.router.mutex.Unlock()
	h.router.event = event
	return h.Handler.Handle(ctx, record)
}

func (h routingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return routingHandler{h.Handler.WithAttrs(attributes), h.router}
}

func (h routingHandler) WithGroup(name string) slog.Handler {
	return routingHandler{h.Handler.WithGroup(name), h.router}
}
