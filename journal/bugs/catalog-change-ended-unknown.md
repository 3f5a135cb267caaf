# A change of the catalog ended with an unknown outcome

**Found by** the agent's tests on a busy machine.

**Symptom.** A command failed after 5 s, although its change could still commit.

**Cause.** Each attempt had its own transaction ID, and nothing resolved one that had timed out.

**Fix and cost.** The command repeats the change under one ID for up to 2 minutes. It takes that long to fail if the catalog stalls.

**Test.** `TestChangeOutlastsAStalledCatalogAndAppliesOnce` and `TestChangeWhoseResponseIsLostAppliesOnce`.
