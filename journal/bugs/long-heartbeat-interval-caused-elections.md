# A long heartbeat interval caused constant elections

**Found by** the independent test of a ticketing backend.

**Symptom.** `cluster set heartbeat_interval=10s` was accepted beside the default `election_timeout` of 500 ms. Followers then reported that no leader was elected.

**Cause.** Each switch was validated alone.

**Fix.** The election timeout is at least twice the heartbeat interval. A refusal would keep a released cluster file with such values from starting.

**Test.** `TestElectionTimeoutBelowTheHeartbeatIntervalKeepsTheLeader`.
