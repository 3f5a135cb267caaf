# `run --cluster` passed although a node had crashed

**Found by** an independent review of the tester.

**Symptom.** A follower ended with a stack dump and was restarted, as systemd does. The verdict was `pass`.

**Cause.** Only the processes of a temporary cluster were watched.

**Fix and cost.** Generator 0 compares each node's PID and uptime before the load and after the final state. A move or a scheduled kill explains a change, and with `--external-faults` nothing is compared. The history stores the exits, so `check` fails too. It costs two rounds of status requests. A node that stays down makes the verdict `inconclusive`, because it may only be cut off.

**Test.** `TestRestartWithoutAFaultFailsRunAndCheckWithEqualFigures`.
