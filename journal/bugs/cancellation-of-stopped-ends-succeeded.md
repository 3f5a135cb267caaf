# cancel-moves counted a sealed move with two stopped ends as cancelled

**Found by** a review of the move commands.

**Symptom.** The command printed `Cancelled 1 moves` and exited 0, although the source was sealed.

**Cause.** A refused connection to the destination counted as its confirmation.

**Fix and cost.** Only an answer counts. With both ends stopped, the command removes the plan and fails, even if the move had not begun.

**Test.** `TestCancellationFailsIfBothEndsOfASealedMoveAreStopped`.
