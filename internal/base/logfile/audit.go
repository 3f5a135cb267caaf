package logfile

import (
	"errors"
	"log/slog"
	"net/url"
	"os"
	"strings"
)

// auditSuffix follows Options.Path.
const auditSuffix = ".audit"

// auditEvent describes a record. Those that name a token are the audit log.
type auditEvent struct {
	tokenName, deletedPrefix        string
	hasToken, hasAction, isDeletion bool
	// receipt is nil unless the action can be refused.
	receipt *receipt
}

func parseAuditEvent(record *slog.Record) (event auditEvent) {
	for attribute := range record.Attrs {
		switch attribute.Key {
		case "token":
			event.tokenName, event.hasToken = attribute.Value.String(), true
		case "action":
			event.hasAction = true
			event.deletedPrefix, event.isDeletion = strings.CutPrefix(attribute.Value.String(), "delete-prefix ")
		}
	}
	return event
}

// auditFiles copies the audit entries to files that rotate separately from the main log. The write role can start any
// number of deletions by prefix, so those have a queue of their own, and a file for each token.
type auditFiles struct {
	mainLog                   *Log
	path                      string
	eventQueue, deletionQueue *taskQueue
	// eventFile belongs to the goroutine of eventQueue, and is nil if it could not be opened.
	eventFile *rotatingWriter
	// deletionLimiter limits the copies of each token's deletions in mainLog.
	deletionLimiter Limiter
}

func openAuditFiles(mainLog *Log, path string) *auditFiles {
	a := &auditFiles{mainLog: mainLog, path: path, eventQueue: startTaskQueue(), deletionQueue: startTaskQueue()}
	a.eventQueue.tryEnqueue(0, func() {
		var err error
		if a.eventFile, err = openRotatedFile(path); err != nil {
			mainLog.logger.Warn("cannot open the audit file; its entries are only in this log", "error", err)
		}
	})
	return a
}

// enqueueEntry omits entry from the main log only if it is a deletion that reaches its file.
func (a *auditFiles) enqueueEntry(entry *auditEntry) {
	isInMainLog := !entry.isDeletion || a.deletionLimiter.AllowEntry(entry.tokenName)
	if isInMainLog {
		a.mainLog.enqueueAuditEntry(entry)
	}
	if !entry.isDeletion {
		entry.enqueueCopy(a.eventQueue, a.writeEvent)
		return
	}
	entry.enqueueCopy(a.deletionQueue, func(content []byte) (int, error) {
		if err := a.writeDeletion(content, entry.tokenName); err != nil && !isInMainLog {
			a.mainLog.enqueueAuditEntry(entry)
		}
		return len(content), nil
	})
}

func (a *auditFiles) writeEvent(content []byte) (int, error) {
	if a.eventFile == nil {
		return len(content), nil // The main log has it too.
	}
	return a.eventFile.Write(content)
}

// writeDeletion keeps no file open, because the number of tokens has no limit.
func (a *auditFiles) writeDeletion(entry []byte, tokenName string) error {
	path := a.path
	if tokenName != "" {
		path += "." + url.PathEscape(tokenName)
	}
	file, err := openRotatedFile(path + ".deletions")
	if err != nil {
		return err
	}
	_, err = file.Write(entry)
	return errors.Join(err, file.descriptor.Close())
}

func openRotatedFile(path string) (*rotatingWriter, error) {
	descriptor, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	file, err := redirect(descriptor, path)
	if err != nil {
		return nil, errors.Join(err, descriptor.Close())
	}
	return file, nil
}
