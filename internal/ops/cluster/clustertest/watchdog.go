package clustertest

import (
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// watchdogVariable makes a copy of the test binary run as the watchdog.
const watchdogVariable = "PUCKETT_TEST_WATCHDOG"

// watchdogInput receives each watched directory, as a line.
var watchdogInput io.Writer

// RunWithWatchdog is the body of a TestMain whose tests start detached nodes, which would outlive a test binary that is
// killed, times out or panics. Once the binary has ended, another process calls cleanUp for each argument of WatchDirectory.
func RunWithWatchdog(m *testing.M, cleanUp func(directory string)) {
	if os.Getenv(watchdogVariable) != "" {
		input, _ := io.ReadAll(os.Stdin) // After an error, the directories so far are still removed.
		for directory := range strings.Lines(string(input)) {
			cleanUp(strings.TrimSuffix(directory, "\n"))
		}
		return
	}
	watchdog := exec.Command(os.Args[0])
	watchdog.Env, watchdog.SysProcAttr = append(os.Environ(), watchdogVariable+"=true"), &syscall.SysProcAttr{Setsid: true}
	input, err := watchdog.StdinPipe()
	if err = errors.Join(err, watchdog.Start()); err != nil {
		log.Fatal("start the watchdog: ", err)
	}
	watchdogInput = input
	m.Run()
}

// WatchDirectory passes directory to the watchdog of RunWithWatchdog.
func WatchDirectory(tb testing.TB, directory string) {
	tb.Helper()
	if _, err := fmt.Fprintln(watchdogInput, directory); err != nil {
		tb.Fatal(err)
	}
}
