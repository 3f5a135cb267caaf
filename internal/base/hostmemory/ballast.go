package hostmemory

import (
	"fmt"
	"os"
	"runtime"
)

// AllocateBallast returns byteCount bytes that are never touched, but at most 1/limitDivisor of ReadLimit, and none if
// GOGC is set. While they are live, the garbage collector allows that much more garbage. The pages for that garbage are
// faulted in now, since that would otherwise slow the first seconds of a load. See journal/api-streams.md.
func AllocateBallast(byteCount, limitDivisor int) ([]byte, error) {
	if os.Getenv("GOGC") != "" {
		return nil, nil
	}
	limitBytes, err := ReadLimit()
	if err != nil {
		return nil, fmt.Errorf("%w; set GOGC", err)
	}
	byteCount = min(byteCount, int(limitBytes)/limitDivisor)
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
	return ballast, nil
}
