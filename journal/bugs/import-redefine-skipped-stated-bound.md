# `import --redefine` skipped a file that stated a default bound

**Found by:** an independent test of the fixes to `import`.

**Symptom.** After an overwrite that omitted `min`, the same rows with `min` = 0 and `--redefine` counted as a repeat. The wallet kept `min=-50`, and a debit took it to -30.

**Cause.** A shortcut assumed that the completed import had redefined its rows too. Its marker does not record that.

**Fix.** The rows' bounds are compared with and without `--redefine`.

**Test.** `TestRedefinitionAppliesAStatedDefaultBound`.
