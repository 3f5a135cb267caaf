package wal

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAIOWritesAreRecovered(t *testing.T) {
	const frameCount = 40
	config := Config{Directory: t.TempDir()}
	var eventFD int
	var onReady func()
	config.WatchDescriptor = func(descriptor int, callback func()) error {
		eventFD, onReady = descriptor, callback
		return nil
	}
	log := openTestLog(t, config)
	if log.writer.aio == nil || !log.segments.live[0].isDirect {
		log.mustClose()
		t.Skip("this system has no AIO or no O_DIRECT")
	}
	writeFrames(log, 1, 2) // The first write extends the file, so the goroutine performs it.
	for index := uint64(2); index <= frameCount; index++ {
		log.Append(index, 1, bytes.Repeat([]byte{byte(index)}, blockSize/2))
		log.startSync()
		waitForEvent(t, eventFD)
		// The fault injector does not see these writes, so no power loss test would miss the flag.
		if flags := log.writer.aio.block.rwFlags; flags&unix.RWF_DSYNC == 0 {
			t.Fatalf("write flags %#x, expected RWF_DSYNC", flags)
		}
		onReady()
		log.waitForSync()
	}
	expected := log.readContent()
	log.mustClose()
	log = openTestLog(t, Config{Directory: config.Directory})
	defer log.mustClose()
	if actual := log.readContent(); len(actual.entries) != frameCount || !actual.isEqual(expected) {
		t.Errorf("recovered %d entries, expected the %d that were written", len(actual.entries), frameCount)
	}
}

func waitForEvent(t *testing.T, eventFD int) {
	const timeoutMillis = 60_000
	for {
		if _, err := unix.Read(eventFD, make([]byte, 8)); err == nil {
			return
		}
		if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(eventFD), Events: unix.POLLIN}}, timeoutMillis); count == 0 {
			t.Fatalf("no AIO completion within %d ms", timeoutMillis)
		}
	}
}
