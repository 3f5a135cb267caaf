//go:build !linux

package server

import "net"

// setUserTimeout has no portable form: TCP's own retransmission timeout applies.
func setUserTimeout(net.Conn) error { return nil }
