package strictyaml

import (
	"strings"
	"testing"
)

type document struct {
	Name    string          `yaml:"name"`
	Count   int             `yaml:"count"`
	Rate    float64         `yaml:"rate"`
	Weights map[int]float64 `yaml:"weights"`
}

func TestMisreadNumbersAreRefused(t *testing.T) {
	for _, line := range []string{"count: 0100", "count: -0_100", "rate: 0100", "weights: {010: 1}", "count: 1.5"} {
		var parsed document
		if err := Decode([]byte("name: 0100\n"+line), &parsed); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gives %+v and the error %v, expected an error in line 2", line, parsed, err)
		}
	}
}

func TestUnambiguousLeadingZerosAreAccepted(t *testing.T) {
	var parsed document
	if err := Decode([]byte("{name: 0100, count: 007, rate: 010.5}"), &parsed); err != nil || parsed.Name != "0100" || parsed.Count != 7 || parsed.Rate != 10.5 {
		t.Errorf("the result is %+v with the error %v", parsed, err)
	}
}
