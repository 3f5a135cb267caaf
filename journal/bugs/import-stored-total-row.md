# `import` stored a row `Total` whose amount was not the exact sum

**Found by:** review of the documented limits.

**Symptom.** A sheet whose formula omitted its last row gave a counter `Total`. Format 1 had refused it.

**Cause.** The detection by value had replaced the detection by label, instead of adding to it.

**Fix.** Both apply. Labels are English only, so a stale total in another language is still stored. Refusing every key without a slash would refuse valid files. Cost: a real key with such a word needs quotes or `--allow-totals`.

**Test.** `TestTotalsAreFoundByValue`, in which the case `total;7` had required the bug. Expected to fail, for the known issue that remains: `TestStaleTotalWithNonEnglishLabelIsRefused`.
