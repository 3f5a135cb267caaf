# After an early refusal, a large response deadlocked its connection

**Found by** the independent test of early refusals, with Node's `http2`, a connection window of 64 KiB and a frame size of 64 KiB.

**Symptom.** After one refusal, a `Read` of 250 KB from an idle server got no byte for 10 s, and the connection was then closed.

**Cause.** `net/http` wrote one `DATA` frame with its whole window, which exceeded the client's by the refusal. The entire frame waited for a `WINDOW_UPDATE`, which the client sends only after more `DATA`.

**Fix.** The frame is split, so the output waits only while the client's window is 0. Reserving a part of the window for refusals was rejected: the first 65,535 bytes cannot be withheld from `net/http`, and a client need not update an open window.

**Open.** While a split frame waits, so do the frames behind it, such as a `PING`. A client that then leaves its connection window at 0 for 10 s loses the connection.

**Test.** `TestDataFrameAboveTheClientsWindowIsSplit`. `TestEarlyResponsesAndHandlersStayWithinTheClientsWindow` now expects two frames.
