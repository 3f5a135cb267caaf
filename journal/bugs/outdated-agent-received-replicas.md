# A spare that knew no current host received replicas, and never started them

**Found by:** the independent test of the agents.

**Symptom.** A spare was off while all other machines were exchanged. After its return it answered the controller, and was given a dead host's replicas. Their shards kept two replicas.

**Cause.** An agent only fetched documents, from the hosts of its cached one, and the controller ignored its version.

**Fix.** An agent that stays at one earlier version for 10 s is outdated. It receives no new instance, and the controller's agent sends it the document every 5 s. Agents of d58e5dfc report their version and accept that request.

**Tests.** `TestOutdatedAgentReceivesTheDocumentAndNoReplica` and `TestAgentThatKnowsNoCurrentHostReceivesTheDocument`.
