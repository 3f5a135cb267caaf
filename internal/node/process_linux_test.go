package node

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPeakMemoryExcludesTheParentProcess(t *testing.T) {
	const childVariable, parentBytes = "PUCKETT_TEST_PEAK_MEMORY_CHILD", 512 << 20
	if os.Getenv(childVariable) != "" {
		if peakBytes := readPeakMemoryBytes(); peakBytes < 1<<20 || peakBytes >= parentBytes {
			t.Errorf("the peak is %d bytes, expected at least 1 MiB and less than the parent's %d", peakBytes, parentBytes)
		}
		return
	}
	memory, err := unix.Mmap(-1, 0, parentBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }() // It fails only for invalid arguments.
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("the child process ended with %v:\n%s", err, output)
	}
}
