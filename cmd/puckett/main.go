// Command puckett runs, operates and tests a Puckett cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	// The first signal starts an orderly shutdown. A second one ends the process at once.
	context.AfterFunc(ctx, stopSignals)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "puckett:", err)
		os.Exit(1)
	}
}
