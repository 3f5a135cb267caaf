# A restart onto a copy of an open directory left the node stopped

**Found by** an independent test of the operator's tools.

**Symptom.** `restart` stopped an idle node whose `data_directory` named a fresh copy, and the start was then refused.

**Cause.** The copy had the last frame during the check, and the shutdown wrote more.

**Fix and cost.** A directory that a node has locked counts as later than any copy. The operator stops the node before copying, as the manual says.

**Test.** `TestRestartStopsNoNodeForACopyOfItsOpenDirectory`.
