# The HTTP port dropped clients with Multipath TCP

**Found by** reading Go's source: since 1.24 a listener uses Multipath TCP where the kernel allows it (`net/dial.go`, `defaultMPTCPEnabledListen`).

**Cause.** The server closed each socket that refused `TCP_USER_TIMEOUT`, which a Multipath TCP socket is reported to do. That was not reproduced, because the test machine's kernel has the protocol disabled.

**Fix.** `go.mod` sets `multipathtcp=0`, so every listener of the binary is plain TCP, and such a client falls back to it. A socket that refuses the option is served without it.

**Tests.** `TestListenersDoNotUseMultipathTCP`, `TestSocketThatRefusesTheUserTimeoutIsServed`.
