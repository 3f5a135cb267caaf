# Behind HAProxy, a stream that the server ended lost its status

**Found by:** the independent test of the clients.

**Symptom.** A Python commit with a read token was unknown instead of denied.

**Cause.** net/http follows a response to an open request with RST_STREAM(NO_ERROR), and HAProxy 2.6 then resets the client's stream. A Go client still got the status, so three tests with one passed without the fix. Only a test that reads the frames showed the reset, in 20 of 20 streams.

**Fix.** The server delays such resets by 500 ms, in which the client closes the stream itself. net/http has no option for it, so the connection that inserts GOAWAY does it. A reset that spans two writes, or that exceeds 1,024 delayed ones, is still sent at once.

**Test.** `TestStreamsBehindHAProxy` and `TestResetAfterAResponseIsDelayed`.
