# A second hold hid a purchase

**Found by:** the independent test of the fixes to operations.

**Symptom.** After a failed second hold, the checkout page showed the purchased seats as taken.

**Cause.** The page has one booking, which the hold replaced and then cleared.

**Fix.** A booking keeps the purchase that it replaced, and the page returns to that when the booking ends.

**Test.** `TestPurchaseStaysOwnAfterASecondHoldFailsOrIsReleased`.
