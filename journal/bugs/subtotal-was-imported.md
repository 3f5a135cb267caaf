# A subtotal with an unknown label was imported as a row

**Found by:** the known issues of the previous release.

**Symptom.** An exact total was recognized only as the last row. A subtotal, a total above its rows and one before a footer created money.

**Cause.** The other positions had been dropped together with the guesses about blocks and key forms.

**Fix.** Any row with the exact sum of all rows above it is refused, which includes the first subtotal of a sheet, and so is a first row with the sum of all others. The thresholds are unchanged. Eight more labels are known.

**No fix exists** for a stale total with an unknown label, or for one of two rows or below 1,000: the same bytes are a valid file with one more rider, so any rule that refuses one refuses the other.

**Test.** `TestExactSumIsRefusedAtAnyPosition`. `TestStaleTotalAmongNamesIsRefused` still shows the rest.
