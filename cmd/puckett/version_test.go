package main

import (
	"math"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

func TestParseVersion(t *testing.T) {
	complete := kv.Version{Timestamp: math.MaxUint64 - 1, DeltaCount: 2, ClusterID: math.MaxUint64}
	for text, expected := range map[string]kv.Version{formatVersion(complete): complete, "7.2": {Timestamp: 7, DeltaCount: 2}} {
		if actual, err := parseVersion(text); err != nil || actual != expected {
			t.Errorf("%q gives %+v with error %v, expected %+v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "7", "7@c1", "7.2@", "7.2@xyz", "7.2@c1@c1"} {
		if actual, err := parseVersion(text); err == nil {
			t.Errorf("%q gives %+v, expected an error", text, actual)
		}
	}
}
