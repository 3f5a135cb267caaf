package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

var errOutputIsPipe = errors.New("--acknowledge cannot write to a pipe or a socket, whose reader may fail after it has buffered a transaction: " +
	"append to a file, or pass --checkpoints instead and let the reader run 'puckett feed acknowledge CURSOR'")

// prepareDurableOutput returns a function that makes the bytes written to output durable. That has no effect on a terminal or another device.
func prepareDurableOutput(output io.Writer) (syncOutput func() error, _ error) {
	if file, isFile := output.(*os.File); isFile {
		switch info, err := file.Stat(); {
		case err != nil:
			return nil, err
		case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
			return nil, errOutputIsPipe
		case info.Mode().IsRegular():
			return file.Sync, endPartialLine(file, info.Size())
		}
	}
	return func() error { return nil }, nil
}

// endPartialLine keeps the next line apart from one that a failed or killed command has left incomplete in file, which has byteCount bytes.
func endPartialLine(file *os.File, byteCount int64) error {
	if byteCount == 0 {
		return nil
	}
	// The descriptor of a redirection permits no read.
	reader, err := os.Open(file.Name())
	if err != nil {
		return fmt.Errorf("read the end of the output: %w", err)
	}
	defer reader.Close()
	lastByte := make([]byte, 1)
	if _, err = reader.ReadAt(lastByte, byteCount-1); err == nil && lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}
