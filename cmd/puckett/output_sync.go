package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
)

var errOutputIsPipe = errors.New("--acknowledge cannot write to a pipe or a socket, whose reader may fail after it has buffered a transaction: " +
	"append to a file, or pass --checkpoints instead and let the reader run 'puckett feed acknowledge CURSOR'")

// getOutputSync returns a function that makes the bytes written to output durable. It has no effect on a terminal or another device.
func getOutputSync(output io.Writer) (syncOutput func() error, _ error) {
	if file, isFile := output.(*os.File); isFile {
		switch info, err := file.Stat(); {
		case err != nil:
			return nil, err
		case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
			return nil, errOutputIsPipe
		case info.Mode().IsRegular():
			return file.Sync, nil
		}
	}
	return func() error { return nil }, nil
}
