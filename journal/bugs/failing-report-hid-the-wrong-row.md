# A failing report hid the wrong row, and showed a skipped check as passed

**Found by** an independent test of the report in a browser.

**Symptom.** The counterexample of a long read omitted the wrong row in "(990 more)". `atomicity` was green although the final value of that row was wrong too.

**Cause.** Long lists are abbreviated in the middle. The replay of a key ends at its first violation, but its later comparisons were still counted as checked.

**Fix and cost.** The evidence has a line for what the call observed of the key. Comparisons after a violation count as skipped, and make their property `inconclusive`. No cost.

**Test.** `TestWrongRowOfALongReadIsShownInBrowser`.
