package admin

import (
	"log/slog"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

// AuditRequest logs an HTTP request before its action. After an error, which is logfile.ErrAuditLogFull, the caller must refuse the request.
// Only that of a token can fail or wait: the cluster repairs itself with the node key, which must not depend on a log.
func AuditRequest(logger *slog.Logger, caller *tokens.Identity, action, remoteAddress string, isAllowed bool) error {
	arguments := []any{"token", caller.Name, "action", action, "allowed", isAllowed, "remote", remoteAddress}
	if isAllowed && caller.IsToken() {
		return logfile.WriteAuditEntry(logger, AuditMessage, arguments...)
	}
	logger.Info(AuditMessage, arguments...)
	return nil
}

// AuditBinaryRequest is AuditRequest for a permitted request on the binary port. It never blocks, because an event loop calls it.
func AuditBinaryRequest(logger *slog.Logger, tokenName, action string) error {
	arguments := []any{"token", tokenName, "action", action, "allowed", true}
	if tokenName != tokens.NodeIdentity.Name && tokenName != tokens.OpenIdentity.Name {
		return logfile.QueueAuditEntry(logger, AuditMessage, arguments...)
	}
	logger.Info(AuditMessage, arguments...)
	return nil
}
