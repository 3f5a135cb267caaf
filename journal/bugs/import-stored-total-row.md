# `import` stored a row `Total` whose amount was not the exact sum

**Found by:** review of the documented limits.

**Symptom.** A sheet whose formula omitted its last row gave a counter `Total`. Format 1 had refused it.

**Cause.** The detection by value had replaced the detection by label, instead of adding to it.

**Fix.** Both apply, and the labels include those of several languages. A third rule needs no language: a key that is text in a file of identifiers is refused if its amount is within a factor of two of their sum, as are subtotals that have such an amount together. Without the amount, the rule would refuse `version,3` and `bank,1000000`. An independent test of that rule found that a label in upper case passed as a code, and that a count row disabled it. So a code needs an adjacent one of its length, and one amount near the sum is enough. A lower limit at the mean refused 22 of that test's 90 clean files. Cost: a real key that matches a rule needs quotes or `--allow-totals`.

**Open.** `Alice,1000`, `Bob,2500`, `Carol,700`, `Suma,3500` is both a clean file of four riders and a Polish sheet with a stale total. No function of the file can accept the one and refuse the other. The same holds for a total with the amount of an ordinary row, or a label in the form of an identifier, such as `TOTAL_EUR`.

**Tests.** `TestTotalsAreFoundByValue`, in which the case `total;7` had required the bug, `TestStaleTotalWithNonEnglishLabelIsRefused`, `TestTextKeysThatAreDataAreAccepted` and `TestRandomKeysAreNoStaleTotals`. Expected to fail: `TestStaleTotalAmongNamesIsRefused`.
