# `finalize` accepted agents of the previous release

**Found by:** the independent test of the upgrade.

**Symptom.** The operator installed the binary and ran `restart` in place of `upgrade`, and `finalize` succeeded. A later `remove-hosts` stored a document that the agents of d58e5dfc could not decode, which blocked every change of the catalog.

**Cause.** `finalize` checked the build with which a host would start its nodes, and not the one that its agent ran. Format 7 is the first that changes the document.

**Fix.** It refuses such an agent, and names `cluster upgrade`. An agent that is down starts with the installed binary.

**Test.** `TestFinalizeRefusesAgentsOfThePreviousRelease`.
