# The Java example reported an active cart as cancelled

**Found by:** independent test of the manual and the examples.

**Symptom.** After `outcome --resolve` of a payment's ID, that payment got `the cart was cancelled`, although another could still buy the cart.

**Cause.** Every aborted ID had that text, which is true only for the hold's.

**Fix.** An aborted payment gets `the payment was cancelled`.

**Test.** `TestCartCanBeReleasedAfterAnAbortedPaymentAndARejectedRelease`.
