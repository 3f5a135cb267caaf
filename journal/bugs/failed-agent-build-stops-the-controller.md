# A build whose agent exits stops the controller

**Found by** the independent test of upgrades with agents. It is open.

**Symptom.** The upgrade pauses after the first host, but no controller runs, so `upgrade --rollback` times out.

**Cause.** The first host has the catalog's leader, which regains that role after its restart. The controller runs only beside the leader, and a leader without an agent keeps its role.

**What a fix needs.** A catalog leader that hands over while its agent is silent. Restarting that host last would only cover upgrades.
