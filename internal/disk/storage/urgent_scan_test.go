package storage

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

func TestUrgentScanIgnoresThePauseAfterAnotherPage(t *testing.T) {
	store := openWarmStore(t, 10, 16<<20)
	store.nextPageTime = time.Now().Add(time.Hour)
	selection := rowstore.Range{EndKey: rowstore.KeyLimit, RowLimit: 10, ByteLimit: 1 << 20, IsUrgent: true}
	if page := readPage(t, store, store, selection); len(page.Rows) != 10 {
		t.Errorf("the page has %d rows, expected 10", len(page.Rows))
	}
}
