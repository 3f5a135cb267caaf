# Three candidates split the vote for a minute

**Found by** `TestRoundTripAboveElectionTimeoutStillCommits`, after an unrelated change had shifted its random latencies.

**Symptom.** With a latency of 1 s, nine terms in a row had three candidates, and the first leader was elected after 61 s.

**Cause.** Every replica granted every pre-vote, and the delays that separate the campaigns grow more slowly than such a round trip varies.

**Fix.** After a failed term, a replica that campaigns refuses the pre-vote of a peer with an equal log and a later rank.

**Test.** The same, with 100 seeds instead of 10.
