# `import --overwrite` refused a negative value that the row's min allows

**Found by:** review of the open leads.

**Symptom.** For a wallet with min -50, the line `w/a,-20` was "outside min 0". Such a line above the header could also pass for a title.

**Cause.** The parser checked the default min, although an overwrite keeps that of the row.

**Fix.** An overwrite checks the value against the existing row before it writes, and refuses a negative one without a row or a min.

**Test.** `TestOverwriteChecksANegativeValueAgainstTheKeptMin`.
