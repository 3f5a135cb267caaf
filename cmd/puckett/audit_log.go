package main

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"sync"

	"github.com/puckett-rail/puckett/internal/base/logfile"
)

// auditLogSuffix follows the path of --log-file.
const auditLogSuffix = ".audit"

// addAuditFile returns a logger that also writes the audit entries to the file at path, which it keeps open. That file
// rotates separately. The write role can start any number of deletions by prefix, so those have a file for each token instead.
// If it cannot open the file, it warns and returns logger, which also has those entries.
func addAuditFile(logger *slog.Logger, path string, isJSON bool) *slog.Logger {
	file, err := openRotatedFile(path)
	if err != nil {
		logger.Warn("cannot open the audit file; its entries are only in this log", "error", err)
		return logger
	}
	files := &deletionFiles{auditPath: path}
	return slog.New(auditHandler{logger.Handler(), newLogHandler(file, isJSON), newLogHandler(files, isJSON), files})
}

func openRotatedFile(path string) (*logfile.Writer, error) {
	descriptor, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	file, err := logfile.Redirect(descriptor, path)
	if err != nil {
		return nil, errors.Join(err, descriptor.Close())
	}
	return file, nil
}

// deletionFiles writes to the rotated file of one token at a time. It keeps none open, because the number of tokens has no limit.
type deletionFiles struct {
	auditPath string
	// mainLogLimiter limits the copies of these entries in the main log.
	mainLogLimiter logfile.Limiter
	// mutex guards tokenName, and must be held during Write.
	mutex     sync.Mutex
	tokenName string
}

func (f *deletionFiles) Write(entry []byte) (int, error) {
	path := f.auditPath
	if f.tokenName != "" {
		path += "." + url.PathEscape(f.tokenName)
	}
	file, err := openRotatedFile(path + ".deletions")
	if err != nil {
		return 0, err
	}
	byteCount, err := file.Write(entry)
	return byteCount, errors.Join(err, file.Close())
}

// auditHandler passes each record to mainLog, and those that name a token also to auditLog or deletionLog.
// mainLog omits a deletion only if deletionLog, which writes to files, has it.
type auditHandler struct {
	mainLog, auditLog, deletionLog slog.Handler
	files                          *deletionFiles
}

func (h auditHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.mainLog.Enabled(ctx, level)
}

func (h auditHandler) Handle(ctx context.Context, record slog.Record) (err error) {
	tokenName, hasToken, isDeletion := "", false, false
	for attribute := range record.Attrs {
		switch attribute.Key {
		case "token":
			tokenName, hasToken = attribute.Value.String(), true
		case "action":
			isDeletion = strings.HasPrefix(attribute.Value.String(), "delete-prefix ")
		}
	}
	if isDeletion {
		if err = h.writeDeletion(ctx, tokenName, record); err == nil && !h.files.mainLogLimiter.AllowEntry(tokenName) {
			return nil
		}
	} else if hasToken {
		err = h.auditLog.Handle(ctx, record)
	}
	return errors.Join(err, h.mainLog.Handle(ctx, record))
}

func (h auditHandler) writeDeletion(ctx context.Context, tokenName string, record slog.Record) error {
	h.files.mutex.Lock()
	defer h.files.mutex.Unlock()
	h.files.tokenName = tokenName
	return h.deletionLog.Handle(ctx, record)
}

func (h auditHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return auditHandler{h.mainLog.WithAttrs(attributes), h.auditLog.WithAttrs(attributes), h.deletionLog.WithAttrs(attributes), h.files}
}

func (h auditHandler) WithGroup(name string) slog.Handler {
	return auditHandler{h.mainLog.WithGroup(name), h.auditLog.WithGroup(name), h.deletionLog.WithGroup(name), h.files}
}
