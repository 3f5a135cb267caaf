package main

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestEmptyValueDoesNotSelectADefault(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 1).GetConfig().Path)
	directory := t.TempDir()
	formatError := func(flagName string) string {
		return `^error: invalid argument "" for "--` + flagName + `" flag: expected a non-empty value`
	}
	runSteps(t, []commandStep{
		{"put k v", "", `^committed`},
		{"put k other --cluster ", "", formatError("cluster")},
		{"delete-prefix k --yes --cluster=", "", formatError("cluster")},
		{"import - --format jsonl --id=", `{"key":"imported","value":"v"}`, formatError("id")},
		{"export --holds=", "", formatError("holds")},
		{"backup " + t.TempDir() + " --cluster ", "", formatError("cluster")},
		{"restore absent " + directory + " --credentials=", "", formatError("credentials")},
		{"cluster down " + directory + " --host=", "", formatError("host")},
		{"cluster init " + t.TempDir() + " --hosts=", "", formatError("hosts")},
		{"cluster init " + t.TempDir() + " --hosts 127.0.0.1 --hosts=", "", formatError("hosts")},
		{"cluster status ", "", `^error: DIR is empty`},
		{"restore  " + directory, "", `^error: LOCATION is empty`},
		{"scan --start-after=", "", `^k\t"v"\n$`},
		{"export --prefix=", "", `^{"key":"k","value":"v"}\n`},
		{"feed create orders", "", `^created`},
		{"import - --format csv --decimal-separator= --thousands-separator=", "key,value\nimported,v\n", `Wrote 1 rows`},
		{"feed read orders --cursor=", "", `imported`},
	})
}
