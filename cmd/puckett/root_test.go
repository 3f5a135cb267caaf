package main

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestCommandFailsIfItIgnoresAnArgument(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 1).GetConfig().Path)
	const helpError, flagError, subcommandError = `error: .* did not run`, `^error: unknown flag "-test\.`, `error: unexpected argument`
	// An error has no final newline.
	const helpWithoutError = `(?s)Usage:.*\n$`
	runSteps(t, []commandStep{
		{"put k -h", "", helpError},
		{"put k -hh", "", helpError},
		{"put k v --help=true", "", helpError},
		{"put k --help=false", "", `^error: 1 arguments`},
		{"commit put k v put other --help", "", helpError},
		{"id parent -h", "", helpError},
		{"backup directory --help", "", helpError},
		{"get k -test.x", "", flagError},
		{"scan -test.", "", flagError},
		{"scan --json -test.", "", flagError},
		{"get timeout -test.x", "", flagError},
		{"id -test.parent -test.label", "", flagError},
		{"snapshot clos 1", "", subcommandError},
		{"-- put k v", "", subcommandError},
		{"", "", subcommandError},
		{"id parent label --help=false", "", `^parent/label\n$`},
		{"put k v --help=false", "", `^committed `},
		{"scan --json --help=false", "", `^\{"key":"k",.*\n$`},
		{"put -h", "", helpWithoutError},
		{"cluster up --help", "", helpWithoutError},
		{"--help put", "", helpWithoutError},
		{"help put", "", helpWithoutError},
		{"snapshot", "", helpWithoutError},
		{"put --id -test.id -- -test.key -h", "", `^committed id=-test\.id `},
		{"get --raw -- -test.key", "", `^-h$`},
	})
}
