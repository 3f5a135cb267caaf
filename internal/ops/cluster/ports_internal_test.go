package cluster

import "testing"

func TestTemporaryPortsEndBelowTheEphemeralRange(t *testing.T) {
	for ephemeralRange, expected := range map[string]int{"32768\t60999\n": 32767, "16384\t65535\n": 16383, "1024\t65535\n": 32767, "": 32767} {
		if actual := getLastTemporaryPort(ephemeralRange); actual != expected {
			t.Errorf("last port for the ephemeral range %q is %d, expected %d", ephemeralRange, actual, expected)
		}
	}
}
