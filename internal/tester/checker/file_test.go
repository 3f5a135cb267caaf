package checker

import (
	"flag"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/history"
)

var historyPath = flag.String("history", "", "file of `puckett run --history` for BenchmarkCheckFile")

func BenchmarkCheckFile(b *testing.B) {
	if *historyPath == "" {
		b.Skip("-history is not set")
	}
	recorded, err := history.Load(*historyPath)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if err := Check(recorded, Options{}).Err(); err != nil {
			b.Fatal(err)
		}
	}
}
