# A watch abandoned an update that was still arriving

**Found by:** the independent test of the clients.

**Symptom.** At 150 KB a second, a Node.js or Python watch of 900 KB never started, although a scan succeeded.

**Cause.** The timer of an update ignored its bytes.

**Fix.** Watches measure silence as calls do. See [the design](../client-silence.md).

**Test.** `TestSlowResponseIsReceived`.
