package transport

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BandwidthFileBytes is the size of a LinkFault.BandwidthFile.
const BandwidthFileBytes = int(directionCount) * 8

// sharedBandwidth is an injected limit on the traffic of several processes of one machine.
type sharedBandwidth struct {
	bytesPerSecond int64
	// idleTimes is in a mapped file. It has the readClock time at which each direction has sent all reserved bytes.
	idleTimes *[directionCount]atomic.Int64
}

func openSharedBandwidth(path string, bytesPerSecond int64) (*sharedBandwidth, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("open the bandwidth file: %w", err)
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() != int64(BandwidthFileBytes) {
		return nil, fmt.Errorf("bandwidth file %s does not have %d bytes", path, BandwidthFileBytes)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, BandwidthFileBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map bandwidth file %s: %w", path, err)
	}
	b := &sharedBandwidth{bytesPerSecond: bytesPerSecond, idleTimes: (*[directionCount]atomic.Int64)(unsafe.Pointer(&memory[0]))}
	// The loop and the relay may still use a fault after SetFaults has replaced it.
	runtime.AddCleanup(b, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return b, nil
}

// reserveBytes returns the time at which byteCount bytes have passed, behind all earlier reservations.
func (b *sharedBandwidth) reserveBytes(now time.Duration, d direction, byteCount int) time.Duration {
	defer runtime.KeepAlive(b)
	for {
		idleTime := b.idleTimes[d].Load()
		endTime := max(time.Duration(idleTime), now) + time.Duration(byteCount)*time.Second/time.Duration(b.bytesPerSecond)
		if b.idleTimes[d].CompareAndSwap(idleTime, int64(endTime)) {
			return endTime
		}
	}
}
