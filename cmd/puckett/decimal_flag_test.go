package main

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestIntegerFlagsAreDecimal(t *testing.T) {
	t.Setenv(clusterfile.PathVariable, clustertest.Start(t, 1).GetConfig().Path)
	runSteps(t, []commandStep{
		{"put seats 0500 --counter --min 0100 --max 0500", "", `^committed`},
		{"get seats", "", `\t500\tmin=100\tmax=500`},
		{"put seats 500 --counter --min 0x10", "", `^error: .*"--min" flag: expected a decimal integer`},
		{"feed create padded --max-bytes 0100000", "", `^created`},
		{"feed list", "", `padded +active +1 +0 +100000 `},
	})
}
