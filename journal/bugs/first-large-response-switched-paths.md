# The first large response on a narrow link was refused

**Found by** a check of the [fix of delayed forwarding](large-message-delayed-forwarding.md) on a healthy link. The previous release has it too.

**Symptom.** Through a gateway whose link had 3 Mbit/s, eight of nine reads of 1 MB ended as `unreachable`, and the link carried 1.8 times their size.

**Cause.** A response explained a silence only once it was complete. During the first one, a follower's answers to probes passed it. The client switched paths and repeated the read over the same link.

**Fix.** An incomplete frame of 16 KiB or more explains a silence too, while its bytes arrive. Nine of nine such reads then took 2.9 s, with 1.1 times their size.

**Cost.** A link that fails within such a frame is left up to 700 ms later.

**Test.** `TestFirstLargeResponseExplainsSilenceWhileItArrives`.
