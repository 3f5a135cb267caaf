# Clients did not follow a second restore of one backup

**Found by** an independent test of the clients and connectors.

**Symptom.** Running Node.js and Python clients followed a restore. When the same backup was restored again, all their calls were refused.

**Cause.** A client kept only the latest cluster ID, which is not among the sources of a sibling.

**Fix and cost.** It keeps the IDs of all clusters that it has used, and of their sources. It follows a seed to a cluster that was restored from any of them, unless that cluster is in the set itself. So it never returns to an ancestor or alternates between two restores, where a retry would commit twice. A client cannot tell which of two siblings is newer, so a discarded restore must not keep running at a seed URL.

**Test.** "a client follows each new restore, and returns to no earlier cluster", in both clients.
