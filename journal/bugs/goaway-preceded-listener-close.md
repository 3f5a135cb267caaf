# A drain could send its GOAWAY before it closed the listener

**Found by:** review of the drain.

**Symptom.** By reading: a client could redial the draining server, whose close then reset the connection in its accept queue.

**Cause.** One context started the close and each `GOAWAY` in separate goroutines. `Connection: close` of HTTP/1 had the same race.

**Fix.** `Drain` closes the listener itself before both.

**Test.** `TestDrainClosesTheListenerBeforeItsGoAway`.
