package main

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/puckett-rail/puckett/internal/base/logfile"
)

const logJSONUsage = "log JSON objects instead of key=value lines"

// loggedError is an error that main must not print: the log has it, and standard error may block.
type loggedError struct{ error }

func (e loggedError) Unwrap() error { return e.error }

// runWithLog runs the body of a server process with a log on standard error, which also receives its error.
func runWithLog(options logfile.Options, runServer func(*slog.Logger) error) error {
	options.Output = os.Stderr
	log, err := logfile.Open(options)
	if err != nil {
		return err
	}
	defer log.Flush()
	// Libraries would otherwise write to standard error directly, through the package log.
	slog.SetDefault(log.GetLogger())
	if err := runServer(log.GetLogger()); err != nil {
		fmt.Fprintln(log, errorPrefix, err)
		return loggedError{err}
	}
	return nil
}
