//go:build !linux

package main

import "errors"

func countUnreadBytes(int, bool) (int, error) {
	return 0, errors.New("only Linux reports them: use --checkpoints and 'puckett feed acknowledge'")
}
