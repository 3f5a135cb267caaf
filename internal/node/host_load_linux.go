package node

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// The columns of a core in /proc/stat, in ticks of 10 ms. The later ones count time of the first two again.
const (
	idleColumn, ioWaitColumn, stealColumn = 3, 4, 7
	secondsPerTick                        = 0.01
)

// readCPUTimes sums the counters of the cores in the affinity mask of the process.
func readCPUTimes() (cpuTimes, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return cpuTimes{}, fmt.Errorf("read the CPU affinity: %w", err)
	}
	file, err := os.Open("/proc/stat")
	if err != nil {
		return cpuTimes{}, err
	}
	defer file.Close()
	return parseCPUTimes(file, allowed.IsSet)
}

// parseCPUTimes reads the leading lines of /proc/stat. Package procfs takes three times as long, which was 0.2 cores for 144 nodes.
func parseCPUTimes(stat io.Reader, isAllowed func(core int) bool) (times cpuTimes, err error) {
	lines := bufio.NewScanner(stat)
	for lines.Scan() && strings.HasPrefix(lines.Text(), "cpu") {
		name, counters, _ := strings.Cut(lines.Text(), " ")
		// The first line has no number, and the sums of all cores.
		if core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err != nil || !isAllowed(core) {
			continue
		}
		times.coreCount++
		for column := 0; column <= stealColumn; column++ {
			var field string
			field, counters, _ = strings.Cut(counters, " ")
			tickCount, err := strconv.ParseUint(field, 10, 64)
			if err != nil {
				return cpuTimes{}, fmt.Errorf("read column %d of %s in /proc/stat: %w", column, name, err)
			}
			times.addSeconds(column, float64(tickCount)*secondsPerTick)
		}
	}
	// With hundreds of cores, the next line has the interrupts and may exceed the scanner's limit.
	if err := lines.Err(); !errors.Is(err, bufio.ErrTooLong) {
		return times, err
	}
	return times, nil
}

func (t *cpuTimes) addSeconds(column int, seconds float64) {
	switch t.total += seconds; column {
	case idleColumn, ioWaitColumn:
		t.idle += seconds
	case stealColumn:
		t.stolen += seconds
	}
}
