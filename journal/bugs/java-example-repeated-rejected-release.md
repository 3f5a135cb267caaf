# The Java example could not release a cart after one rejected release

**Found by:** independent test of the manual and the examples.

**Symptom.** After a release had failed with `above_maximum`, every later one did too, even with a raised maximum. The seats stayed held until the expiry.

**Cause.** All releases of a cart had one ID, whose rejection is final.

**Fix.** Each request has a new ID, and `hold_released` counts as success, as in the Go example.

**Test.** `TestCartCanBeReleasedAfterAnAbortedPaymentAndARejectedRelease`. `TestCheckout` now compares the derived ID of an upper-case cart's hold with the SDK's, instead of that of its release.
