package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/logfile"
)

// auditLogSuffix follows the path of --log-file.
const auditLogSuffix = ".audit"

// addAuditFile returns a logger that also writes the audit entries to the file at path, which it keeps open. That file
// rotates separately. It omits deletions by prefix, of which the write role can start any number.
// If it cannot open the file, it warns and returns logger, which also has those entries.
func addAuditFile(logger *slog.Logger, path string, isJSON bool) *slog.Logger {
	file, err := openRotatedFile(path)
	if err != nil {
		logger.Warn("cannot open the audit file; its entries are only in this log", "error", err)
		return logger
	}
	return slog.New(slog.NewMultiHandler(logger.Handler(), auditFilter{newLogHandler(file, isJSON)}))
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

// auditFilter passes the records that name a token, unless their action is a deletion by prefix.
type auditFilter struct{ slog.Handler }

func (f auditFilter) Handle(ctx context.Context, record slog.Record) error {
	hasToken := false
	for attribute := range record.Attrs {
		if attribute.Key == "action" && strings.HasPrefix(attribute.Value.String(), "delete-prefix ") {
			return nil
		}
		hasToken = hasToken || attribute.Key == "token"
	}
	if !hasToken {
		return nil
	}
	return f.Handler.Handle(ctx, record)
}

func (f auditFilter) WithAttrs(attributes []slog.Attr) slog.Handler {
	return auditFilter{f.Handler.WithAttrs(attributes)}
}

func (f auditFilter) WithGroup(name string) slog.Handler {
	return auditFilter{f.Handler.WithGroup(name)}
}
