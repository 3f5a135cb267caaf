package server

import (
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

func TestDeniedRequestsCannotFillTheAuditLog(t *testing.T) {
	var log strings.Builder
	s := &Server{config: Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}}
	request := httptest.NewRequestWithContext(t.Context(), "GET", "/admin/"+strings.Repeat("x", 15_000), nil)
	for _, caller := range []*tokens.Identity{{Name: "first", Role: wire.RoleRead}, {Name: "second", Role: wire.RoleWrite}, {Name: "allowed", Role: wire.RoleAdmin}} {
		const requestCount = 10 * logfile.BurstEntryCount
		caller.Validity = t.Context()
		log.Reset()
		for range requestCount {
			if err := s.logAdministrativeRequest(caller, request); err != nil {
				t.Fatal(err)
			}
		}
		entryCount := strings.Count(log.String(), "\n")
		if entryCount < logfile.BurstEntryCount || (entryCount == requestCount) != (caller.Role == wire.RoleAdmin) || log.Len() > entryCount*2*maxAuditedActionBytes {
			t.Errorf("token %s has %d entries with %d bytes for %d requests", caller.Name, entryCount, log.Len(), requestCount)
		}
	}
}
