package node

import (
	"strings"
	"testing"
)

func TestCPUTimesSumTheAllowedCores(t *testing.T) {
	cores := "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 100 200 400 800 1600 3200 6400 12800 7 7\ncpu1 5 5 5 5 5 5 5 5 5 5\ncpu12 100 0 0 100 0 0 0 100\n"
	for _, rest := range []string{"", "intr 1 2\nctxt 3\n", "intr" + strings.Repeat(" 0", 1<<16) + "\n"} {
		actual, err := parseCPUTimes(strings.NewReader(cores+rest), func(core int) bool { return core != 1 })
		if expected := (cpuTimes{idle: 25, stolen: 129, total: 258, coreCount: 2}); actual != expected || err != nil {
			t.Errorf("times are %+v with error %v, expected %+v", actual, err, expected)
		}
	}
	if _, err := parseCPUTimes(strings.NewReader("cpu0 1 2 3\n"), func(int) bool { return true }); err == nil {
		t.Error("a line with 3 columns was accepted")
	}
	if times, err := readCPUTimes(); err != nil || times.coreCount == 0 {
		t.Errorf("this machine has the times %+v with error %v, expected some cores", times, err)
	}
}
