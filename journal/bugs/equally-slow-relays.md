# A delay of all relays moved the traffic

**Cause.** A meter counts a new delay as jitter until its floor has risen, and that jitter then decays for a second. A substitute is measured only from then on, so it has the same delay as its floor, and no jitter.
The relay in use looked worse, and was avoided. Its test had set the delay before the first probe, so it failed only on a busy machine.

**Fix.** A substitute whose last samples have most of the current relay's delay is no alternative. `TestEquallySlowRelaysAreKept` now measures first, and fails without that.
