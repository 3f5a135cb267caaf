package clusterfile_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

func TestRestorePointIsSavedOnlyIfSet(t *testing.T) {
	for _, expected := range []time.Time{{}, time.Date(2027, 1, 7, 23, 4, 5, 0, time.FixedZone("", 3600))} {
		created, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1, RestorePoint: expected})
		if err != nil {
			t.Fatal(err)
		}
		if err := created.Save(); err != nil {
			t.Fatal(err)
		}
		loaded, err := clusterfile.Load(created.Path)
		if err != nil {
			t.Fatal(err)
		}
		content, _ := os.ReadFile(created.Path)
		if !loaded.RestorePoint.Equal(expected) || strings.Contains(string(content), "restore_point") == expected.IsZero() {
			t.Errorf("RestorePoint is %v, expected %v; file:\n%s", loaded.RestorePoint, expected, content)
		}
	}
}
