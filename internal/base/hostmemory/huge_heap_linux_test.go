package hostmemory

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hasHugePageAdvice reports whether the mapping that contains the middle of data has MADV_HUGEPAGE.
func hasHugePageAdvice(t *testing.T, data []byte) bool {
	t.Helper()
	address := uintptr(unsafe.Pointer(&data[len(data)/2]))
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	containsAddress := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			containsAddress = start <= address && address < end
		} else if containsAddress && strings.HasPrefix(line, "VmFlags:") {
			runtime.KeepAlive(data)
			return slices.Contains(strings.Fields(line), "hg")
		}
	}
	t.Fatalf("no mapping contains address %#x", address)
	return false
}

// runInChildProcess reports whether the caller is that process. The advice lasts as long as a process, so each execution needs a new one.
func runInChildProcess(t *testing.T) (isChild bool) {
	t.Helper()
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	const childVariable = "PUCKETT_TEST_HUGE_HEAP_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(child.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
			t.Errorf("the child process ended with error %v, expected a pass:\n%s", err, output)
		}
		return false
	}
	return true
}

func TestHugeHeapHasLaterAllocationsButNotTheBallast(t *testing.T) {
	if !runInChildProcess(t) {
		return
	}
	const heapBytes = 64 << 20
	release := ReserveHugeHeap(heapBytes)
	ballast := make([]byte, heapBytes/2)
	release()
	if !hasHugePageAdvice(t, make([]byte, heapBytes/2)) {
		t.Error("an allocation after release has no huge page advice")
	}
	if hasHugePageAdvice(t, ballast) {
		t.Error("the ballast, allocated before release, has huge page advice")
	}
}

// countResidentBytes returns the resident part of the range of ReserveHugeHeap.
func countResidentBytes(t *testing.T) (byteCount int) {
	t.Helper()
	pages := make([]byte, int(hugeHeapBytes.Load())/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, hugeHeapStart.Load(), hugeHeapBytes.Load(), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, page := range pages {
		byteCount += int(page&1) * os.Getpagesize()
	}
	return byteCount
}

func TestPopulatorPrecedesOnlyABusyAllocator(t *testing.T) {
	if !runInChildProcess(t) {
		return
	}
	const heapBytes, ballastBytes, garbageBytes = 128 << 20, 64 << 20, 8 << 20
	release := ReserveHugeHeap(heapBytes)
	ballast := make([]byte, ballastBytes)
	defer runtime.KeepAlive(ballast)
	release()
	initialBytes := countResidentBytes(t)
	var populator HeapPopulator
	populator.PopulateAhead(ballastBytes)
	populator.PopulateAhead(ballastBytes)
	if actual := countResidentBytes(t); actual > initialBytes+hugePageBytes {
		t.Errorf("%d resident bytes in an idle heap, expected about %d", actual, initialBytes)
	}
	runtime.KeepAlive(make([]byte, garbageBytes))
	populator.PopulateAhead(ballastBytes)
	if actual := countResidentBytes(t); actual < 3*garbageBytes || actual > 4*garbageBytes {
		t.Errorf("%d resident bytes after an allocation of %d, expected three to four times as many", actual, garbageBytes)
	}
}
