# A rolling restart stalled transactions for 2 s

**Found by** a rolling restart of 12 shards on three loopback hosts, under 800 purchases a second.

**Symptom.** In two runs, shards stalled for 2.1 s, and 195 and 380 purchases were refused as `unreachable`. Four shards on one host had no stall above 60 ms.

**Cause.** A host has one zone, and its relay and both substitutes are its first three followers. `restart` stops them in one batch. The links of the host's other nodes took that for congestion, and waited 2 s before they connected directly.

**Fix.** A source records whether a suspended relay is disconnected or only late. If all candidates at either end are disconnected, the link goes directly at once, also in a cluster without a mesh. Another order of the batches would not have covered restarts by systemd or Kubernetes.
Two runs then had stalls of 74 and 91 ms, and no refusal.

**Cost.** Leaders dial the nodes of a host whose processes have all exited 2 s sooner and, above 128 shards, without the limit on dials. That size was not measured.

**Test.** `TestLinkBetweenHostsDoesNotWaitForDisconnectedRelays`.
