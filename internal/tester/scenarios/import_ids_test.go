package scenarios

import (
	"fmt"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/kv"
)

func TestOnlyTheIDsOfImportsCanBeListed(t *testing.T) {
	runOnce(t, newConfig(3), func(f *fixture) {
		var importIDs []string
		for number := range kv.MaxScanRowCount + 1 {
			importIDs = append(importIDs, fmt.Sprintf("{bulk1}%06d", number))
		}
		for batch := range slices.Chunk(slices.Concat(importIDs, []string{"{bulk10}a", "{bulk2}a", "{order}a"}), 100) {
			var commits []*call
			for _, transactionID := range batch {
				commits = append(commits, f.client.Commit(transactionID))
			}
			for _, commit := range commits {
				f.requireStatus(commit, kv.StatusCommitted)
			}
		}
		for tag, expectedIDs := range map[string][]string{"{bulk1}": importIDs, "{order}": nil} {
			isDone := false
			f.client.GetSession().ListImportIDs(session.Options{}, tag, func(transactionIDs []string, err error) {
				isDone = true
				f.requireTrue(err == nil && slices.Equal(transactionIDs, expectedIDs), "tag %s has %d IDs and the error %v, expected %d", tag, len(transactionIDs), err, len(expectedIDs))
			})
			f.waitUntil("the IDs are listed", func() bool { return isDone })
		}
	})
}
