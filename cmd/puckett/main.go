// Command puckett runs, operates and tests a Puckett cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/node"
)

// cleanupGracePeriod is the time after the first signal during which further ones are ignored, so
// that a repeated Ctrl-C does not interrupt the removal of processes and files.
const cleanupGracePeriod = 10 * time.Second

const errorPrefix = "puckett:"

func main() {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	// nohup starts a process with SIGHUP ignored, and subscribing to the signal would undo that.
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), signals...)
	context.AfterFunc(ctx, func() { time.AfterFunc(cleanupGracePeriod, stopSignals) })
	if err := executeCommand(ctx, newRootCommand(), os.Args[1:]); err != nil {
		if _, isLogged := errors.AsType[loggedError](err); !isLogged {
			fmt.Fprintln(newGracefulWriter(ctx, os.Stderr), errorPrefix, err)
		}
		if errors.Is(err, node.ErrMoved) {
			os.Exit(node.MovedExitCode)
		}
		if errors.Is(err, errRestartRequested) {
			os.Exit(restartExitCode)
		}
		os.Exit(1)
	}
}
