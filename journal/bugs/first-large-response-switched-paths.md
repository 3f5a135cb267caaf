# The first large response on a narrow link is refused (open)

**Found by** a check of the [fix of delayed forwarding](large-message-delayed-forwarding.md) on a healthy link. The previous release has it too.

**Symptom.** Through a gateway whose link had 3 Mbit/s, eight of nine reads of 1 MB ended as `unreachable`, and the link carried 1.8 times their size.

**Cause.** A response explained a silence only once it was complete. During the first one, a follower's answers to probes passed it. The client switched paths and repeated the read over the same link.

**A fix, reverted before a release.** An incomplete frame of 16 KiB or more explained a silence too, while its bytes arrived. Nine of nine such reads then took 2.9 s.
But the independent test limited only the link from the leader to 1 Mbit/s, and one read of 2 MB stopped that gateway's commits for 17 s instead of 0.6 s. A response that needs more than 3 s was also still refused, by the session's timeout for a silent leader.
A fix must tell a narrow link to one node from a narrow link to all, and let that timeout follow the progress.

**Test.** `TestKnownIssueFirstLargeResponseSwitchesPaths` is expected to fail.
