//go:build !linux

package transport

import (
	"net"
	"time"
)

// setSocketOptions has no portable form: TCP's own timeouts and keepalives apply.
func setSocketOptions(*net.TCPConn) error { return nil }

func isListenerOfSameUser(*net.UnixConn) bool { return false }

func identifyHostClock(time.Time) (clockID string, offset time.Duration) { return "", 0 }

func newSystemPoller(bool) (poller, error) { return newGoroutinePoller(), nil }

func growDescriptorTable(int) {}
