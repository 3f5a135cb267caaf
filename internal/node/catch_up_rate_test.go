package node

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

func TestReplacementsGetALargerShareOfTheCatchUpRate(t *testing.T) {
	for prefix, expected := range map[string][2]int{"127.0.1.": {144, 24}, "192.0.2.": {12, 6}} {
		layout := clusterfile.Layout{ShardCount: 48}
		for index := range 12 {
			layout.Hosts = append(layout.Hosts, fmt.Sprint(prefix, index+1))
		}
		cluster, err := clusterfile.New(t.TempDir(), layout)
		if err != nil {
			t.Fatal(err)
		}
		if actual := [2]int{countRateShares(cluster, 0, false), countRateShares(cluster, 0, true)}; actual != expected {
			t.Errorf("the hosts %s* have the share counts %v, expected %v", prefix, actual, expected)
		}
	}
}
