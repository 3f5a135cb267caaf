# A draining node closed a started call without a response

**Found by:** independent test from bug reports of other servers.

**Symptom.** A commit that waited for a paused shard lost its connection 5 s after SIGTERM.

**Cause.** At its timeout the shutdown closed the connections first, and the SDK client afterwards.

**Fix.** It closes the client first, which ends each call as refused or unknown, and allows 500 ms for the responses. A longer timeout could not cover calls of 60 s. Cost: those 500 ms.

**Test.** `TestStoppingNodeAnswersACallThatOutlastsItsDrain`.
