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

func TestHugeHeapHasLaterAllocationsButNotTheBallast(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	// The advice lasts as long as the process, so each execution needs a new one.
	const childVariable = "PUCKETT_TEST_HUGE_HEAP_CHILD"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(child.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
			t.Errorf("the child process ended with error %v, expected a pass:\n%s", err, output)
		}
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
