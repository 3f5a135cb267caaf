package hostmemory

import (
	"os"
	"runtime"
)

// AllocateBallast returns memory that is never touched. While it is live, the garbage collector
// allows byteCount more garbage. The pages for that garbage are faulted in now, since that would
// otherwise slow the first seconds of a load. See journal/api-streams.md.
func AllocateBallast(byteCount int) []byte {
	const chunkBytes = 1 << 20
	ballast := make([]byte, byteCount)
	runtime.GC()
	for range byteCount / chunkBytes {
		chunk := make([]byte, chunkBytes)
		for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
			chunk[offset] = 1
		}
		runtime.KeepAlive(chunk)
	}
	return ballast
}
