# The repeat of a confirmation was a mismatch once its cart and order were deleted

**Found by:** independent test of the fix for a deleted cart.

**Symptom.** A charged rider's repeated payment got "the ID belongs to another purchase".

**Cause.** Without a cart, `Confirm` compared the request through the stored order, and took an absent order for a reused ID.

**Fix.** It returns the recorded commit if the hold is confirmed. A reused ID then passes for a retry only for a cart that is paid anyway. Cost: one lookup in that case.

**Test.** `testConfirmationOfDeletedCart`.
