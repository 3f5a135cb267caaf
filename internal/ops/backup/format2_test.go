package backup_test

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
)

// internal/node/testdata/write-format-2.sh wrote these backups of two shards.
func TestFormat2To4BackupsAreRestoredWhole(t *testing.T) {
	for _, name := range []string{"format-2", "format-2-continuous", "format-3", "format-3-continuous", "format-4", "format-4-continuous"} {
		t.Run(name, func(t *testing.T) {
			opened, err := backup.Open(t.Context(), backup.Location{Path: "testdata/" + name})
			requireNoError(t, err)
			clienttest.RequireFormat2Content(t, clienttest.Open(t, startRestored(t, opened, 3).GetConfig().Path))
		})
	}
}
