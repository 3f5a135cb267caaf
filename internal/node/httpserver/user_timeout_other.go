//go:build !linux

package httpserver

import "net"

// setUserTimeout has no portable form: TCP's own retransmission timeout applies.
func setUserTimeout(net.Conn) error { return nil }
