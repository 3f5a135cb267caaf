# A moved replica never caught up after a crash

**Found by** an independent test of the operator's tools.

**Symptom.** All nodes were killed within a second of a replacement's handshake. After the restart it stayed in "catching up", while its peers dialed the old address.

**Cause.** Peers save a location once a second, and only a dial announces one. The replacement restarted on its marker, so it sent no handshake, and below its floor it did not campaign.

**Fix and cost.** A node that has moved dials each peer to which it has no connection, once a second. That also covers peers that cannot save the location.

**What failed.** The first test passed without the fix, because a replica that has caught up campaigns soon after its start, whatever its election timeout. A long heartbeat interval prevents that.

**Test.** `TestReplacementAnnouncesItselfToPeersThatHaveLostItsLocation` in `internal/ops/cluster`.
