package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestSnapshotCommands(t *testing.T) {
	path := clustertest.Start(t, 2).GetConfig().Path
	t.Setenv(clusterfile.PathVariable, path)
	c := clienttest.Open(t, path)
	clienttest.Commit(t, c, kv.Put("u/1", []byte("a")), kv.Put("u/2", []byte("b")), kv.Put("v", []byte("c")))
	clienttest.Commit(t, c, kv.AddOrCreate("u/held", -2, -5, 5), kv.Hold(time.Hour))
	snapshot, err := c.OpenSnapshot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	flag := " --snapshot " + snapshot.GetID()
	holdsPath := filepath.Join(t.TempDir(), "holds")
	runSteps(t, []commandStep{
		{"delete-prefix u --dry-run --yes", "", `^Would delete 3 rows, from "u/1" to "u/held".\n$`},
		{"delete-prefix u --dry-run --json", "", `^{"matching_rows":3,"first_key":"u/1","last_key":"u/held"}\n$`},
		{"delete-prefix u", "", `deletes 3 rows.*\nerror: .*not confirmed.*--yes`},
		{"delete-prefix u", "yes\n", `error: .*not confirmed`},
		{"delete-prefix u/1", "1\n", `\nDeleted 1 rows.\n$`},
		{"delete-prefix u/ --yes", "", `^Deleted 2 rows.\n$`},
		{"delete-prefix ", "", `^error: .*prefix is empty`},
		{"get u/1" + flag, "", "^u/1\t\"a\"\n$"},
		{"scan u/" + flag, "", "^u/1\t\"a\"\nu/2\t\"b\"\nu/held\t-2"},
		{"snapshot holds " + snapshot.GetID(), "", `^\w+\tu/held\t2\t\S+Z\n$`},
		{"export --prefix u/2" + flag, "", `^{"key":"u/2","value":"b"}\n$`},
		{"export --prefix u/h" + flag, "", `^{"key":"u/held","counter":-2.*\nActive holds on the exported counters: 1\. .*--holds`},
		{"export --json " + holdsPath + ".csv --holds " + holdsPath + flag, "", `^{"rows":4,"active_holds":1}\n$`},
		{"export --holds " + holdsPath, "", `^error: .* exists`},
		{"export --prefix v", "", `^{"key":"v","value":"c"}\n$`},
		{"export --no-snapshot", "", `^{"key":"v","value":"c"}\nActive holds are not counted`},
		{"export --no-snapshot" + flag, "", `^error: --no-snapshot excludes`},
		{"get u/1 --bounds" + flag, "", `^error: --bounds excludes`},
		{"scan --snapshot=", "", `^error: invalid argument "" for "--snapshot" flag`},
		{"snapshot close " + snapshot.GetID(), "", `^$`},
		{"snapshot close 00000000000000010000000000004000", "", `^error: .*another cluster`},
		{"snapshot open", "", `^[0-9a-f]{32}\n$`},
		{"snapshot open --json", "", `^{"snapshot":"[0-9a-f]{32}","timestamp":\d+}\n$`},
	})
	if content, err := os.ReadFile(holdsPath); err != nil || !strings.Contains(string(content), `"key":"u/held","reversal":2`) {
		t.Errorf("the file of holds has %q with error %v, expected the hold on u/held", content, err)
	}
}
