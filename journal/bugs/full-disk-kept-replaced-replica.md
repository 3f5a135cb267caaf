# The agent of a full disk never deleted its replaced replica

**Found by:** the independent test of the agents.

**Symptom.** A replica stalled on a full disk and was replaced. Its process and its directory stayed, and `remove-hosts` never returned.

**Cause.** The agent acted on a document only once it had written it, and only a document lists what to delete.

**Fix.** A document that cannot be written still stops and deletes superseded instances, but starts none. The deletion keeps its own check that three other directories have the data.
A reserve file was the alternative, but the stalled nodes would have taken its space. A full host without a replica to delete still needs the operator to free some.

**Test.** `TestAgentThatCannotStoreTheDocumentDeletesItsSupersededReplica`.
