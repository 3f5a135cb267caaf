# `import` dropped the rows above the header

**Found by:** independent test of the backup tools.

**Symptom.** A file that was sorted with its header lost up to 20 rows, with exit status 0.

**Cause.** Every line before the header was taken for a title.

**Fix.** Those lines are parsed with the header. One that is a valid row, or has a key of the form `w/alice` and a value, is an error. Cost: a title such as `Wallets,2027` must be deleted.

**Test.** `TestRowsAboveTheHeaderAreRefused`.
