# The tester passed holds that expired early

**Found by** the independent test of the tester's verdicts.

**Symptom.** A proxy cut each hold's timeout from 10 s to 1 s, and `puckett run --cluster` passed.

**Cause.** With `--cluster` or a `clock_skew` fault, the runner permitted an expiry from the hold's arrival on. That rule predates the [hold clock](../hold-clock.md).

**Fix and cost.** Every run requires an expiry to follow the timeout. It allows 50 ms and 0.1% for the rates of two monotonic clocks. Only the figure of the expiry delay still needs equal wall clocks.

**Tests.** `TestExpiryMustFollowTheTimeoutWithoutExactClocks`, and the corrupted history `early expiry`.
