package main

import (
	"math"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

func TestParseVersion(t *testing.T) {
	complete := kv.Version{Timestamp: math.MaxUint64 - 1, DeltaCount: 2, ClusterID: math.MaxUint64}
	if actual, err := parseVersion(formatVersion(complete)); err != nil || actual != complete {
		t.Errorf("version %+v with error %v, expected %+v", actual, err, complete)
	}
	for _, text := range []string{"", "7", "7.2", "7@c1", "7.2@", "7.2@xyz", "7.2@c1@c1"} {
		if actual, err := parseVersion(text); err == nil {
			t.Errorf("%q gives %+v, expected an error", text, actual)
		}
	}
}
