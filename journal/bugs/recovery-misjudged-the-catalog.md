# `recover-catalog` misjudged the catalog

**Found by** reading the command, after it had refused a needed recovery in a test on an overloaded machine.

**Symptom and cause.** The command decided on one poll. A missing report of the controller counted as one that had not stopped, so it refused. One failed read counted as a lost catalog, so it could replace a catalog during an election.

**Fix.** It recovers once the catalog has not served for 15 s, or the controller reports that it has stopped. It waits up to 15 s for a report, and then up to a minute for the new catalog, instead of 15 s. Cost: the recovery of a lost catalog takes 10 s longer.

**Test.** `TestRecoveryRefusesACatalogThatReturnsFromAPause`.
